"""The tokens that a client has chosen to replace the one in its credentials file."""

import logging
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec.structs import replace

from fedkin.protocol.file_lock import FileLock
from fedkin.protocol.files import write_atomically
from fedkin.protocol.renewal import MAX_PRESENTED_TOKEN_COUNT, get_token_time_ms
from fedkin.protocol.schema import compute_digest

COPY_SUFFIX = ".tokens"
_COPY_LOCK_TIMEOUT_S = 2.0
_MAX_PREVIOUS_COUNT = MAX_PRESENTED_TOKEN_COUNT - 3

_Token = Annotated[str, msgspec.Meta(pattern=r"^[!-~]+\Z")]

_logger = logging.getLogger("fedkin.client")


class Tokens(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    issued_digest: str
    """Of the token in the credentials file."""
    current: _Token | None = None
    """None for that of the credentials file."""
    pending: _Token | None = None
    """A request may make it valid at any time, so each renewal uses it until one has succeeded."""
    previous: tuple[_Token, ...] = ()
    """Newest first. A restore can make one of them valid again."""

    def __repr__(self) -> str:
        return f"Tokens({self.issued_digest!r})"

    def list_tokens(self) -> list[str]:
        return list(filter(None, (self.current, self.pending, *self.previous)))

    def add_previous(self, *tokens: str | None) -> "Tokens":
        previous = dict.fromkeys(filter(None, (*tokens, *self.previous)))
        kept = [each for each in previous if each not in (self.current, self.pending)]
        kept.sort(key=lambda token: get_token_time_ms(token) or 0, reverse=True)
        return replace(self, previous=tuple(kept[:_MAX_PREVIOUS_COUNT]))

    def select_token(self, token: str | None) -> "Tokens":
        pending = None if token == self.pending else self.pending
        return replace(self, current=token, pending=pending).add_previous(self.current)


class TokenFile:
    """A file in the state directory, with a copy beside the credentials file if that is possible.

    Each issued token has its own file, so that a wrong credentials file cannot overwrite a valid token.
    """

    def __init__(self, state_directory: Path, issued_token: str, credentials_path: Path | None) -> None:
        self._digest = compute_digest(issued_token.encode())[:32]
        self.path = state_directory / f"tokens-{self._digest[:12]}.json"
        self._copy_path = credentials_path.with_suffix(COPY_SUFFIX) if credentials_path else None

    def load_tokens(self) -> Tokens:
        stored = self._read_file(self.path)
        copied = self._read_file(self._copy_path) if self._copy_path else None
        if stored and copied:  # The state directory may be older, or another one may have renewed the token.
            return stored.add_previous(*copied.list_tokens())
        return stored or copied or Tokens(1, self._digest)

    def save_tokens(self, tokens: Tokens) -> None:
        """Raises `OSError`."""
        write_atomically(self.path, msgspec.json.encode(tokens), 0o600)
        if self._copy_path:
            lock_path = self._copy_path.with_suffix(f"{COPY_SUFFIX}.lock")
            with suppress(OSError), ExitStack() as stack:  # The directory may be read-only.
                with suppress(PermissionError):  # Another user's lock file must not outdate the copy forever.
                    stack.enter_context(closing(FileLock.acquire(lock_path, _COPY_LOCK_TIMEOUT_S)))
                if copied := self._read_file(self._copy_path):  # Another state directory may have renewed.
                    tokens = tokens.add_previous(*copied.list_tokens())
                write_atomically(self._copy_path, msgspec.json.encode(tokens), 0o600)

    def _read_file(self, path: Path) -> Tokens | None:
        try:
            tokens = msgspec.json.decode(path.read_bytes(), type=Tokens)
        except (FileNotFoundError, NotADirectoryError):
            return None
        except (OSError, UnicodeError, RecursionError, msgspec.DecodeError) as error:
            _logger.warning("cannot read the renewed tokens in %s: %s", path, error)
            return None
        return tokens if tokens.issued_digest == self._digest else None
