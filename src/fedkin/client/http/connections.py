"""Opens connections to endpoints, and keeps the idle ones for all clients of an event loop."""

import asyncio
import os
import socket
import ssl
from collections.abc import Callable, Hashable
from contextlib import suppress
from typing import ClassVar, Self

import aiohappyeyeballs

from fedkin.client.http.endpoints import Address, Endpoint, create_tls_context, format_head, parse_url
from fedkin.client.http.http_connection import Connection
from fedkin.client.http.threads import submit_work
from fedkin.protocol.errors import OverloadedError, UnavailableError
from fedkin.protocol.pacing import MAX_DECLINE_DELAY_S, RETRY_DELAY_TRAILER

IDLE_TIMEOUT_S = 15.0
"""Below a node's default `client_timeout_s`, so that the client closes first."""
ADDRESS_RACE_DELAY_S = 0.25
_OVERLOAD_ALERT = "TLSV1_ALERT_USER_CANCELLED"
"""The answer of a node that has no CPU time for a handshake."""


class ConnectionPool:
    """Has no timeout and no limit on connections: the transport bounds both for each call."""

    def __init__(self) -> None:
        self._idle: dict[Hashable, dict[Connection, asyncio.TimerHandle]] = {}
        self._is_closed = False

    async def acquire(self, endpoint: Endpoint, on_answer: Callable[[], None] = lambda: None) -> Connection:
        """Return an idle or a new connection. `on_answer` is called if the server completes a handshake."""
        idle = self._idle.get(_get_key(endpoint))
        while idle:
            connection, timer = idle.popitem()
            timer.cancel()
            if connection.is_open:
                return connection
        try:
            connection = await _connect_to_endpoint(endpoint)
        except OSError as error:
            reason = os.strerror(error.errno) if isinstance(error, ConnectionError) and error.errno else error
            if isinstance(error, ssl.SSLCertVerificationError):
                reason = f"{error}; the endpoint may lead to another cluster"
            target = "through the HTTPS proxy " if endpoint.proxy else ""
            raise UnavailableError(f"cannot connect {target}({str(reason) or repr(error)})") from error
        if endpoint.tls:
            on_answer()
        return connection

    def release(self, endpoint: Endpoint, connection: Connection) -> None:
        """Take back a connection whose request was sent whole. It is kept if its response is complete."""
        response = connection.response
        if self._is_closed or not (response and response.is_complete and response.is_keep_alive):
            connection.close()
            return
        connection.finish_request()
        idle = self._idle.setdefault(_get_key(endpoint), {})

        def close_connection() -> None:
            del idle[connection]
            connection.close()

        idle[connection] = asyncio.get_running_loop().call_later(IDLE_TIMEOUT_S, close_connection)

    async def aclose(self) -> None:
        self._is_closed = True
        for idle in self._idle.values():
            while idle:
                connection, timer = idle.popitem()
                timer.cancel()
                with suppress(RuntimeError):  # Its event loop is closed.
                    connection.close()
        await asyncio.sleep(0)  # asyncio closes the sockets in its next iteration.


class SharedPool:
    """The reference-counted connection pool of one event loop."""

    _instances: ClassVar[dict[asyncio.AbstractEventLoop, Self]] = {}

    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self.pool = ConnectionPool()
        self._reference_count = 0

    @classmethod
    def acquire(cls) -> Self:
        loop = asyncio.get_running_loop()
        if loop not in cls._instances:
            cls._instances[loop] = cls()
        instance = cls._instances[loop]
        instance._reference_count += 1
        return instance

    @classmethod
    async def close_current(cls) -> None:
        """Close the running loop's pool, whatever its reference count."""
        if instance := cls._instances.get(asyncio.get_running_loop()):
            await instance.pool.aclose()

    async def release(self) -> None:
        self._reference_count -= 1
        # After a fork the sockets and the loop still belong to the parent process.
        is_usable = self.loop is asyncio.get_running_loop() or self.loop.is_closed()
        if self._reference_count == 0 and is_usable:
            del self._instances[self.loop]
            await self.pool.aclose()


def _get_key(endpoint: Endpoint) -> Hashable:
    return endpoint.url, endpoint.tls, endpoint.proxy, endpoint.proxy_authorization


async def _connect_to_endpoint(endpoint: Endpoint) -> Connection:
    address, tls, fallback_tls = parse_url(endpoint.url), endpoint.tls, endpoint.fallback_tls
    connection = await _open_route(endpoint)
    try:
        return await _start_tls(connection, tls, address) if tls else connection
    except OSError as error:
        # A load balancer that lacks P-256 sends one of several alerts, or closes the connection without one.
        if not fallback_tls or isinstance(error, ssl.SSLCertVerificationError):
            raise
    connection = await _start_tls(await _open_route(endpoint), fallback_tls, address)
    endpoint.tls, endpoint.fallback_tls = fallback_tls, None
    return connection


async def _start_tls(connection: Connection, context: ssl.SSLContext, address: Address) -> Connection:
    try:
        await connection.start_tls(context, address.host)
    except BaseException as error:
        connection.close()
        if isinstance(error, ssl.SSLError) and error.reason == _OVERLOAD_ALERT:
            raise _create_overload_error(connection.read_alert_trailer()) from None
        raise
    return connection


def _create_overload_error(trailer: bytes) -> OverloadedError:
    error = OverloadedError("node is overloaded and declined the TLS handshake")
    if len(trailer) == RETRY_DELAY_TRAILER.size:
        error.retry_delay_s = min(RETRY_DELAY_TRAILER.unpack(trailer)[0] / 1000, MAX_DECLINE_DELAY_S)
    return error


async def _open_route(endpoint: Endpoint) -> Connection:
    """Connect to the endpoint, or to its proxy, and open the tunnel."""
    address = parse_url(endpoint.url)
    proxy = parse_url(endpoint.proxy) if endpoint.proxy else None
    connection = await _open_connection(proxy or address)
    try:
        if proxy and proxy.scheme == "https":
            await connection.start_tls(create_tls_context(None), proxy.host)
        if endpoint.tls and endpoint.proxy:
            await _open_tunnel(connection, address, endpoint.proxy_authorization)
    except BaseException:
        connection.close()
        raise
    return connection


async def _open_tunnel(connection: Connection, address: Address, authorization: str | None) -> None:
    headers = {"Proxy-Authorization": authorization} if authorization else {}
    response = connection.start_request(format_head("CONNECT", address.authority, address.authority, headers))
    await connection.wait_until(lambda response: bool(response.status))
    if response.status >= 300:
        raise UnavailableError(f"the HTTPS proxy answered HTTP {response.status}")
    connection.finish_request()


async def _open_connection(address: Address) -> Connection:
    loop = asyncio.get_running_loop()
    try:  # A numeric address needs no resolver thread.
        candidates = socket.getaddrinfo(
            address.host, address.port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST
        )
    except socket.gaierror:
        candidates = await asyncio.wrap_future(
            submit_work(
                "dns", lambda: socket.getaddrinfo(address.host, address.port, type=socket.SOCK_STREAM)
            )
        )
    connected = await aiohappyeyeballs.start_connection(candidates, happy_eyeballs_delay=ADDRESS_RACE_DELAY_S)
    _, connection = await loop.create_connection(Connection, sock=connected)
    return connection
