"""Resolves the host names of nodes, so that a slow resolver delays only a process's first connection.

A lookup can take longer than the timeout of the connection that needs it. It then finishes for the next one.
"""

import asyncio
import ipaddress
import socket
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from contextlib import suppress
from typing import TypeVar

T = TypeVar("T")

_lock = threading.Lock()
_last_lookups: dict[str, Future[list[str]]] = {}
_successful_lookups: dict[str, Future[list[str]]] = {}


def resolve_host(host: str) -> Future[list[str]]:
    """Return the last known IP addresses, or else the next result, and look `host` up again in a thread."""
    lookup: Future[list[str]] = Future()
    lookup.set_running_or_notify_cancel()
    with suppress(ValueError):
        ipaddress.ip_address(host)
        lookup.set_result([host])
        return lookup
    with _lock:
        if host not in _last_lookups or _last_lookups[host].done():
            threading.Thread(target=_run_lookup, args=(host, lookup), name="resolver", daemon=True).start()
            _last_lookups[host] = lookup
        return _successful_lookups.get(host, _last_lookups[host])


async def connect_to_host(host: str, connect: Callable[[str], Awaitable[T]]) -> T:
    """Call `connect` with each address of `host` until one raises no `OSError`."""
    lookup = resolve_host(host)
    *addresses, last_address = lookup.result() if lookup.done() else await asyncio.wrap_future(lookup)
    for address in addresses:
        with suppress(OSError):
            return await connect(address)
    return await connect(last_address)


def _run_lookup(host: str, lookup: Future[list[str]]) -> None:
    try:
        results = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except (OSError, UnicodeError) as error:
        lookup.set_exception(OSError(f"cannot resolve {host}: {error}"))
    else:
        _successful_lookups[host] = lookup
        lookup.set_result([str(address[0]) for *_, address in results])
