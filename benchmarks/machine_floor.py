"""Measures what two machines cost without a node: a TLS exchange on one I/O thread, and one TCP stream.

Both take a node directory of `fedkin cluster init` for its certificates and ports. That node must be stopped.

    python benchmarks/machine_floor.py serve node-0/node.toml      # on that node's machine
    python benchmarks/machine_floor.py measure node-0/node.toml    # on another machine
"""

import argparse
import asyncio
import os
import socket
import ssl
import threading
import time
from pathlib import Path

import aiohttp
import numpy as np
import psutil

from fedkin.cluster.config import NodeConfig, load_config
from fedkin.cluster.network.libssl import HttpsContext
from fedkin.cluster.network.sockets import create_listener
from fedkin.server.http.io_thread import Connection, IoThread

MODEL = os.urandom(800_000)
BLOCK = MODEL * 10
SAMPLE_COUNT = 500
BLOCK_COUNT = 125


async def handle_exchange(connection: Connection) -> None:
    await connection.receive_into(bytearray(len(MODEL)), len(MODEL), b"")
    head = b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n" % len(MODEL)
    await connection.send_response(head, b"", MODEL, is_last=False, is_protected=True)


def discard_streams(listener: socket.socket) -> None:
    buffer = bytearray(2**20)
    while True:
        with listener.accept()[0] as connection:
            while connection.recv_into(buffer):
                pass


async def run_servers(config: NodeConfig) -> None:
    listener = socket.create_server((config.bind_host, config.member.peer_port))
    threading.Thread(target=discard_streams, args=(listener,), daemon=True).start()
    async with asyncio.TaskGroup() as tasks:
        thread = IoThread(16, lambda connection, head: tasks.create_task(handle_exchange(connection)))
        await thread.run(
            create_listener(config.bind_host, config.member.http_port), HttpsContext(config.tls), 30
        )


def print_latency(name: str, durations_s: list[float]) -> None:
    p50_ms, p99_ms = 1000 * np.percentile(durations_s, [50, 99])
    print(f"{name}: p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f} ms")


async def measure_exchanges(config: NodeConfig) -> None:
    context = ssl.create_default_context(cafile=config.tls.ca_file)
    durations_s = []
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=context, force_close=True)
    ) as session:
        for _ in range(SAMPLE_COUNT):
            start_s = time.monotonic()
            async with session.put(config.get_endpoint(config.node_index), data=MODEL) as response:
                assert len(await response.read()) == len(MODEL)
            durations_s.append(time.monotonic() - start_s)
    print_latency("800 KB each way on a new TLS connection, one at a time", durations_s)


def measure_link(config: NodeConfig) -> None:
    with socket.create_connection((config.member.host, config.member.peer_port)) as connection:
        start_s, start_cpu = time.monotonic(), psutil.cpu_times()
        for _ in range(BLOCK_COUNT):
            connection.sendall(BLOCK)
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
    size_mb, stop_cpu = BLOCK_COUNT * len(BLOCK) / 1e6, psutil.cpu_times()
    busy_s = (sum(stop_cpu) - stop_cpu.idle) - (sum(start_cpu) - start_cpu.idle)
    print(
        f"one TCP stream: {size_mb / (time.monotonic() - start_s):.0f} MB/s, "
        f"{1000 * busy_s / size_mb:.2f} ms of the sending machine's CPU per MB"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["serve", "measure"])
    parser.add_argument("config_path", type=Path)
    arguments = parser.parse_args()
    node_config = load_config(arguments.config_path)
    if arguments.role == "serve":
        asyncio.run(run_servers(node_config))
    else:
        asyncio.run(measure_exchanges(node_config))
        measure_link(node_config)
