"""One PUT on a new connection with each HTTP client, which is asked to send `Expect: 100-continue`.

Each function takes the path of a CA certificate and yields `put(url, headers, body)`, which returns the body
of a successful response and raises otherwise.
"""

import asyncio
import functools
import io
from contextlib import aclosing, asynccontextmanager, closing
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import getproxies

from fedkin.client.http.endpoints import create_endpoint

CHUNK_BYTES = 256 * 2**10
HEADERS = {"Expect": "100-continue", "Connection": "close"}


def create_context(ca_path):
    """All libraries that take an `SSLContext` get the same key exchange group."""
    return create_endpoint("https://127.0.0.1", Path(ca_path).read_text()).tls


def split_url(url):
    origin = "{}://{}".format(*urlsplit(url))
    return origin, url.removeprefix(origin)


def check_response(status, body):
    if status != 200:
        raise ValueError(f"HTTP {status}: {bytes(body[:200])!r}")
    return body


@asynccontextmanager
async def open_fedkin_transport(ca_path):
    """Includes the retry loop, the race and the monitor, which any library would need on top."""
    from fedkin.client.http.transport import Request, Transport

    ca_certificate = Path(ca_path).read_text()

    @functools.cache
    def create_transport(origin, authorization):
        return Transport([origin], authorization.split()[1], ca_certificate, timeout_s=1, keep_alive=False)

    async def put(url, headers, body):
        origin, path = split_url(url)
        transport = create_transport(origin, headers["Authorization"])
        return await transport.send(Request("PUT", path, [body]), lambda response: response.body)

    yield put


@asynccontextmanager
async def open_fedkin_connection(ca_path):
    """The part that a library would replace."""
    from fedkin.client.http.connections import ConnectionPool

    get_endpoint = functools.cache(lambda origin: create_endpoint(origin, Path(ca_path).read_text()))

    async def put(url, headers, body):
        origin, path = split_url(url)
        endpoint = get_endpoint(origin)
        async with aclosing(ConnectionPool()) as pool:
            connection = await pool.acquire(endpoint)
            head = endpoint.format_head("PUT", path, headers | HEADERS | {"Content-Length": len(body)})
            response = connection.start_request(head)
            await connection.wait_until(lambda response: response.has_continue or response.status)
            if not response.status:
                connection.write(body)
            await connection.wait_until(lambda response: response.is_complete)
            pool.release(endpoint, connection)
        return check_response(response.status, response.body)

    yield put


@asynccontextmanager
async def open_aiohttp(ca_path):
    import aiohttp

    connector = aiohttp.TCPConnector(ssl=create_context(ca_path), force_close=True)
    # `trust_env` costs calls on a worker thread for each request, so it is set only where it matters.
    async with aiohttp.ClientSession(connector=connector, trust_env="https" in getproxies()) as session:

        async def put(url, headers, body):
            async with session.put(url, headers=headers, data=body, expect100=True) as response:
                return check_response(response.status, await response.read())

        yield put


@asynccontextmanager
async def open_aiohttp_with_hooks(ca_path):
    """With what the retry loop needs: no repeat of its own, and events for the handshake and the progress."""
    import aiohttp

    async def forbid_retry(request, handler):
        try:
            return await handler(request)
        except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
            raise aiohttp.ClientError(repr(error)) from error

    async def record_handshake(session, context, parameters):
        context.trace_request_ctx.set()

    async def split_body(body, progress):
        """aiohttp starts to iterate after `100 Continue`, so the losers of a race would be held here."""
        for start in range(0, len(body), CHUNK_BYTES):
            progress.set()
            yield memoryview(body)[start : start + CHUNK_BYTES]

    tracing = aiohttp.TraceConfig()
    tracing.on_connection_create_end.append(record_handshake)
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=create_context(ca_path), force_close=True),
        middlewares=[forbid_retry],
        trace_configs=[tracing],
        cookie_jar=aiohttp.DummyCookieJar(),
        timeout=aiohttp.ClientTimeout(),
        read_bufsize=2**20,
        trust_env="https" in getproxies(),
    ) as session:

        async def put(url, headers, body):
            progress, received = asyncio.Event(), bytearray()
            async with session.put(
                url,
                headers=headers | {"Content-Length": str(len(body))},
                data=split_body(body, progress),
                expect100=True,
                trace_request_ctx=progress,
            ) as response:
                async for chunk in response.content.iter_any():
                    progress.set()
                    received += chunk
            return check_response(response.status, received)

        yield put


@asynccontextmanager
async def open_httpx2(ca_path):
    import httpx2

    async with httpx2.AsyncClient(verify=create_context(ca_path)) as client:

        async def put(url, headers, body):
            response = await client.put(url, headers=headers | HEADERS, content=body)
            return check_response(response.status_code, response.content)

        yield put


