"""The file that holds a cluster's endpoints and admin token."""

import os
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedkin.protocol.errors import (
    ConfigurationError,
)


class AdminFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of `admin.toml`."""

    format_version: Literal[1]
    endpoints: Annotated[list[str], msgspec.Meta(min_length=1)]
    admin_token: str
    ca_certificate: str | None = None
    node_endpoints: list[str] = []
    """The nodes behind `endpoints`, if that is a load balancer."""


def load_admin_file(path: str | os.PathLike[str]) -> AdminFile:
    try:
        return msgspec.toml.decode(Path(path).read_text("utf-8-sig"), type=AdminFile)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise ConfigurationError(
            f"cannot read the admin file {path} (expected the admin.toml from 'fedkin cluster'): {error}"
        ) from error
