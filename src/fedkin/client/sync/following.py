"""A client's transport, which follows its cluster to new addresses and its federation to a new cluster."""

import asyncio
import logging
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec
from msgspec.structs import replace

from fedkin.client.credentials import Credentials
from fedkin.client.http.endpoints import normalize_url, uses_tls
from fedkin.client.http.threads import submit_work
from fedkin.client.http.transport import Request, Response, Transport, check_token, decode_json
from fedkin.protocol.errors import (
    AuthenticationError,
    ConfigurationError,
    FederationMovedError,
    FedkinError,
    ModelPendingError,
    TokenExpiredError,
    UnavailableError,
)
from fedkin.protocol.files import write_atomically
from fedkin.protocol.messages import MAX_NODE_COUNT, ClientStatus, Location
from fedkin.protocol.renewal import TokenStatus
from fedkin.protocol.schema import compute_digest

T = TypeVar("T")

FILE_NAME = "endpoints.json"
MAX_REDIRECT_COUNT = 8
_REDIRECT_BACKOFF_S = 0.25
_PROBE_TIMEOUT_S = 3.0

_logger = logging.getLogger("fedkin.client")


class LearnedEndpoints(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    credentials_digest: str
    """Of the endpoints and CA in the credentials. A file with others overrides what was learned."""
    endpoints: Annotated[list[str], msgspec.Meta(min_length=1)]
    node_count: int
    """The number of endpoints in the credentials, or in the last move's location. See `merge_endpoints`."""
    ca_certificate: str | None
    fallback: "LearnedEndpoints | msgspec.UnsetType | None" = msgspec.UNSET
    """The other cluster of a move, until a request succeeds. Release 0.2.0 did not write it."""


def merge_endpoints(known: list[str], node_count: int, responder: str, healthy: list[str]) -> list[str]:
    """Return the endpoints to use after `responder` has listed the healthy nodes.

    Nothing is learned through a proxy or load balancer, whose URL is not in the list, or from a list of more
    nodes than `node_count`: unless a resize has added them, the client's operator has chosen its route.
    """
    scheme = responder.partition("//")[0]
    if (
        responder not in healthy
        or len(healthy) > node_count
        or not all(url.startswith(scheme) for url in healthy)
    ):
        return known
    if len(healthy) == node_count:
        return known if set(known) == set(healthy) else healthy
    # After a resize to fewer nodes, most of `known` can be removed ones.
    kept = {*healthy, *[url for url in known if url not in healthy][: 2 * node_count - len(healthy)]}
    return [*(url for url in healthy if url not in known), *(url for url in known if url in kept)]


def check_tls_kept(old_urls: list[str], new_urls: list[str]) -> None:
    """A move must not make a client send its token in clear text."""
    if any(map(uses_tls, old_urls)) and not all(map(uses_tls, new_urls)):
        raise ConfigurationError(f"a client that uses TLS does not follow a move to {', '.join(new_urls)}")


class FollowingTransport(Transport):
    """Keeps what it learns in `state_directory`. Only a node that its CA certifies can redirect it."""

    def __init__(
        self, credentials: Credentials, state_directory: Path, *, timeout_s: float, keep_alive: bool
    ) -> None:
        self._file_path = state_directory.absolute() / FILE_NAME
        self._credentials = credentials
        self._configured = _get_configured_endpoints(credentials)
        self._learned = _load_endpoints(self._file_path, self._configured)
        super().__init__(
            self._learned.endpoints,
            credentials.token,
            self._learned.ca_certificate,
            seed=credentials.client_id,
            timeout_s=timeout_s,
            keep_alive=keep_alive,
            federation=credentials.federation,
        )
        if self._learned is not self._configured:
            self._apply_endpoints(self._learned)

    async def send(
        self, request: Request, parse: Callable[[Response], T], *, timeout_s: float | None = None
    ) -> T:
        for redirect_count in range(MAX_REDIRECT_COUNT):
            learned = self._learned
            try:
                response, result = await super().send(
                    request, lambda response: (response, parse(response)), timeout_s=timeout_s
                )
            except FederationMovedError as error:
                if not error.location:
                    raise
                if learned is self._learned:
                    await self._follow_move(error.location)
                # While a federation moves back, its two clusters briefly name each other.
                await asyncio.sleep(redirect_count * _REDIRECT_BACKOFF_S)
                continue
            except FedkinError as error:
                if self._can_recover_token(request, error):
                    raise
                is_unserved = isinstance(error, AuthenticationError) or (
                    error.is_retryable and not isinstance(error, ModelPendingError)
                )
                has_left = learned is self._learned and not self._is_configured_cluster(learned)
                if (
                    is_unserved
                    and has_left
                    and await self._probe_configured_cluster(
                        request.token or self._join_known_tokens(), timeout_s
                    )
                ):
                    await self._use_endpoints(self._configured)
                    continue
                # The location may have been mistyped, or the move cancelled. The old cluster knows.
                if learned is self._learned and learned.fallback:
                    await self._use_endpoints(
                        replace(learned.fallback, fallback=replace(learned, fallback=None))
                    )
                raise
            healthy = response.list_healthy_endpoints()
            node_count = response.get_resized_node_count() or learned.node_count
            endpoints = merge_endpoints(learned.endpoints, node_count, response.endpoint, healthy)
            if learned is self._learned and (endpoints != learned.endpoints or learned.fallback):
                await self._use_endpoints(replace(learned, endpoints=endpoints, fallback=None))
            return result
        raise UnavailableError(f"the request was redirected {MAX_REDIRECT_COUNT} times")

    def set_credentials(self, credentials: Credentials) -> None:
        """Use other credentials of the same client. Invalid ones raise, and change nothing."""
        check_token(credentials.token)
        configured = _get_configured_endpoints(credentials)
        if configured.credentials_digest != self._configured.credentials_digest:
            self.set_endpoints(configured.endpoints, configured.ca_certificate)
            self._configured = self._learned = configured
        self._credentials, self._token = credentials, credentials.token

    async def accept_any_node_count(self) -> None:
        """Learn every node from now on. A restored federation can be in a larger cluster."""
        if self._learned.node_count != MAX_NODE_COUNT:
            await self._use_endpoints(replace(self._learned, node_count=MAX_NODE_COUNT))

    def _can_recover_token(self, request: Request, error: FedkinError) -> bool:
        """Whether the same cluster may accept another token, so that `error` says nothing about the move."""
        return isinstance(error, TokenExpiredError)

    def _join_known_tokens(self) -> str | None:
        """Return all tokens that another cluster may accept, unless there is only the current one."""
        return None

    async def _follow_move(self, location: Location) -> None:
        endpoints = location.endpoints
        check_tls_kept(self._learned.endpoints, endpoints)
        _logger.info("the federation has moved to %s", ", ".join(endpoints))
        digest, fallback = self._learned.credentials_digest, replace(self._learned, fallback=None)
        await self._use_endpoints(
            LearnedEndpoints(1, digest, endpoints, len(endpoints), location.ca_certificate, fallback)
        )

    def _is_configured_cluster(self, learned: LearnedEndpoints) -> bool:
        configured = self._configured
        has_common_endpoint = not set(learned.endpoints).isdisjoint(configured.endpoints)
        return learned.ca_certificate == configured.ca_certificate and has_common_endpoint

    async def _probe_configured_cluster(self, tokens: str | None, timeout_s: float | None) -> bool:
        """Whether the credentials' endpoints serve the client again, as after a move back that it missed."""
        credentials, token = self._credentials, tokens or self._token
        transport = Transport(
            self._configured.endpoints,
            token,
            credentials.ca_certificate,
            timeout_s=min(timeout_s or self.timeout_s, _PROBE_TIMEOUT_S),
            keep_alive=False,
        )
        path = f"/v1/federations/{credentials.federation}/clients/{credentials.client_id}"
        path, reply_type = (f"{path}/token", TokenStatus) if tokens else (path, ClientStatus)
        try:
            await transport.send(Request("GET", path), lambda each: decode_json(each.body, reply_type))
        except TokenExpiredError:
            return True
        except FedkinError:
            return False
        return True

    def _apply_endpoints(self, learned: LearnedEndpoints) -> None:
        """The credentials' endpoints stay in reserve: a firewall may allow no others."""
        reserve_urls = [url for url in self._configured.endpoints if url not in learned.endpoints]
        self.set_endpoints(
            learned.endpoints,
            learned.ca_certificate,
            reserve_urls if self._is_configured_cluster(learned) else (),
        )

    async def _use_endpoints(self, learned: LearnedEndpoints) -> None:
        self._apply_endpoints(learned)
        self._learned = learned
        try:
            content = msgspec.json.encode(learned)
            await asyncio.wrap_future(
                submit_work("disk", lambda: write_atomically(self._file_path, content, 0o600))
            )
        except OSError as error:
            _logger.warning("cannot save the new endpoints to %s: %s", self._file_path, error)


def _get_configured_endpoints(credentials: Credentials) -> LearnedEndpoints:
    endpoints, ca_certificate = list(dict.fromkeys(credentials.endpoints)), credentials.ca_certificate
    digest = compute_digest(msgspec.json.encode((sorted(endpoints), ca_certificate)))
    endpoints = list(dict.fromkeys(map(normalize_url, endpoints)))
    return LearnedEndpoints(1, digest, endpoints, len(endpoints), ca_certificate, None)


def _load_endpoints(path: Path, configured: LearnedEndpoints) -> LearnedEndpoints:
    try:
        learned = msgspec.json.decode(path.read_bytes(), type=LearnedEndpoints)
        if learned.credentials_digest == configured.credentials_digest:
            check_tls_kept(configured.endpoints, learned.endpoints)
            return replace(learned, fallback=configured) if learned.fallback is msgspec.UNSET else learned
    except (FileNotFoundError, NotADirectoryError):
        pass
    except (OSError, UnicodeDecodeError, msgspec.DecodeError, ConfigurationError) as error:
        _logger.warning("cannot use %s, so the endpoints of the credentials are used: %s", path, error)
    return configured
