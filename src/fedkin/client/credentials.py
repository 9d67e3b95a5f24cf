"""The credentials file that head office issues to each client."""

import logging
import os
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedkin.protocol.errors import ConfigurationError, InvalidRequestError
from fedkin.protocol.files import write_atomically
from fedkin.protocol.names import validate_name

_logger = logging.getLogger("fedkin.client")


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


class CredentialsFile:
    """Notices when the file of a running client is replaced."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path).absolute()
        self._signature: tuple[int, ...] | None = None

    def has_changed(self) -> bool:
        return self._read_signature() != self._signature

    def load_replacement(self, current: Credentials) -> Credentials:
        """Return `current` while the file is missing, half written or for another client."""
        self._signature = self._read_signature()
        try:
            credentials = load_credentials(self.path)
        except ConfigurationError as error:
            _logger.warning("the previous credentials stay in use: %s", error)
            return current
        if (credentials.federation, credentials.client_id) != (current.federation, current.client_id):
            _logger.warning("the previous credentials stay in use: %s is now for %r", self.path, credentials)
            return current
        return credentials

    def _read_signature(self) -> tuple[int, ...]:
        try:
            status = self.path.stat()
        except OSError:
            return ()
        return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
