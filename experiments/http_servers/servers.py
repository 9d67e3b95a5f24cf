"""Candidate HTTP servers. Each reads a body into one buffer and answers with a body of the same size.

Usage: python servers.py NAME PORT [CERTIFICATE_FILE KEY_FILE]
"""

import asyncio
import ssl
import sys
from functools import partial
from pathlib import Path

import aiofastnet
import fastapi
import numpy as np
import uvicorn
import uvloop
from aiohttp import web
from granian.http import HTTP1Settings
from granian.server.embed.asyncio import Server
from starlette.applications import Starlette
from starlette.routing import Route

HOST = "127.0.0.1"
BODY_BYTES = 800_000
MODEL = np.random.default_rng(0).integers(0, 256, BODY_BYTES, np.uint8)
HEADER = b" " * 6000
CONTENT_LENGTH = str(len(HEADER) + BODY_BYTES)


def create_body():
    return b"".join((HEADER, MODEL.data))


async def handle_asgi(scope, receive, send):
    messages = [await receive()]
    while messages[-1].get("more_body"):
        messages.append(await receive())
    b"".join(message["body"] for message in messages)
    await send(
        {
            "type": "http.response.start",
            "status": 200,
            "headers": [(b"content-length", CONTENT_LENGTH.encode())],
        }
    )
    await send({"type": "http.response.body", "body": create_body()})


async def handle_rsgi(scope, protocol):
    await protocol.read()
    protocol.write_bytes(200, [], create_body())


async def handle_rsgi_stream(scope, protocol):
    b"".join([chunk async for chunk in protocol.reader()])
    protocol.write_bytes(200, [], create_body())


async def handle_rsgi_tracked(scope, protocol):
    """Return only when the response has left the process, so that its memory can be accounted for."""
    await protocol.read()
    writer = protocol.writer(200, [("content-length", CONTENT_LENGTH)])
    await writer.write_bytes(create_body())
    await protocol.watch()


async def handle_framework(request: fastapi.Request):
    await request.body()
    return fastapi.Response(create_body())


async def serve_granian(app, interface, port, tls_files, thread_count=1, **options):
    """An embedded server has one I/O thread. Several share the port through SO_REUSEPORT."""
    if tls_files:
        options |= {"ssl_cert": Path(tls_files[0]), "ssl_key": Path(tls_files[1])}
    servers = [
        Server(app, HOST, port, interface=interface, http="1", websockets=False, log_enabled=False, **options)
        for _ in range(thread_count)
    ]
    await asyncio.gather(*(server.serve() for server in servers))


async def serve_uvicorn(port, tls_files):
    options = dict(zip(["ssl_certfile", "ssl_keyfile"], tls_files, strict=False))
    config = uvicorn.Config(
        handle_asgi, HOST, port, http="httptools", lifespan="off", log_level="error", **options
    )
    await uvicorn.Server(config).serve()


async def handle_aiohttp(request):
    b"".join([chunk async for chunk, _ in request.content.iter_chunks()])
    response = web.StreamResponse(headers={"Content-Length": CONTENT_LENGTH})
    await response.prepare(request)
    await response.write(HEADER)
    await response.write_eof(MODEL.data)
    return response


async def serve_aiohttp(port, tls_files, create_server=uvloop.Loop.create_server):
    context = None
    if tls_files:
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(*tls_files)
        context.num_tickets = 0
    app = web.Application()
    app.router.add_put("/{name}", handle_aiohttp)
    runner = web.AppRunner(app, access_log=None, read_bufsize=2**20)
    await runner.setup()
    server = await create_server(asyncio.get_running_loop(), runner.server, HOST, port, ssl=context)
    await server.serve_forever()


starlette_app = Starlette(routes=[Route("/{name}", handle_framework, methods=["PUT"])])
fastapi_app = fastapi.FastAPI()
fastapi_app.put("/{name}")(handle_framework)
serve_rsgi = partial(serve_granian, handle_rsgi, "rsgi")

SERVERS = {
    "aiohttp": serve_aiohttp,
    "aiohttp-aiofastnet": partial(serve_aiohttp, create_server=aiofastnet.create_server),
    "uvicorn": serve_uvicorn,
    "granian-fastapi": partial(serve_granian, fastapi_app, "asginl"),
    "granian-starlette": partial(serve_granian, starlette_app, "asginl"),
    "granian-asgi": partial(serve_granian, handle_asgi, "asginl"),
    "rsgi-stream": partial(serve_granian, handle_rsgi_stream, "rsgi"),
    "rsgi": serve_rsgi,
    "rsgi-tracked": partial(serve_granian, handle_rsgi_tracked, "rsgi"),
    "rsgi-aes128": partial(serve_rsgi, ssl_ciphers=["TLS13_AES_128_GCM_SHA256"]),
    "rsgi-256k-buffer": partial(serve_rsgi, http1_settings=HTTP1Settings(max_buffer_size=2**18)),
    "rsgi-2-threads": partial(serve_rsgi, thread_count=2),
    "rsgi-4-threads": partial(serve_rsgi, thread_count=4),
}

if __name__ == "__main__":
    uvloop.run(SERVERS[sys.argv[1]](int(sys.argv[2]), sys.argv[3:]))
