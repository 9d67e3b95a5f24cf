"""Authenticated requests to any node of a cluster."""

import asyncio
import functools
import math
import random
from collections.abc import Callable, Sequence
from contextlib import aclosing
from typing import Any, TypeVar

import msgspec

from fedkin.client.http.attempt import Request, Response
from fedkin.client.http.call import Call
from fedkin.client.http.connections import ConnectionPool, SharedPool
from fedkin.client.http.endpoints import create_endpoint
from fedkin.client.http.link import Link
from fedkin.protocol.errors import ConfigurationError, UnavailableError

__all__ = ["DEFAULT_TIMEOUT_S", "Request", "Response", "Transport", "decode_json"]

T = TypeVar("T")

DEFAULT_TIMEOUT_S = 15.0


def decode_json(body: bytes | bytearray | str, message_type: type[T]) -> T:
    """Decode a response body. A malformed one counts as a failure of its node and is retried."""
    try:
        return msgspec.json.decode(body, type=message_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise UnavailableError(f"response is malformed: {error}") from error


def check_token(token: str) -> None:
    if not (token and token.isascii() and token.isprintable()):
        raise ConfigurationError("token is empty or has characters other than printable ASCII")


class Transport:
    """Sends requests with failover, backoff and hedging. Holds no socket while idle.

    `seed` fixes the order in which endpoints are preferred. With the client id as seed, clients spread
    evenly over the nodes, and a failed node's clients spread evenly over the others.

    With `keep_alive`, all transports of an event loop share one connection pool. Without it each request
    opens its own connections, as separate machines that call once in 15 minutes do.

    With `is_declinable`, an overloaded node declines the transport's TLS handshakes before those of others.
    With `federation` it does so only while that federation exceeds its share, and assigns a retry time.
    """

    def __init__(
        self,
        endpoints: Sequence[str],
        token: str,
        ca_certificate: str | None = None,
        *,
        seed: str | None = None,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        keep_alive: bool = True,
        is_declinable: bool = True,
        federation: str | None = None,
        on_outage: Callable[[str], None] | None = None,
    ) -> None:
        if not endpoints:
            raise ConfigurationError("endpoints is empty")
        check_token(token)
        if not 0 < timeout_s <= math.inf:
            raise ConfigurationError(f"timeout_s is {timeout_s}, expected a positive number")
        self._seed = seed
        self._create_endpoint = functools.partial(
            create_endpoint, is_declinable=is_declinable, federation=federation
        )
        self.set_endpoints(endpoints, ca_certificate)
        self._token = token
        self._keep_alive = keep_alive
        self._on_outage = on_outage
        self._shared_pool: SharedPool | None = None
        self.timeout_s = timeout_s
        self.link = Link()
        self._calls: list[Call[Any]] = []
        self._finished_attempt_count = 0

    @property
    def attempt_count(self) -> int:
        """Number of attempts over all requests, including those in progress, without probes."""
        return self._finished_attempt_count + sum(call.attempt_count for call in self._calls)

    def set_endpoints(
        self, urls: Sequence[str], ca_certificate: str | None, reserve_urls: Sequence[str] = ()
    ) -> None:
        """Use these endpoints for later requests, and `reserve_urls` after them."""
        endpoints = [self._create_endpoint(url, ca_certificate) for url in dict.fromkeys(urls)]
        random.Random(self._seed).shuffle(endpoints)
        self._endpoints = endpoints + [self._create_endpoint(url, ca_certificate) for url in reserve_urls]

    async def send(
        self, request: Request, parse: Callable[[Response], T], *, timeout_s: float | None = None
    ) -> T:
        """Return `parse` of the first successful response. If `parse` raises a retryable error, retry.

        A permanent error is raised at once. At the deadline the error is `OutcomeUnknownError` if any
        attempt may have been applied, else `UnavailableError` (GET) or `UploadRefusedError`.
        """
        if not self._keep_alive:
            async with aclosing(ConnectionPool()) as pool:
                return await self._run_call(pool, request, parse, timeout_s)
        if self._shared_pool is not None and self._shared_pool.loop is not asyncio.get_running_loop():
            await self.close()
        if self._shared_pool is None:
            self._shared_pool = SharedPool.acquire()
        return await self._run_call(self._shared_pool.pool, request, parse, timeout_s)

    async def close(self) -> None:
        shared_pool, self._shared_pool = self._shared_pool, None
        if shared_pool is not None:
            await shared_pool.release()

    async def _run_call(
        self,
        pool: ConnectionPool,
        request: Request,
        parse: Callable[[Response], T],
        timeout_s: float | None,
    ) -> T:
        def parse_response(response: Response) -> T:
            self._avoid_unhealthy_endpoints(response)
            return parse(response)

        offset = request.endpoint_offset % len(self._endpoints)
        endpoints = self._endpoints[offset:] + self._endpoints[:offset]
        timeout_s = timeout_s or self.timeout_s
        call = Call(
            pool,
            endpoints,
            request.token or self._token,
            request,
            parse_response,
            timeout_s,
            self._on_outage,
            self.link,
        )
        self._calls.append(call)
        try:
            return await call.run()
        finally:
            call.close()
            self._calls.remove(call)
            self._finished_attempt_count += call.attempt_count

    def _avoid_unhealthy_endpoints(self, response: Response) -> None:
        """Use the node's list of healthy endpoints to reorder the known ones."""
        healthy_urls = response.list_healthy_endpoints()
        if response.endpoint in healthy_urls:
            for endpoint in self._endpoints:
                if endpoint.url not in healthy_urls:
                    endpoint.avoid()
