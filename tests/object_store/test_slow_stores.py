"""A transfer that advances outlasts the timeout, and one that stalls does not."""

import asyncio
import http.server
import threading
import time
from contextlib import contextmanager, suppress

import pytest

from fedkin.object_store import ObjectStoreError, directory, normalize_store_url, open_store, s3
from fedkin.protocol.errors import ConfigurationError
from tests.object_store.s3_servers import CREDENTIALS

TIMEOUT_S = 2.0
CHUNK_BYTES, CHUNK_COUNT, CHUNK_INTERVAL_S = 2**17, 40, 0.1


@pytest.fixture(autouse=True)
def shorten_timeout(monkeypatch):
    for module in s3, directory:
        monkeypatch.setattr(module, "OPERATION_TIMEOUT_S", TIMEOUT_S)
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)


@contextmanager
def serve_requests(handle_request):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            with suppress(OSError):
                handle_request(self)

        do_PUT = do_HEAD = do_GET

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield open_store(f"s3://bucket?endpoint=http://127.0.0.1:{server.server_port}")
        server.shutdown()


def send_headers(handler, size_bytes):
    handler.send_response(200)
    handler.send_header("Content-Length", str(size_bytes))
    handler.send_header("ETag", '"tag"')
    handler.send_header("Last-Modified", handler.date_time_string())
    handler.end_headers()


async def test_slow_read_succeeds_and_stalled_read_fails():
    def send_slowly(handler):
        send_headers(handler, CHUNK_BYTES * CHUNK_COUNT)
        for _ in range(CHUNK_COUNT):
            handler.wfile.write(bytes(CHUNK_BYTES))
            time.sleep(600 if "stalled" in handler.path else CHUNK_INTERVAL_S)

    with serve_requests(send_slowly) as store:
        assert await store.read_object("slow") == bytes(CHUNK_BYTES * CHUNK_COUNT)
        with pytest.raises(ObjectStoreError, match="timed out"):
            await store.read_object("stalled")


async def test_timeout_of_a_write_grows_until_the_link_meets_it():
    def receive_slowly(handler):
        if handler.command == "HEAD":
            return handler.send_error(404)
        handler.rfile.read(int(handler.headers["Content-Length"]))
        time.sleep(5)
        send_headers(handler, 0)

    with serve_requests(receive_slowly) as store:
        for _ in range(6):
            with suppress(ObjectStoreError):
                await store.overwrite_object("slow", bytes(2**20))
                return
    pytest.fail("every write timed out")


async def test_outage_does_not_lengthen_the_timeout_of_a_write():
    delays_s = {"/bucket/hung": 600, "/bucket/late": 5}

    def respond_late(handler):
        handler.rfile.read(int(handler.headers.get("Content-Length", 0)))
        time.sleep(delays_s[handler.path])
        send_headers(handler, 0)

    with serve_requests(respond_late) as store:
        for key in "hung", "hung", "hung", "late":
            with pytest.raises(ObjectStoreError):
                await store.overwrite_object(key, bytes(2**20))


async def test_listing_with_an_error_as_its_body_is_repeated():
    bodies = [
        b"<Error><Code>InternalError</Code></Error>",
        b"<ListBucketResult><CommonPrefixes><Prefix>a/</Prefix></CommonPrefixes></ListBucketResult>",
    ]

    def send_listing(handler):
        send_headers(handler, len(bodies[0]))
        handler.wfile.write(bodies.pop(0))

    with serve_requests(send_listing) as store:
        assert await store.list_names() == ["a"]


@pytest.mark.parametrize("name", ["AWS_ACCESS_KEY_ID", "AWS_SESSION_TOKEN"])
async def test_credential_with_a_line_break_is_an_error_of_the_store(name, monkeypatch):
    monkeypatch.setenv(name, "dummy\n")
    with (
        serve_requests(lambda handler: send_headers(handler, 0)) as store,
        pytest.raises(ObjectStoreError, match="AWS_"),
    ):
        await store.read_object("a")


@pytest.mark.parametrize("url", ["s3://bucket/a//b", "s3://bucket/a/../b", "s3://bucket?region=a%0A"])
def test_url_that_obstore_rejects_is_refused(url):
    with pytest.raises(ConfigurationError):
        normalize_store_url(url)


async def test_time_in_the_queue_counts_only_while_the_directory_stalls(tmp_path, monkeypatch):
    store, delay_s = open_store(tmp_path), CHUNK_INTERVAL_S
    monkeypatch.setattr(directory, "write_atomically", lambda path, content: time.sleep(delay_s))
    await asyncio.gather(*(store.overwrite_object("a", b"") for _ in range(4 * CHUNK_COUNT)))
    delay_s = 600
    results = await asyncio.gather(
        *(store.overwrite_object("a", b"") for _ in range(8)), return_exceptions=True
    )
    assert {type(each) for each in results} == {ObjectStoreError}
