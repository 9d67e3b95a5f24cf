"""Prints each HTTP client's CPU time for a sync on a new TLS connection, its import time and its behavior.

    pip install curl-cffi httpx2 niquests pycurl pyreqwest urllib3

niquests replaces urllib3 when both are installed, so measure urllib3 in another environment.
"""

import argparse
import asyncio
import contextlib
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from unittest import mock

import numpy as np
import uvloop

from experiments.http_clients.libraries import LIBRARIES
from fedkin.cluster.network.tls import create_authority
from fedkin.protocol.schema import Schema
from fedkin.testing import LocalCluster
from tests.client.scripted_server import (
    CONTINUE,
    OK,
    UPLOAD,
    create_response,
    create_server_context,
    serve_connections,
)

PARAMETER_COUNTS = (1000, 52_500, 200_000)
REPEAT_COUNT = 15
SYNC_COUNT = 24
# What the client library imports in any case.
PRELOADED_MODULES = (
    "asyncio, ssl, logging, urllib.request, msgspec, fedkin.protocol.messages, fedkin.protocol.schema"
)
AUTHORIZATION = {"Authorization": "Bearer token"}


def measure_import_ms(module):
    script = (
        f"import time, {PRELOADED_MODULES}; start = time.thread_time()\n"
        f"import {module}; print(time.thread_time() - start)"
    )
    runs = [float(subprocess.check_output([sys.executable, "-c", script])) for _ in range(7)]
    return 1000 * statistics.median(runs)


async def measure_syncs_ms(names, ca_path, url, headers, body, concurrency):
    """The libraries alternate. Every request retries one upload, and gets the model."""
    cpu_times = {name: [] for name in names}
    async with contextlib.AsyncExitStack() as stack:
        functions = {name: await stack.enter_async_context(LIBRARIES[name][0](ca_path)) for name in names}
        for _ in range(REPEAT_COUNT):
            for name, put in functions.items():
                start = time.process_time()
                for _ in range(SYNC_COUNT // concurrency):
                    models = await asyncio.gather(*(put(url, headers, body) for _ in range(concurrency)))
                    assert min(map(len, models)) > len(body)
                cpu_times[name].append(1000 * (time.process_time() - start) / SYNC_COUNT)
    return {name: statistics.median(times) for name, times in cpu_times.items()}


async def check_behavior(name, directory):
    """Return, for each rule, whether the library follows it without help."""
    authority = create_authority("test")
    (ca_path := directory / "test-ca.pem").write_text(authority.certificate)
    context, early_bodies = create_server_context(authority, directory / "server.pem"), []

    async def answer_request(reader, writer):
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        if b"/417" in head and b"expect:" in head:
            writer.write(create_response(417, headers="Connection: close\r\n"))
            return
        try:
            early_bodies.append(await asyncio.wait_for(reader.readexactly(len(UPLOAD)), 0.1))
        except TimeoutError:
            writer.write(CONTINUE)
            await reader.readexactly(len(UPLOAD))
        writer.write(b"HTTP/1.1 200 OK\r\n\r\npart" if b"/cut" in head else OK)
        await asyncio.sleep(0.1)
        writer.transport.abort()

    async def send_upload(url):
        async with LIBRARIES[name][0](ca_path) as put:
            with contextlib.suppress(Exception):
                return bytes(await asyncio.wait_for(put(url, AUTHORIZATION, UPLOAD), 5))

    async with serve_connections(answer_request, context) as url:
        assert await send_upload(f"{url}/") == b"done"
        results = {"waits for 100": not early_bodies}
        results["repeats after 417"] = await send_upload(f"{url}/417") == b"done"
        results["detects a cut TLS body"] = await send_upload(f"{url}/cut") is None
        with socket.socket() as refusing:
            refusing.bind(("127.0.0.1", 0))
            with mock.patch.dict(os.environ, https_proxy=f"http://127.0.0.1:{refusing.getsockname()[1]}"):
                os.environ["no_proxy"] = "example.invalid"
                uses_proxy = await send_upload(f"{url}/") is None
                os.environ["no_proxy"] = "127.0.0.0/8"
                results["NO_PROXY ranges"] = uses_proxy and await send_upload(f"{url}/") == b"done"
    return results


def compare_libraries(names, concurrency, directory):
    rows = {name: {"import ms": f"{measure_import_ms(LIBRARIES[name][1]):.0f}"} for name in names}
    with LocalCluster(1, tls=True, node_settings={"client_rate_per_s": 10_000}) as cluster:
        for parameter_count in PARAMETER_COUNTS:
            parameters = {"weights": np.ones(parameter_count, np.float32)}
            cluster.create_federation(federation := f"size-{parameter_count}", parameters)
            (credentials,) = cluster.create_credentials(federation, ["store"])
            (ca_path := directory / "ca.pem").write_text(credentials.ca_certificate)
            schema = Schema.from_parameters(parameters)
            url = f"{cluster.endpoints[0]}/v1/federations/{federation}/clients/store/uploads/1?return=model"
            headers = {"Authorization": f"Bearer {credentials.token}"}
            body = schema.header + schema.pack(parameters).tobytes()
            for name, cpu_ms in uvloop.run(
                measure_syncs_ms(names, ca_path, url, headers, body, concurrency)
            ).items():
                rows[name][f"CPU ms, {len(body) // 1000} KB"] = f"{cpu_ms:.2f}"
    for name in names:
        results = asyncio.run(check_behavior(name, directory))
        rows[name] |= {rule: "yes" if is_followed else "no" for rule, is_followed in results.items()}
    print(" | ".join(["", *rows[names[0]]]))
    for name, row in rows.items():
        print(" | ".join([name, *row.values()]))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--libraries", nargs="+", choices=LIBRARIES, default=list(LIBRARIES))
    parser.add_argument("--concurrency", type=int, choices=(1, 2, 4, 8), default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        compare_libraries(options.libraries, options.concurrency, Path(temporary_directory))
