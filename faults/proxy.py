"""A recording proxy between the client library and the nodes. It loses some responses on purpose."""

import contextlib
import functools
import random
import re
import socket
from collections.abc import AsyncIterator

from aiohttp import web

from faults.history import OperationKind
from faults.recorder import Recorder, Request
from fedkin.protocol.differences import BASE_HEADER, decode_difference, parse_base_header
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES

LOST_RESPONSE_FRACTION = 0.02
_PATH_PATTERN = re.compile(
    r"/v1/federations/[^/]+/clients/(?P<client_id>[^/]+)"
    r"(?:/uploads/(?P<sequence>\d+)|/models/(?P<version>\d+)/lineage|"
    r"(?P<model>/model)|(?P<initial>/initial-model)|(?P<shapes>/shapes))?"
)
_FORWARDED_HEADERS = ("fedkin-digest", "fedkin-min-version", "if-none-match")
_NECESSARY_FIELDS = frozenset(
    {"authorization", "content-length", "content-type", "expect", "host", "return", "min_version"}
    | {"accept", "fedkin-digest", "fedkin-min-version", "if-none-match", "prefer"}
    | {"content-encoding", "fedkin-base", "range", "shape"}
)


@contextlib.asynccontextmanager
async def run_proxy(recorder: Recorder, seed: int) -> AsyncIterator[list[str]]:
    """Listen on one loopback port for each node, and yield the endpoints in the order of the nodes."""
    generator = random.Random(seed)
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in recorder.endpoints]
    endpoints = [f"http://127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
    proxy_endpoints = dict(zip(recorder.endpoints, endpoints, strict=True))

    async def forward_request(node_index: int, http_request: web.Request) -> web.Response:
        if "Content-Encoding" in http_request.headers and not recorder.uses_differences:
            return web.Response(status=415)
        try:
            request = await _parse_request(http_request, recorder)
        except ConnectionError:
            return web.Response(status=400)  # The client was killed while it sent the body.
        response = await recorder.send_request(node_index, request)
        if response.http_status is None or generator.random() < LOST_RESPONSE_FRACTION:
            if http_request.transport:
                http_request.transport.abort()
            return web.Response(status=502)
        headers = {
            name: re.sub(r"https?://[^,\s]+", lambda match: proxy_endpoints[match[0]], value)
            for name, value in response.headers.items()
            if name.startswith("fedkin-")
            or name in ("content-encoding", "content-type", "etag", "retry-after")
        }
        return web.Response(status=response.http_status, headers=headers, body=response.body)

    async def forward_probe(node_index: int, _: web.Request) -> web.Response:
        return web.Response(status=await recorder.probe_readiness(node_index))

    async with contextlib.AsyncExitStack() as stack:
        for node_index, listener in enumerate(listeners):
            application = web.Application(client_max_size=2 * MAX_PAYLOAD_BYTES)
            application.router.add_get("/servingz", functools.partial(forward_probe, node_index))
            application.router.add_route("*", "/{path:.*}", functools.partial(forward_request, node_index))
            runner = web.AppRunner(application, access_log=None, shutdown_timeout=1)
            await runner.setup()
            stack.push_async_callback(runner.cleanup)
            await web.SockSite(runner, listener).start()
        yield endpoints


async def _parse_request(http_request: web.Request, recorder: Recorder) -> Request:
    match = _PATH_PATTERN.fullmatch(http_request.path)
    if match is None:
        raise web.HTTPNotFound(text=f"path {http_request.path} is not a resource of a client")
    body = await http_request.read() or None
    base = difference = None
    if recorder.uses_differences and BASE_HEADER in http_request.headers:
        base = recorder.bases[match["client_id"]][parse_base_header(http_request.headers[BASE_HEADER])[0]]
        if body and "Content-Encoding" in http_request.headers:
            body, difference = bytes(decode_difference(base, body)), body
    kind: OperationKind
    if body:
        kind = "sync" if http_request.query.get("return") == "model" else "upload"
    elif match["initial"]:
        kind = "get_initial_model"
    elif match["shapes"]:
        kind = "get_shapes"
    elif match["sequence"]:
        kind = "get_upload"
    else:
        kind = "get_lineage" if match["version"] else "get_model" if match["model"] else "get_status"
    fields = {name.lower() for name in (*http_request.headers, *http_request.query)}
    if body and not body.startswith(recorder.workload.find_schema(body)[1].header):
        fields.add("safetensors header")
    version = match["version"] or http_request.query.get("min_version")
    return Request(
        kind,
        match["client_id"],
        http_request.headers["Authorization"].removeprefix("Bearer "),
        sequence=int(match["sequence"]) if match["sequence"] else None,
        version=int(version) if version else None,
        body=body,
        headers={
            name: http_request.headers[name] for name in _FORWARDED_HEADERS if name in http_request.headers
        },
        extra_fields=tuple(sorted(fields - _NECESSARY_FIELDS)),
        is_proxied=True,
        shape=http_request.query.get("shape"),
        base=base,
        difference=difference,
    )
