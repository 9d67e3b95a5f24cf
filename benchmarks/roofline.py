"""Measures the limits of a cluster's machines without fedkin: links, handshakes, disks, memory and hashing.

Start it on all machines at once, each with its own node.toml from `fedkin cluster init`, while the nodes are
stopped. Each machine prints its own figures. journal/roofline.md derives the limits of a sync from them.

    python benchmarks/roofline.py node-0/node.toml [DIRECTORY...]
"""

import argparse
import contextlib
import mmap
import os
import socket
import ssl
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import blake3
import numpy as np
import psutil

from fedkin.cluster.config import NodeConfig, load_config

LINK_DURATION_S = 6.0
LOCAL_DURATION_S = 2.0
CONNECT_TIMEOUT_S = 60.0
MODEL = os.urandom(800_000)


def get_machine_cpu_s() -> float:
    times = psutil.cpu_times()
    return sum(times) - times.idle - times.iowait


def count_calls(function: Callable[[], object], duration_s: float) -> float:
    """Return the calls per second."""
    start_s, call_count = time.monotonic(), 0
    while (elapsed_s := time.monotonic() - start_s) < duration_s:
        function()
        call_count += 1
    return call_count / elapsed_s


def connect_to(address: tuple[str, int]) -> socket.socket:
    deadline_s = time.monotonic() + CONNECT_TIMEOUT_S
    while time.monotonic() < deadline_s:
        with contextlib.suppress(OSError):
            return socket.create_connection(address)
        time.sleep(0.05)
    raise TimeoutError(f"cannot connect to {address} within {CONNECT_TIMEOUT_S} s")


def create_contexts(config: NodeConfig) -> tuple[ssl.SSLContext, ssl.SSLContext]:
    """Return the server's and the client's context."""
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(config.tls.certificate_file, config.tls.key_file)
    return server_context, ssl.create_default_context(cafile=config.tls.ca_file)


def measure_links(config: NodeConfig, port_index: int, has_tls: bool, stream_count: int) -> None:
    """Every machine sends to every other one at once, on `stream_count` connections with a thread each."""
    server_context, client_context = create_contexts(config)

    def open_stream(member) -> socket.socket:
        stream = connect_to((member.host, member.ports[port_index]))
        return client_context.wrap_socket(stream, server_hostname=member.host) if has_tls else stream

    def accept_stream(listener: socket.socket) -> socket.socket:
        stream = listener.accept()[0]
        return server_context.wrap_socket(stream, server_side=True) if has_tls else stream

    def send_models(stream: socket.socket) -> float:
        rate = count_calls(lambda: stream.sendall(MODEL), LINK_DURATION_S) * len(MODEL) / 1e6
        stream.shutdown(socket.SHUT_WR)  # Closing with unread session tickets would reset the connection.
        return rate

    def receive_models(stream: socket.socket) -> None:
        buffer = bytearray(2**20)
        with stream:
            while stream.recv_into(buffer):
                pass

    peers = [member for member in config.members if member != config.member for _ in range(stream_count)]
    with (
        socket.create_server((config.bind_host, config.member.ports[port_index])) as listener,
        ThreadPoolExecutor(2 * len(peers)) as pool,
    ):
        accepted = pool.map(accept_stream, [listener] * len(peers))
        outbound, inbound = list(pool.map(open_stream, peers)), list(accepted)
        start_cpu_s, start_process_s = get_machine_cpu_s(), time.process_time()
        receivers = pool.map(receive_models, inbound)
        rates = np.reshape(list(pool.map(send_models, outbound)), (-1, stream_count)).sum(axis=1)
        list(receivers)
    ms_per_mb = 1000 / (rates.sum() * LINK_DURATION_S)
    print(
        f"all to all, {'TLS' if has_tls else 'TCP'}, {stream_count} streams per peer: {rates.sum():.0f} MB/s "
        f"sent, slowest peer {rates.min():.0f}; CPU per MB sent (and as much received): process "
        f"{(time.process_time() - start_process_s) * ms_per_mb:.2f} ms, "
        f"machine {(get_machine_cpu_s() - start_cpu_s) * ms_per_mb:.2f} ms"
    )


def measure_handshakes(config: NodeConfig) -> None:
    """Time the server's side of TLS handshakes in memory, without a client certificate."""
    server_context, client_context = create_contexts(config)
    durations_s, handshake_count = [0.0, 0.0], 500
    for _ in range(handshake_count):
        to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
        sides = [
            client_context.wrap_bio(to_client, to_server, server_hostname=config.member.host),
            server_context.wrap_bio(to_server, to_client, server_side=True),
        ]
        for index in (0, 1, 0, 1):
            start_s = time.process_time()
            with contextlib.suppress(ssl.SSLWantReadError):
                sides[index].do_handshake()
            durations_s[index] += time.process_time() - start_s
    client_ms, server_ms = (1000 * duration_s / handshake_count for duration_s in durations_s)
    print(
        f"{sides[1].version()} handshake with OpenSSL: server {server_ms:.2f} ms, client {client_ms:.2f} ms"
    )


def measure_disk(directory: str, size_bytes: int) -> None:
    """Append with direct I/O to a preallocated file, and sync after each write."""
    with tempfile.NamedTemporaryFile(dir=directory) as file, mmap.mmap(-1, size_bytes) as buffer:
        os.posix_fallocate(file.fileno(), 0, 2**31)
        buffer.write(os.urandom(size_bytes))
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT)
        rate = count_calls(lambda: (os.write(descriptor, buffer), os.fdatasync(descriptor)), LOCAL_DURATION_S)
        os.close(descriptor)
    print(
        f"synced writes of {size_bytes // 1024} KiB in {directory}: "
        f"{1000 / rate:.2f} ms, {rate * size_bytes / 1e6:.0f} MB/s"
    )


def measure_memory(thread_count: int) -> None:
    arrays = [np.ones(2**26, np.uint64) for _ in range(thread_count)]
    with ThreadPoolExecutor(thread_count) as pool:
        rate = sum(pool.map(lambda array: count_calls(array.max, LOCAL_DURATION_S), arrays))
    print(f"memory reads on {thread_count} threads: {rate * arrays[0].nbytes / 1e9:.1f} GB/s")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config_path", type=Path)
    parser.add_argument("directories", nargs="*", help="One on each disk to measure.")
    arguments = parser.parse_args()
    node_config = load_config(arguments.config_path)
    for index, (is_encrypted, count) in enumerate([(False, 1), (True, 1), (True, 4)]):
        measure_links(node_config, index, is_encrypted, count)
    measure_handshakes(node_config)
    for path in arguments.directories:
        for size_kib in (4, 512, 8192):
            measure_disk(path, 1024 * size_kib)
    for count in (1, len(os.sched_getaffinity(0))):
        measure_memory(count)
    hash_rate = count_calls(lambda: blake3.blake3(MODEL).digest(), LOCAL_DURATION_S)
    print(f"BLAKE3 of 800 KB: {1000 / hash_rate:.2f} ms")
