"""A client's transport, which replaces its token when the cluster asks for that."""

import asyncio
import logging
import math
import time
from collections.abc import AsyncIterator, Callable
from concurrent.futures import Future
from contextlib import asynccontextmanager
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from fedkin.client.credentials import Credentials
from fedkin.client.http.threads import submit_work
from fedkin.client.http.transport import Request, Response, decode_json
from fedkin.client.sync.following import FollowingTransport
from fedkin.client.sync.token_file import TokenFile, Tokens
from fedkin.protocol.errors import (
    AuthenticationError,
    ConfigurationError,
    ConflictError,
    FedkinError,
    InvalidRequestError,
    OutcomeUnknownError,
    TokenExpiredError,
    UnavailableError,
    UploadRefusedError,
)
from fedkin.protocol.file_lock import POLL_INTERVAL_S, FileLock
from fedkin.protocol.files import create_directory
from fedkin.protocol.renewal import (
    RENEWAL_HEADER,
    TokenRenewal,
    TokenStatus,
    generate_renewed_token,
    get_token_time_ms,
)

T = TypeVar("T")

EARLY_RENEWAL_TIMEOUT_S = 5.0
"""Of a renewal while the token still works. It delays the result of the request that has prompted it."""
EARLY_RENEWAL_BACKOFF_S = 30.0
_MAX_RECOVERY_COUNT = 3
_RECOVERY_BACKOFF_S = 1.0

_logger = logging.getLogger("fedkin.client")


