"""The bytes that etcd sends to the gRPC client, as a target for `targets.py`."""

import asyncio

from fedkin.ledger.etcd.grpc_protocol import GrpcError, GrpcProtocol
from tests.ledger.test_grpc_protocol import HEADERS, Server

REQUESTS = [b"a" * 70_000, b"b", b""]
"""The first one waits for a larger flow control window."""


class DiscardingTransport:
    def write(self, data):
        pass

    writelines = write

    def abort(self):
        pass


def create_server_bytes():
    """Return what the h2 library sends for a reply, an error, a reset, a ping and the connection's end."""
    server, chunks = Server(), []
    streams = [server.client.start_call(HEADERS, request) for request in REQUESTS]
    receive_data = server.client.data_received
    server.client.data_received = lambda data: (chunks.append(data), receive_data(data))
    server.connection.update_settings({4: 100_000})
    for stream in streams:
        server.start_response(stream)
        server.send_data(stream, b"\0\0\0\0\x03abc" * 2)
    server.connection.ping(bytes(8))
    server.connection.send_headers(1, [("grpc-status", "0")], end_stream=True)
    server.connection.send_headers(
        3, [("grpc-status", "14"), ("grpc-message", "no%20leader")], end_stream=True
    )
    server.connection.reset_stream(5)
    server.exchange_bytes()
    server.connection.close_connection()
    return b"".join(chunks) + server.connection.data_to_send()


async def read_calls(data, chunk_bytes):
    """Return each call's messages, and then its error."""
    client = GrpcProtocol()
    client.connection_made(DiscardingTransport())
    streams, results = [client.start_call(HEADERS, request) for request in REQUESTS], []
    for start in range(0, len(data), chunk_bytes):
        client.data_received(data[start : start + chunk_bytes])
    client.connection_lost(None)
    for stream in streams:
        try:
            while True:
                results.append(await stream.receive_message())
        except GrpcError as error:
            results.append(str(error).partition("<memory at")[0])  # hpack's messages include an address.
    return results


def check_grpc_stream(data):
    """Every call ends with a `GrpcError`, and no result depends on how the bytes are split."""

    async def compare_splits():
        assert await read_calls(data, 7) == await read_calls(data, len(data) + 1)

    asyncio.run(asyncio.wait_for(compare_splits(), 60))
