"""Slow links, emulated by a throttling HTTP proxy in front of each endpoint."""

import asyncio
import contextlib
import functools
import random
from collections.abc import AsyncIterator, Mapping, Sequence

from fedkin.client.http.endpoints import Address, parse_url
from fedkin.client.http.transport import Transport

LINK_BITS_PER_S = (1e6, 3e6)
_CHUNK_BYTES = 16 * 2**10


class SlowLinkTransport(Transport):
    def set_proxies(self, proxies: Mapping[str, str]) -> None:
        for endpoint in self._endpoints:
            endpoint.proxy = proxies[endpoint.url]


@contextlib.asynccontextmanager
async def run_proxies(endpoints: Sequence[str]) -> AsyncIterator[dict[str, str]]:
    """Yield a loopback proxy URL for each endpoint. Each proxy connects to its own endpoint only."""
    servers = {
        url.rstrip("/"): await asyncio.start_server(
            functools.partial(_relay_connection, parse_url(url)), "127.0.0.1", 0, backlog=1024
        )
        for url in endpoints
    }
    try:
        yield {
            url: f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}" for url, server in servers.items()
        }
    finally:
        for server in servers.values():
            server.close()


async def _relay_connection(url: Address, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    bytes_per_s = random.uniform(*LINK_BITS_PER_S) / 8
    with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
        node_reader, node_writer = await asyncio.open_connection(url.host, url.port)
        with contextlib.closing(node_writer):
            if url.scheme == "https":
                await reader.readuntil(b"\r\n\r\n")
                writer.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
            await asyncio.gather(
                _copy_stream(reader, node_writer, bytes_per_s), _copy_stream(node_reader, writer, bytes_per_s)
            )


async def _copy_stream(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, bytes_per_s: float
) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while chunk := await reader.read(_CHUNK_BYTES):
            await asyncio.sleep(len(chunk) / bytes_per_s)
            if writer.is_closing():
                return
            writer.write(chunk)
            await writer.drain()