class RenewingTransport(FollowingTransport):
    """A new token is on disk before any node sees it, and none is forgotten that may be valid."""

    def __init__(
        self,
        credentials: Credentials,
        state_directory: Path,
        credentials_path: Path | None,
        *,
        timeout_s: float,
        keep_alive: bool,
    ) -> None:
        super().__init__(credentials, state_directory, timeout_s=timeout_s, keep_alive=keep_alive)
        self._state_directory, self._credentials_path = state_directory.absolute(), credentials_path
        self._write: Future[None] | None = None
        self._failed_at = -math.inf
        self._open_token_file()

    def set_credentials(self, credentials: Credentials) -> None:
        super().set_credentials(credentials)
        self._open_token_file()

    async def send(
        self, request: Request, parse: Callable[[Response], T], *, timeout_s: float | None = None
    ) -> T:
        recovery_count, deadline = 0, time.monotonic() + (timeout_s or self.timeout_s)
        while True:
            try:
                is_renewal_due, result = await super().send(
                    request,
                    lambda response: (RENEWAL_HEADER in response.headers, parse(response)),
                    timeout_s=timeout_s,
                )
                break
            except AuthenticationError as error:
                recovery_count += 1
                if not isinstance(error, TokenExpiredError):
                    if recovery_count > _MAX_RECOVERY_COUNT or not self._file.load_tokens().list_tokens():
                        raise
                elif recovery_count > _MAX_RECOVERY_COUNT:
                    # The nodes' clocks differ by more than the lifetime, or a renewal takes that long.
                    if time.monotonic() > deadline:
                        raise _create_renewal_error(request, error) from error
                    await asyncio.sleep(_RECOVERY_BACKOFF_S)
                try:
                    await self._update_token(timeout_s or self.timeout_s)
                except (UnavailableError, OutcomeUnknownError, InvalidRequestError) as renewal_error:
                    raise _create_renewal_error(request, renewal_error) from renewal_error
        if is_renewal_due and time.monotonic() > self._failed_at + EARLY_RENEWAL_BACKOFF_S:
            try:
                await asyncio.wait_for(self._update_token(EARLY_RENEWAL_TIMEOUT_S), EARLY_RENEWAL_TIMEOUT_S)
            except (FedkinError, TimeoutError) as error:
                self._failed_at = time.monotonic()
                _logger.warning("cannot renew the token now: %s", str(error) or "no response in time")
        return result

    def _can_recover_token(self, request: Request, error: FedkinError) -> bool:
        has_untried_tokens = isinstance(error, AuthenticationError) and not request.token
        return super()._can_recover_token(request, error) or (
            has_untried_tokens and bool(self._file.load_tokens().list_tokens())
        )

    def _join_known_tokens(self) -> str | None:
        tokens = self._file.load_tokens().list_tokens()
        return " ".join([self._credentials.token, *tokens]) if tokens else None

    def _open_token_file(self) -> None:
        self._file = TokenFile(self._state_directory, self._credentials.token, self._credentials_path)
        self._token = self._file.load_tokens().current or self._credentials.token

    async def _update_token(self, timeout_s: float) -> None:
        """Ask which token is valid, and replace it if it is due or a restore has brought it back."""
        credentials = self._credentials
        path = f"/v1/federations/{credentials.federation}/clients/{credentials.client_id}/token"
        async with self._lock_file(timeout_s):
            tokens = self._file.load_tokens()
            if not tokens.list_tokens() and self._token != credentials.token:  # The files are lost.
                tokens = tokens.select_token(self._token)
            candidates = [credentials.token, *tokens.list_tokens()]
            status = await super().send(
                Request("GET", path, token=" ".join(candidates)),
                lambda response: _parse_status(response, len(candidates)),
                timeout_s=timeout_s,
            )
            self._token = valid = candidates[status.token_index]
            is_restored = (get_token_time_ms(valid) or 0) < (get_token_time_ms(tokens.current or "") or 0)
            tokens = tokens.select_token(valid if status.token_index else None)
            if status.is_renewal_due or (is_restored and status.lifetime_s):
                tokens = await self._renew_token(path, tokens, status.time_ms, timeout_s)
            try:
                await self._save_tokens(tokens)
            except ConfigurationError as error:  # The file already has the token, in another field.
                _logger.warning("%s", error)

    async def _renew_token(self, path: str, tokens: Tokens, time_ms: int, timeout_s: float) -> Tokens:
        pending = tokens.pending or generate_renewed_token(time_ms)
        await self._save_tokens(tokens := replace(tokens, pending=pending))
        body = [msgspec.json.encode(TokenRenewal(pending))]
        request = Request("PUT", path, body, "application/json", token=f"{self._token} {pending}")
        try:
            await super().send(request, lambda response: None, timeout_s=timeout_s)
        except ConflictError:  # `token_lifetime_s` was removed meanwhile, so the valid token stays so.
            return tokens
        except InvalidRequestError:  # Its time is from a clock that was ahead.
            await self._save_tokens(replace(tokens, pending=None).add_previous(pending))
            raise
        self._token = pending
        return tokens.select_token(pending)

    async def _save_tokens(self, tokens: Tokens) -> None:
        file = self._file
        self._write = submit_work("disk", lambda: file.save_tokens(tokens))
        try:
            await asyncio.wrap_future(self._write)
        except OSError as error:
            raise ConfigurationError(f"cannot save the renewed token to {file.path}: {error}") from error

    @asynccontextmanager
    async def _lock_file(self, timeout_s: float) -> AsyncIterator[None]:
        """Exclude other tasks and processes, until the end of a write that outlasts a cancellation."""
        path, deadline = self._state_directory / "tokens.lock", time.monotonic() + timeout_s
        try:
            create_directory(self._state_directory, 0o700)
            while not (lock := FileLock.try_acquire(path)):
                if time.monotonic() > deadline:
                    raise UnavailableError(f"{path} was locked by another client for {timeout_s:g} s")
                await asyncio.sleep(POLL_INTERVAL_S)
        except OSError as error:
            raise ConfigurationError(f"cannot lock {path}: {error}") from error
        try:
            yield
        finally:
            write, self._write = self._write, None
            if write:
                write.add_done_callback(lambda _: lock.close())
            else:
                lock.close()


def _create_renewal_error(request: Request, cause: FedkinError) -> FedkinError:
    """Its type describes the outcome of `request`, not that of the renewal."""
    refusal_type = UnavailableError if request.method == "GET" else UploadRefusedError
    error_type = OutcomeUnknownError if request.may_be_applied else refusal_type
    return error_type(f"{request.method} {request.path} needs a renewed token: {cause}")


def _parse_status(response: Response, token_count: int) -> TokenStatus:
    status = decode_json(response.body, TokenStatus)
    if not (0 <= status.token_index < token_count and 0 <= status.time_ms < 10**15):
        raise UnavailableError(f"response is malformed: {status}")
    return status
