"""Compares Granian with minimal servers on Python's `ssl`. journal/http-server.md has the results.

Each exchange has a new TLS connection and `Expect: 100-continue`. Needs aiofastnet.

    python experiments/http_servers/minimal_servers.py
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import queue
import socket
import ssl
import tempfile
import threading
import time
from pathlib import Path

import aiofastnet
import psutil
import uvloop
from granian.server.embed.asyncio import Server

from fedkin.cluster.network.tls import create_authority, issue_certificate

HOST = "127.0.0.1"
CONTINUE = b"HTTP/1.1 100 Continue\r\n\r\n"
CLIENT_COUNT = 4


class Servers:
    def __init__(self, port, size_bytes, directory):
        self.port, self.size_bytes, self.payload = port, size_bytes, bytes(size_bytes)
        self.head = b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n" % size_bytes
        self.files = Path(directory, "node.pem"), Path(directory, "key.pem")
        self.context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.context.load_cert_chain(*self.files)
        self.context.num_tickets = 0

    def create_listener(self):
        listener = socket.create_server((HOST, self.port))
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return listener

    async def serve_granian(self):
        async def handle_request(scope, protocol):
            await protocol.read()
            protocol.write_bytes(200, [], bytes(memoryview(self.payload)))

        options = {"interface": "rsgi", "http": "1", "websockets": False, "log_enabled": False}
        options |= {"ssl_cert": self.files[0], "ssl_key": self.files[1]}
        await asyncio.gather(*(Server(handle_request, HOST, self.port, **options).serve() for _ in range(2)))

    async def serve_ssl_object(self):
        server, buffer = self, memoryview(bytearray(2**18))

        class Protocol(asyncio.BufferedProtocol):
            def connection_made(self, transport):
                self.transport, self.incoming, self.outgoing = transport, ssl.MemoryBIO(), ssl.MemoryBIO()
                self.tls, self.unfilled = server.context.wrap_bio(self.incoming, self.outgoing, True), None

            def get_buffer(self, size_hint):
                return buffer

            def buffer_updated(self, size_bytes):
                self.incoming.write(buffer[:size_bytes])
                with contextlib.suppress(ssl.SSLWantReadError):
                    if self.unfilled is None:
                        self.tls.read()
                        self.tls.write(CONTINUE)
                        self.unfilled = memoryview(bytearray(server.size_bytes))
                    while self.unfilled:
                        self.unfilled = self.unfilled[self.tls.read(len(self.unfilled), self.unfilled) :]
                    self.tls.write(server.head)
                    self.tls.write(server.payload)
                self.transport.write(self.outgoing.read())

        loop = asyncio.get_running_loop()
        await (await loop.create_server(Protocol, sock=self.create_listener())).serve_forever()

    async def serve_aiofastnet(self):
        server = self

        class Protocol(asyncio.BufferedProtocol):
            def connection_made(self, transport):
                self.transport, self.has_head = transport, False
                self.body = self.unfilled = memoryview(bytearray(server.size_bytes))

            def get_buffer(self, size_hint):
                return self.unfilled or self.body

            def buffer_updated(self, size_bytes):
                if not self.has_head:
                    self.has_head = True
                    self.transport.write(CONTINUE)
                    return
                self.unfilled = self.unfilled[size_bytes:]
                if not self.unfilled:
                    self.transport.writelines([server.head, server.payload])

        loop, listener = asyncio.get_running_loop(), self.create_listener()
        await (
            await aiofastnet.create_server(loop, Protocol, sock=listener, ssl=self.context)
        ).serve_forever()

    async def serve_threads(self):
        loop, listener = asyncio.get_running_loop(), self.create_listener()

        def wait_for_loop():
            replies = queue.SimpleQueue()
            loop.call_soon_threadsafe(replies.put, None)
            replies.get()

        def serve_connections():
            while True:
                with self.context.wrap_socket(listener.accept()[0], server_side=True) as connection:
                    connection.recv(4096)
                    wait_for_loop()
                    connection.sendall(CONTINUE)
                    receive_exactly(connection, self.size_bytes)
                    wait_for_loop()
                    connection.sendall(self.head)
                    connection.sendall(self.payload)

        for _ in range(16):
            threading.Thread(target=serve_connections, daemon=True).start()
        await asyncio.Future()


def receive_exactly(connection, size_bytes):
    unfilled = memoryview(bytearray(size_bytes))
    while unfilled:
        unfilled = unfilled[connection.recv_into(unfilled) :]


def count_exchanges(port, size_bytes, authority, duration_s):
    context = ssl.create_default_context(cadata=authority)
    context.set_ecdh_curve("X25519")
    head = b"PUT / HTTP/1.1\r\nhost: a\r\nexpect: 100-continue\r\ncontent-length: %d\r\n\r\n" % size_bytes
    body, end_time, exchange_count = bytes(size_bytes), time.monotonic() + duration_s, 0
    while time.monotonic() < end_time:
        with context.wrap_socket(socket.create_connection((HOST, port)), server_hostname=HOST) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sendall(head)
            connection.recv(4096)
            connection.sendall(body)
            receive_exactly(connection, size_bytes - len(connection.recv(4096).partition(b"\r\n\r\n")[2]))
        exchange_count += 1
    return exchange_count


def run_server(name, *arguments):
    uvloop.run(getattr(Servers(*arguments), f"serve_{name}")())


def measure_server(pool, name, size_bytes, directory, authority):
    with socket.create_server((HOST, 0)) as listener:
        port = listener.getsockname()[1]
    server = multiprocessing.Process(target=run_server, args=(name, port, size_bytes, directory))
    server.start()
    try:
        process = psutil.Process(server.pid)
        while not process.net_connections():
            time.sleep(0.1)
        counts = pool.starmap(count_exchanges, [(port, size_bytes, authority, 1.5)] * CLIENT_COUNT)
        cpu_ms = [
            1000 * (thread.user_time + thread.system_time) / sum(counts) for thread in process.threads()
        ]
        print(f"{name}, {size_bytes} bytes: {sum(cpu_ms):.2f} ms, {cpu_ms[0]:.2f} on the loop")
    finally:
        server.kill()


def main():
    authority = create_authority("experiment")
    node = issue_certificate(authority, 0, [HOST])
    with tempfile.TemporaryDirectory() as directory, multiprocessing.Pool(CLIENT_COUNT) as pool:
        Path(directory, "node.pem").write_text(node.certificate)
        Path(directory, "key.pem").write_text(node.key)
        for size_bytes in (4000, 210_000, 800_000):
            for name in ("granian", "ssl_object", "aiofastnet", "threads"):
                measure_server(pool, name, size_bytes, directory, authority.certificate)


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    main()
