"""What the store agent keeps between cycles: its models, the last export's summary and a secret."""

import logging
import os
import secrets
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from fedkin.client.client import Client
from fedkin.client.credentials import Credentials
from fedkin.client.sync.state import ForeignStateError
from fedkin.forecast.catalog import normalize_code
from fedkin.forecast.completeness import ExportRecord
from fedkin.forecast.sharing import SECRET_SIZE_BYTES, StoreSecret
from fedkin.protocol.errors import ConfigurationError, FedkinError, InvalidUploadError
from fedkin.protocol.file_lock import FileLock
from fedkin.protocol.files import remove_temporary_files, write_atomically
from fedkin.protocol.schema import Parameters, Schema, compute_digest, load_parameters

_MARKER_SUFFIX = ".created"

_logger = logging.getLogger("fedkin.store")


@dataclass(frozen=True)
class SavedModel:
    parameters: Parameters
    cloud_version: int | None
    """The cloud model that it descends from. None if the store has never reached the cluster."""
    products: list[str]


class _Version(msgspec.Struct):
    format_version: int


class _SavedModelFile(msgspec.Struct):
    cloud_version: int | None
    products: list[str]
    body: bytes
    digest: str
    format_version: Literal[1] = 1


class _SecretFile(msgspec.Struct):
    secret: bytes
    indexed_products: list[str] = []
    is_replacement: bool = False
    format_version: Literal[1, 2] = 2


def lock_agent(state_directory: Path) -> closing[FileLock]:
    """Exclude other agents, such as the next cron job while a cycle is still running."""
    deadline = time.monotonic() + 2  # The cycle of a killed agent takes a moment to exit.
    while (lock := FileLock.try_acquire(state_directory / "agent.lock")) is None:
        if time.monotonic() > deadline:
            raise ConfigurationError(f"another agent is running with state_directory {state_directory}")
        time.sleep(0.02)
    return closing(lock)


@contextmanager
def open_state(
    credentials: Credentials, root: Path, credentials_path: Path | None = None
) -> Iterator[tuple[Path, Client | FedkinError]]:
    """Lock `root`, and yield the federation's state directory and its client, or why there is no client.

    `root` holds the state of the first federation that used it. Each later one gets a subdirectory.
    """
    with ExitStack() as stack:
        directory = root
        client: Client | FedkinError
        try:
            try:
                client = stack.enter_context(
                    Client(credentials, directory, credentials_path=credentials_path)
                )
            except ForeignStateError as error:
                if error.federation == credentials.federation:
                    raise
                directory = root / f"federation-{credentials.federation}"
                client = stack.enter_context(
                    Client(credentials, directory, credentials_path=credentials_path)
                )
        except ForeignStateError:
            raise  # These are another store's credentials.
        except FedkinError as error:
            client = error
        try:
            stack.enter_context(lock_agent(root))
        except OSError as error:
            client = ConfigurationError(f"cannot use state_directory {root}: {error}")
        yield directory, client


def load_or_create_secret(
    path: Path, copy_path: Path | None = None, products: Sequence[str] = ()
) -> StoreSecret:
    """Return the secret that chooses the shared products and the noise, from `path` or else `copy_path`.

    A secret of format 1 chose products by their index in the catalog `products`, and keeps that choice.
    After `record_secret`, a new secret is a replacement.
    """
    loaded: dict[Path | None, _SecretFile | None] = {}
    errors = []
    for each in filter(None, (path, copy_path)):
        try:
            loaded[each] = _load_secret(each)
        except ConfigurationError as error:
            errors.append(error)
    stored, copied = loaded.get(path), loaded.get(copy_path)
    if errors and not (stored or copied):  # The unreadable file may be the only copy.
        record_secret(path)
        raise errors[0]
    # A replacement gives way to the original, once that is restored.
    content = min(filter(None, (stored, copied)), key=lambda each: each.is_replacement, default=None)
    is_new = content is None
    if content is None:
        is_lost = os.path.exists(path.with_suffix(_MARKER_SUFFIX))
        content = _SecretFile(secrets.token_bytes(SECRET_SIZE_BYTES), is_replacement=is_lost)
    elif content.format_version == 1:
        content = _SecretFile(content.secret, list(map(normalize_code, products)))
    if content != stored:
        save_file(path, content)
    if is_new or not content.is_replacement:  # Release 0.4.0 has marked some secrets wrongly.
        record_secret(path)
    copy_error = None
    if copy_path is not None and content != copied:
        try:
            save_file(copy_path, content, mode=0o600)
        except ConfigurationError as error:  # The directory of the credentials may be read-only.
            copy_error = str(error)
    return StoreSecret(content.secret, content.indexed_products, content.is_replacement, copy_error)


def record_secret(path: Path) -> None:
    """Record that the store has had a secret at `path`, so that any later one is a replacement."""
    if not os.path.exists(marker_path := path.with_suffix(_MARKER_SUFFIX)):
        save_file(marker_path, _Version(1))


def remove_replacement_secret(*paths: Path | None) -> None:
    for path in filter(None, paths):
        with suppress(OSError, ConfigurationError):  # `load_or_create_secret` reports these.
            if (content := _load_secret(path)) and content.is_replacement:
                path.unlink()


def _load_secret(path: Path) -> _SecretFile | None:
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=_SecretFile)
    except FileNotFoundError:
        return None
    except (OSError, ValueError) as error:
        raise ConfigurationError(
            f"cannot read {path}: {error}. Restore it, or delete it to continue without shared products"
        ) from error


def save_model(path: Path, model: SavedModel) -> None:
    schema = Schema.from_parameters(model.parameters)
    body = schema.header + schema.pack(model.parameters).tobytes()
    content = _SavedModelFile(model.cloud_version, model.products, body, compute_digest(body))
    save_file(path, content)


def save_file(path: Path, content: msgspec.Struct, mode: int = 0o666) -> None:
    try:
        remove_temporary_files(path.parent, path.name)
        write_atomically(path, msgspec.msgpack.encode(content), mode=mode)
    except OSError as error:
        raise ConfigurationError(f"cannot write {path}: {error.strerror}") from error


def load_model(path: Path) -> SavedModel | None:
    """Return None if the file is missing or corrupt, since the model can be trained again."""
    try:
        data = path.read_bytes()
        if (version := msgspec.msgpack.decode(data, type=_Version).format_version) != 1:
            raise ConfigurationError(
                f"{path} has format_version {version}, expected 1: upgrade fedkin or delete it"
            )
        content = msgspec.msgpack.decode(data, type=_SavedModelFile)
        if compute_digest(content.body) != content.digest:
            raise ValueError("the digest does not match")
        return SavedModel(load_parameters(content.body), content.cloud_version, content.products)
    except FileNotFoundError:
        return None
    except (OSError, ValueError, msgspec.DecodeError, InvalidUploadError) as error:
        _logger.warning("%s is unreadable and will be replaced: %s", path, error)
        return None


def load_export_record(path: Path) -> ExportRecord | None:
    """Return None if the file is missing or unreadable. The next accepted export replaces it."""
    try:
        return msgspec.msgpack.decode(path.read_bytes(), type=ExportRecord)
    except (OSError, ValueError, msgspec.DecodeError):
        return None
