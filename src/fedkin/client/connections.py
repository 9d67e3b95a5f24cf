"""Endpoints, TLS contexts, proxies, and the connection pool that all clients of an event loop share."""

import asyncio
import functools
import ssl
import urllib.request
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, ClassVar, Self

import aiohttp
from yarl import URL

from fedkin.protocol.errors import ConfigurationError


@dataclass(eq=False, slots=True)
class Endpoint:
    """One address of the cluster, as one client sees it."""

    url: str
    tls: ssl.SSLContext | bool
    proxy: str | None
    avoid_until: float = 0.0
    """Monotonic time until which other endpoints are preferred."""


def create_endpoint(url: str, ca_certificate: str | None) -> Endpoint:
    parsed_url = _parse_endpoint_url(url)
    if parsed_url.scheme == "http":
        return Endpoint(url.rstrip("/"), True, None)
    proxy = urllib.request.getproxies().get("https")
    if proxy is None or urllib.request.proxy_bypass(f"{parsed_url.host}:{parsed_url.port}"):
        proxy = None
    elif "://" not in proxy:
        proxy = f"http://{proxy}"
    return Endpoint(url.rstrip("/"), _create_tls_context(ca_certificate), proxy)


def _parse_endpoint_url(url: str) -> URL:
    try:
        parsed_url = URL(url)
    except ValueError as error:
        raise ConfigurationError(f"endpoint {url!r} is invalid: {error}") from error
    if parsed_url.scheme not in ("http", "https") or not parsed_url.host:
        raise ConfigurationError(
            f"endpoint {url!r} is invalid: expected https://HOST:PORT or http://HOST:PORT"
        )
    return parsed_url


@functools.lru_cache(maxsize=16)
def _create_tls_context(ca_certificate: str | None) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cadata=ca_certificate)
    except (ssl.SSLError, ValueError, TypeError) as error:
        raise ConfigurationError(f"ca_certificate is not a PEM certificate: {error}") from error


class _QuietRequest(aiohttp.ClientRequest):
    async def write_bytes(self, *arguments: Any, **options: Any) -> None:
        # With `Expect: 100-continue`, nothing awaits this task's error, so asyncio would log it. The
        # caller learns of the lost connection when it reads the response.
        with suppress(aiohttp.ClientConnectionError, ConnectionError):
            await super().write_bytes(*arguments, **options)


def create_session() -> aiohttp.ClientSession:
    """Return a session without timeouts or a connection limit: the transport bounds both per call."""
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0),
        timeout=aiohttp.ClientTimeout(),
        request_class=_QuietRequest,
        cookie_jar=aiohttp.DummyCookieJar(),
        skip_auto_headers=("User-Agent", "Accept", "Accept-Encoding"),
        auto_decompress=False,
        read_bufsize=2**20,
    )


class SharedSession:
    """The reference-counted session of one event loop."""

    _instances: ClassVar[dict[asyncio.AbstractEventLoop, Self]] = {}

    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self.session = create_session()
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
        """Close the running loop's session, whatever its reference count."""
        if instance := cls._instances.get(asyncio.get_running_loop()):
            await instance.session.close()

    async def release(self) -> None:
        self._reference_count -= 1
        # After a fork the sockets and the loop still belong to the parent process.
        is_usable = self.loop is asyncio.get_running_loop() or self.loop.is_closed()
        if self._reference_count == 0 and is_usable:
            del self._instances[self.loop]
            await self.session.close()