@asynccontextmanager
async def open_httpcore2(ca_path):
    import httpcore2

    async with httpcore2.AsyncConnectionPool(ssl_context=create_context(ca_path)) as pool:

        async def put(url, headers, body):
            response = await pool.request("PUT", url, headers=headers | HEADERS, content=body)
            return check_response(response.status, response.content)

        yield put


@asynccontextmanager
async def open_urllib3(ca_path):
    """It blocks, so a request in a race would need a thread, which cannot be cancelled."""
    import urllib3

    with urllib3.PoolManager(ssl_context=create_context(ca_path), retries=False) as pool:

        async def put(url, headers, body):
            response = await asyncio.to_thread(pool.request, "PUT", url, body, headers=headers | HEADERS)
            return check_response(response.status, response.data)

        yield put


@asynccontextmanager
async def open_niquests(ca_path):
    import niquests
    from niquests.adapters import AsyncHTTPAdapter

    async with niquests.AsyncSession(disable_http2=True, disable_http3=True) as session:
        adapter = AsyncHTTPAdapter(disable_http2=True, disable_http3=True)
        adapter.poolmanager.connection_pool_kw["ssl_context"] = create_context(ca_path)
        session.mount("https://", adapter)

        async def put(url, headers, body):
            # With `Connection: close`, version 3.21.7 loses the end of a large response.
            headers = headers | {"Expect": HEADERS["Expect"]}
            response = await session.put(url, body, headers=headers, verify=str(ca_path))
            await adapter.poolmanager.clear()
            return check_response(response.status_code, response.content)

        yield put


@asynccontextmanager
async def open_curl_cffi(ca_path):
    """Its session removes `Expect`."""
    import curl_cffi
    from curl_cffi import CurlOpt

    options = {CurlOpt.SSL_EC_CURVES: "P-256", CurlOpt.SSL_SESSIONID_CACHE: 0, CurlOpt.FORBID_REUSE: 1}
    async with curl_cffi.AsyncSession(verify=str(ca_path), curl_options=options) as session:

        async def put(url, headers, body):
            response = await session.put(url, data=body, headers=headers | HEADERS)
            return check_response(response.status_code, response.content)

        yield put


@asynccontextmanager
async def open_pycurl(ca_path):
    """libcurl calls `READFUNCTION` after `100 Continue`, so the losers of a race would be held there."""
    import pycurl

    async with pycurl.AsyncCurlMulti() as multi:

        async def put(url, headers, body):
            source, received = io.BytesIO(body), bytearray()
            options = {
                pycurl.URL: url,
                pycurl.HTTPHEADER: [f"{name}: {value}" for name, value in (headers | HEADERS).items()],
                pycurl.HTTP_VERSION: pycurl.CURL_HTTP_VERSION_1_1,
                pycurl.UPLOAD: 1,
                pycurl.INFILESIZE_LARGE: len(body),
                pycurl.READFUNCTION: source.read,
                pycurl.SEEKFUNCTION: lambda offset, origin: source.seek(offset, origin) and 0,
                pycurl.WRITEFUNCTION: received.extend,
                pycurl.UPLOAD_BUFFERSIZE: CHUNK_BYTES,
                pycurl.BUFFERSIZE: CHUNK_BYTES,
                pycurl.CAINFO: str(ca_path),
                pycurl.SSL_EC_CURVES: "P-256:P-384",
                pycurl.SSL_SESSIONID_CACHE: 0,
                pycurl.FORBID_REUSE: 1,
            }
            with closing(pycurl.Curl()) as handle:
                for option, value in options.items():
                    handle.setopt(option, value)
                await multi.perform(handle)
                return check_response(handle.getinfo(pycurl.RESPONSE_CODE), received)

        yield put


@asynccontextmanager
async def open_pyreqwest(ca_path):
    """rustls chooses its own group, and resumes sessions."""
    from pyreqwest.client import ClientBuilder

    builder = ClientBuilder().add_root_certificate_pem(Path(ca_path).read_bytes()).pool_max_idle_per_host(0)
    async with builder.build() as client:

        async def put(url, headers, body):
            response = await client.put(url).headers(headers | HEADERS).body_bytes(body).build().send()
            return check_response(response.status, memoryview(await response.bytes()))

        yield put


# By name: the function, and the module whose import time is measured.
LIBRARIES = {
    "fedkin_transport": (open_fedkin_transport, "fedkin.client.http.transport"),
    "fedkin_connection": (open_fedkin_connection, "fedkin.client.http.connections"),
    "aiohttp": (open_aiohttp, "aiohttp"),
    "aiohttp_with_hooks": (open_aiohttp_with_hooks, "aiohttp"),
    "httpx2": (open_httpx2, "httpx2"),
    "httpcore2": (open_httpcore2, "httpcore2"),
    "urllib3": (open_urllib3, "urllib3"),
    "niquests": (open_niquests, "niquests"),
    "curl_cffi": (open_curl_cffi, "curl_cffi"),
    "pycurl": (open_pycurl, "pycurl"),
    "pyreqwest": (open_pyreqwest, "pyreqwest.client"),
}
