"""The transport's connections, against servers that answer with given bytes."""

import asyncio
import base64
import contextlib
import socket
import traceback

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin import ConfigurationError, OutcomeUnknownError, UnavailableError
from fedkin.client.http.http_response import IncomingResponse
from fedkin.client.http.transport import Request, Transport
from tests.client.scripted_server import CONTINUE, OK, UPLOAD, create_error_response, run_server, send_request


async def test_deletion_whose_reply_is_lost_stays_unknown_after_a_refusal():
    responses = [OK, None]

    def answer(head):
        return responses.pop(0) if responses else create_error_response(503, "upload_refused")

    async with run_server(answer) as (url, _):
        transport = Transport([url], "token", timeout_s=0.5)
        await transport.send(Request("GET", "/"), lambda response: None)
        with pytest.raises(OutcomeUnknownError, match="may have been applied"):
            await transport.send(Request("DELETE", "/"), lambda response: None)
        await transport.close()


@pytest.mark.parametrize("password", ["se\\cret", "se#cret", "se/cret", "se@c:r?e[t", "se://cret", "sécret"])
@pytest.mark.parametrize("scheme", ["http://", ""])
async def test_proxy_gets_its_password_and_no_error_shows_it(monkeypatch, scheme, password):
    async with run_server(lambda head: b"HTTP/1.1 407 X\r\nContent-Length: 0\r\n\r\n") as (url, heads):
        monkeypatch.setenv("https_proxy", f"{scheme}CORP\\user:{password}@{url.removeprefix('http://')}")
        monkeypatch.setenv("no_proxy", "example.invalid")
        with pytest.raises(UnavailableError, match="proxy answered HTTP 407") as failure:
            await send_request([url.replace("http", "https")], Request("GET", "/"), timeout_s=0.1)
    encoded = base64.b64encode(f"CORP\\user:{password}".encode()).decode()
    assert f"Proxy-Authorization: Basic {encoded}\r\n" in heads[0]
    assert password not in "".join(traceback.format_exception(failure.value))


@pytest.mark.parametrize("proxy", ["http://user:secret", "socks5://user:secret@host", "user:secret@"])
def test_invalid_proxy_is_not_quoted(monkeypatch, proxy):
    monkeypatch.setenv("https_proxy", proxy)
    monkeypatch.setenv("no_proxy", "example.invalid")
    with pytest.raises(ConfigurationError, match="https_proxy") as failure:
        Transport(["https://127.0.0.1:1"], "token")
    assert "secret" not in "".join(traceback.format_exception(failure.value))


async def test_silent_endpoints_are_passed_over_and_get_no_body():
    with socket.create_server(("127.0.0.1", 0)) as paused:
        async with (
            run_server(lambda head: b"") as (silent_url, silent_heads),
            run_server(lambda head: CONTINUE) as (url, heads),
        ):
            urls = [f"http://127.0.0.1:{paused.getsockname()[1]}", silent_url, url]
            response = await send_request(urls, Request("PUT", "/", [UPLOAD]))
    assert (response.endpoint, heads[-1]) == (url, UPLOAD.decode())
    assert not any(UPLOAD.decode() in head for head in silent_heads)


@pytest.mark.parametrize("is_trusted", [True, False])
async def test_redirect_is_followed_once_and_only_to_a_configured_endpoint(is_trusted):
    async with contextlib.AsyncExitStack() as stack:
        other_url, _ = await stack.enter_async_context(run_server(lambda head: CONTINUE))
        target_url, target_heads = await stack.enter_async_context(run_server(lambda head: CONTINUE))
        redirect = create_error_response(307, "upload_refused", f"Location: {target_url}/upload\r\n")
        busy_url, busy_heads = await stack.enter_async_context(run_server(lambda head: redirect))
        urls = [busy_url, other_url, *[target_url] * is_trusted]
        response = await send_request(urls, Request("PUT", "/upload", [UPLOAD]))
    assert "redirect" in busy_heads[0] and response.endpoint == (target_url if is_trusted else other_url)
    assert bool(target_heads) == is_trusted and not any("redirect" in head for head in target_heads)


@pytest.mark.parametrize(
    "response",
    [b"nonsense\r\n\r\n", OK[:-1], b"HTTP/1.1 200 OK\r\nContent-Length: 999999999999\r\n\r\n", b"HTTP/1.1 2"],
)
async def test_invalid_response_fails_over(response):
    async def handle_connection(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(response)
        writer.close()

    async with (
        await asyncio.start_server(handle_connection, "127.0.0.1", 0) as broken,
        run_server(lambda head: OK) as (url, _),
    ):
        urls = [f"http://127.0.0.1:{broken.sockets[0].getsockname()[1]}", url]
        assert (await send_request(urls, Request("GET", "/"))).endpoint == url


@settings(derandomize=True)
@given(st.binary(max_size=300), st.sampled_from(["length", "chunked", "close"]), st.booleans(), st.data())
def test_response_is_the_same_however_it_is_framed_and_split(body, framing, has_continue, data):
    chunk = b"%x\r\n%b\r\n" % (len(body), body) if body else b""
    stream = CONTINUE * has_continue + b"HTTP/1.1 200 OK\r\nFedkin-Version: 7\r\n"
    stream += {
        "length": b"Content-Length: %d\r\n\r\n%b" % (len(body), body),
        "chunked": b"Transfer-Encoding: chunked\r\n\r\n%b0\r\n\r\n" % chunk,
        "close": b"\r\n" + body,
    }[framing]
    response = IncomingResponse()
    while stream:
        assert not response.is_complete
        size_bytes = data.draw(st.integers(1, len(stream)))
        part, stream = stream[:size_bytes], stream[size_bytes:]
        if response.get_unfilled_body():
            response.get_unfilled_body()[:size_bytes] = part
            response.advance_body(size_bytes)
        else:
            response.parse(memoryview(part))
    assert response.is_complete == (framing != "close")
    response.handle_end_of_stream()
    assert (response.is_complete, response.has_continue) == (True, has_continue)
    assert (response.status, response.headers["fedkin-version"], response.body) == (200, "7", body)
