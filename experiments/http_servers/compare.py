"""Measure server CPU per 800 KB exchange, in total and on the event loop's thread, and the highest rate.

"plain" keeps connections alive; "TLS" opens one per exchange. journal/http-server.md has the results.

    pip install aiofastnet aiohttp fastapi granian httptools numpy psutil uvicorn uvloop
    python experiments/http_servers/compare.py [NAME ...]
"""

import argparse
import asyncio
import multiprocessing
import os
import socket
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import aiohttp
import psutil
import uvloop
from servers import BODY_BYTES, HOST, SERVERS

PROCESS_COUNT = 8
CONCURRENCY = 2
DURATION_S = 1.5
# The same allocator settings as a node's.
ENVIRONMENT = {
    "MALLOC_MMAP_THRESHOLD_": str(2**25),
    "MALLOC_TRIM_THRESHOLD_": str(2**28),
    "OMP_NUM_THREADS": "1",
}


async def count_exchanges(port, ca_file, duration_s):
    body = os.urandom(BODY_BYTES)
    context = ssl.create_default_context(cafile=ca_file) if ca_file else True
    deadline = time.monotonic() + duration_s

    async def run_client(session):
        exchange_count = 0
        while time.monotonic() < deadline:
            async with session.put(
                f"{'https' if ca_file else 'http'}://{HOST}:{port}/sync", data=body
            ) as response:
                assert len(await response.read()) > BODY_BYTES
            exchange_count += 1
        return exchange_count

    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=context, force_close=bool(ca_file))
    ) as session:
        return sum(await asyncio.gather(*(run_client(session) for _ in range(CONCURRENCY))))


def run_load(*arguments):
    return uvloop.run(count_exchanges(*arguments))


def get_cpu_seconds(process):
    main_thread = next(thread for thread in process.threads() if thread.id == process.pid)
    return sum(process.cpu_times()[:2]), main_thread.user_time + main_thread.system_time


def measure_server(pool, name, tls_files):
    with socket.create_server((HOST, 0)) as listener:
        port = listener.getsockname()[1]
    command = [sys.executable, str(Path(__file__).with_name("servers.py")), name, str(port), *tls_files]
    process = psutil.Popen(command, env=os.environ | ENVIRONMENT)
    try:
        while not any(connection.status == "LISTEN" for connection in process.net_connections()):
            time.sleep(0.1)
        ca_file = tls_files[0] if tls_files else None
        pool.starmap(run_load, [(port, ca_file, 0.3)] * PROCESS_COUNT)
        before = get_cpu_seconds(process)
        exchange_count = sum(pool.starmap(run_load, [(port, ca_file, DURATION_S)] * PROCESS_COUNT))
        total_ms, loop_ms = (
            (stop - start) * 1000 / exchange_count
            for start, stop in zip(before, get_cpu_seconds(process), strict=True)
        )
        return f"{total_ms:9.2f}{loop_ms:8.2f}{exchange_count / DURATION_S:7.0f}"
    finally:
        process.kill()
        process.wait()


def main(names: list[str]) -> None:
    with tempfile.TemporaryDirectory() as directory, multiprocessing.Pool(PROCESS_COUNT) as pool:
        tls_files = [f"{directory}/certificate.pem", f"{directory}/key.pem"]
        subprocess.run(
            f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=node "
            f"-addext subjectAltName=IP:{HOST} -out {tls_files[0]} -keyout {tls_files[1]}".split(),
            check=True,
            capture_output=True,
        )
        print(f"{'':18} plain ms on loop  per s   TLS ms on loop  per s")
        for name in names or SERVERS:
            print(
                f"{name:18}{measure_server(pool, name, [])}{measure_server(pool, name, tls_files)}",
                flush=True,
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"Default: all of {', '.join(SERVERS)}.")
    arguments = parser.parse_args()
    main(arguments.names)
