"""The credentials file that head office issues to each client."""

import os
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedkin.protocol.errors import ConfigurationError, InvalidRequestError
from fedkin.protocol.files import write_atomically
from fedkin.protocol.names import validate_name


class Credentials(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    endpoints: Annotated[list[str], msgspec.Meta(min_length=1)]
    federation: str
    client_id: str
    token: str
    ca_certificate: str | None = None
    """PEM text of the cluster CA. Without it, HTTPS endpoints are verified against the system's CAs."""
    format_version: Literal[1] = 1

    def __post_init__(self) -> None:
        validate_name("federation", self.federation)
        validate_name("client_id", self.client_id)

    def __repr__(self) -> str:
        """Omit the token, so that it reaches no log or traceback."""
        return f"Credentials({self.endpoints!r}, {self.federation!r}, {self.client_id!r})"


def load_credentials(path: str | os.PathLike[str]) -> Credentials:
    try:
        return msgspec.toml.decode(Path(path).read_text("utf-8-sig"), type=Credentials)
    except (OSError, ValueError, msgspec.DecodeError, InvalidRequestError) as error:
        raise ConfigurationError(
            f"cannot read the credentials file {path} (expected a CLIENT_ID.toml from 'fedkin client'): "
            f"{error}"
        ) from error


def encode_credentials(credentials: Credentials) -> bytes:
    fields = msgspec.structs.asdict(credentials)
    return msgspec.toml.encode({name: value for name, value in fields.items() if value is not None})


def save_credentials(credentials: Credentials, path: str | os.PathLike[str]) -> None:
    """Write the file durably, readable only by its owner."""
    write_atomically(Path(path), encode_credentials(credentials), mode=0o600)
