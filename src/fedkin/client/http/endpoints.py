"""The addresses of a cluster, with their TLS contexts and proxies."""

import base64
import functools
import re
import ssl
import time
import urllib.request
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from ipaddress import ip_address, ip_network
from typing import NamedTuple
from urllib.parse import quote, unquote_to_bytes, urlsplit

from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.names import DECLINABLE_PROTOCOL
from fedkin.protocol.pacing import format_federation_protocol
from fedkin.protocol.trust import create_verifying_context

AVOID_DURATION_S = 30.0
# The credentials end at the last '@', since users do not escape the '/', '#' or '@' in their passwords.
_PROXY_PATTERN = re.compile(
    r"(?:(?P<scheme>[A-Za-z][A-Za-z0-9]*)://)?(?:(?P<credentials>.*)@)?(?P<address>[^@]*)", re.DOTALL
)
_URL_CHARACTERS = "%/?&=:@+,;$!*'()[]"


class Address(NamedTuple):
    scheme: str
    host: str
    port: int
    path: str

    @property
    def authority(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


@dataclass(eq=False, slots=True)
class Endpoint:
    """One address of the cluster, as one client sees it."""

    url: str
    tls: ssl.SSLContext | None = None
    proxy: str | None = None
    """The proxy's URL, without credentials."""
    proxy_authorization: str | None = field(default=None, repr=False)
    avoid_until: float = 0.0
    """Monotonic time until which other endpoints are preferred."""
    queue_delay_s: float = 0.0
    """The shortest queue in the cluster, according to the last probe of this endpoint."""
    is_node: bool = False
    """Whether the last error response named this URL as its node's own. Otherwise it may be a proxy's."""
    may_be_proxy: bool = False
    """Whether the last successful probe was answered without naming this URL as the node's own."""
    supports_expect: bool = True
    """False after the status 417."""
    fallback_tls: ssl.SSLContext | None = None
    """Has all of the system's groups, where `tls` has only P-256."""

    def avoid(self) -> None:
        self.avoid_until = time.monotonic() + AVOID_DURATION_S

    def format_head(self, method: str, path: str, headers: Mapping[str, str]) -> bytes:
        address = parse_url(self.url)
        target = quote(address.path + path, _URL_CHARACTERS)
        if self.proxy and not self.tls:
            target = f"http://{address.authority}{target}"
        return format_head(method, target, address.authority, headers)


def format_head(method: str, target: str, authority: str, headers: Mapping[str, str]) -> bytes:
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    return f"{method} {target} HTTP/1.1\r\nHost: {authority}\r\n{lines}\r\n".encode("ascii")


def normalize_url(url: str) -> str:
    """Return an endpoint's URL as the nodes write it: with a lowercase scheme and no trailing slash."""
    try:
        parse_url(url.strip())
    except ValueError as error:
        raise ConfigurationError(f"endpoint {url!r} is invalid: {error}") from error
    return urlsplit(url.strip()).geturl().rstrip("/")


def uses_tls(url: str) -> bool:
    return parse_url(normalize_url(url)).scheme == "https"


def create_endpoint(
    url: str, ca_certificate: str | None, *, is_declinable: bool = True, federation: str | None = None
) -> Endpoint:
    url = normalize_url(url)
    address = parse_url(url)
    if address.scheme == "http":
        return Endpoint(url)
    proxy = urllib.request.getproxies().get("https")
    endpoint = Endpoint(url, create_tls_context(ca_certificate, None, is_declinable, federation))
    if ca_certificate:
        # A node takes the client's first group, and P-384 would triple its cost of a handshake. P-256 is as
        # strong as the cluster's certificates. `ssl` cannot order the groups, only select one.
        endpoint.fallback_tls = endpoint.tls
        endpoint.tls = create_tls_context(ca_certificate, "prime256v1", is_declinable, federation)
    if proxy is not None and not _is_exempt_from_proxy(address):
        endpoint.proxy, endpoint.proxy_authorization = _split_proxy_url(proxy)
    return endpoint


@functools.lru_cache(maxsize=256)
def parse_url(url: str) -> Address:
    parts = urlsplit(url)
    if parts.scheme not in ("http", "https") or not parts.hostname:
        raise ValueError("expected https://HOST:PORT or http://HOST:PORT")
    port = parts.port or (443 if parts.scheme == "https" else 80)
    return Address(parts.scheme, parts.hostname.encode("idna").decode(), port, parts.path)


@functools.lru_cache(maxsize=2**14)
def create_tls_context(
    ca_certificate: str | None,
    group: str | None = None,
    is_declinable: bool = False,
    federation: str | None = None,
) -> ssl.SSLContext:
    try:
        context = create_verifying_context(ca_certificate)
    except (ssl.SSLError, ValueError, TypeError) as error:
        raise ConfigurationError(f"ca_certificate is not a PEM certificate: {error}") from error
    if group:
        context.set_ecdh_curve(group)
    if is_declinable:
        tags = [format_federation_protocol(federation)] if federation else []
        context.set_alpn_protocols(["http/1.1", DECLINABLE_PROTOCOL, *tags])
    return context


def _is_exempt_from_proxy(address: Address) -> bool:
    """urllib compares the entries of `no_proxy` as names, which misses ranges and IPv6 addresses."""
    for entry in urllib.request.getproxies().get("no", "").split(","):
        with suppress(ValueError):
            if ip_address(address.host) in ip_network(entry.strip(" []"), strict=False):
                return True
    return bool(urllib.request.proxy_bypass(address.authority))


def _split_proxy_url(proxy: str) -> tuple[str, str | None]:
    """Return the URL without its credentials, and the value of `Proxy-Authorization`."""
    match = _PROXY_PATTERN.fullmatch(proxy.strip())
    assert match is not None
    url = f"{match['scheme'] or 'http'}://{match['address']}"
    try:
        parse_url(url)
    except ValueError:
        # Neither the value nor the parser's message is quoted: any part of it may be the password.
        raise ConfigurationError(
            "https_proxy is invalid: expected http://HOST:PORT or http://USER:PASSWORD@HOST:PORT"
        ) from None
    if match["credentials"] is None:
        return url, None
    user, _, password = match["credentials"].partition(":")
    return url, f"Basic {base64.b64encode(unquote_to_bytes(f'{user}:{password}')).decode()}"
