"""`GrpcProtocol` against the h2 library as the server, which raises at any violation of HTTP/2."""

import asyncio
import random

import h2.config
import h2.connection
import h2.events
import h2.settings
import pytest

from fedkin.ledger.etcd.grpc_protocol import STREAM_WINDOW_BYTES, GrpcError, GrpcProtocol, encode_headers

HEADERS = encode_headers([(":method", "POST"), (":scheme", "http"), (":path", "/echo"), (":authority", "a")])


class Server:
    """Also the client's transport. Bytes reach the client in chunks of random sizes."""

    def __init__(self, seed=0, window_bytes=65_535):
        self.random, self.requests, self.events = random.Random(seed), {}, []
        self.connection = h2.connection.H2Connection(h2.config.H2Configuration(client_side=False))
        self.connection.initiate_connection()
        self.connection.update_settings({h2.settings.SettingCodes.INITIAL_WINDOW_SIZE: window_bytes})
        self.client, self._unread = GrpcProtocol(), bytearray()
        self.client.connection_made(self)
        self.exchange_bytes()

    def write(self, data):
        self._unread += data

    def writelines(self, lines):
        self._unread += b"".join(lines)

    def abort(self):
        self._unread.clear()

    def exchange_bytes(self):
        while (data := self.connection.data_to_send()) or self._unread:
            while data:
                size = self.random.choice([1, 7, 5000, 100_000])
                self.client.data_received(data[:size])
                data = data[size:]
            unread, self._unread = self._unread, bytearray()
            for event in self.connection.receive_data(bytes(unread)) if unread else ():
                self.events.append(type(event))
                if isinstance(event, h2.events.DataReceived):
                    self.requests.setdefault(event.stream_id, bytearray()).extend(event.data)
                    self.connection.acknowledge_received_data(len(event.data), event.stream_id)

    def start_response(self, stream):
        self.exchange_bytes()
        self.connection.send_headers(
            stream.stream_id, [(":status", "200"), ("content-type", "application/grpc")]
        )

    def send_data(self, stream, data):
        for start in range(0, len(data), 16_384):
            self.connection.send_data(stream.stream_id, data[start : start + 16_384])
        self.exchange_bytes()


@pytest.mark.parametrize("seed", range(8))
async def test_concurrent_messages_of_any_size_pass_any_flow_control_window(seed):
    server = Server(seed, window_bytes=[1000, 65_535, 2**20][seed % 3])
    messages = [server.random.randbytes(size) for size in (0, 1, 16_379, 16_380, 70_000, 300_000)]
    server.random.shuffle(messages)
    streams = [server.client.start_call(HEADERS, message) for message in messages]
    for stream, message in zip(streams, messages, strict=True):
        server.start_response(stream)
        server.send_data(stream, bytes(server.requests[stream.stream_id]) * 2)
        assert [await stream.receive_message(), await stream.receive_message()] == [message, message]
    assert server.events.count(h2.events.StreamEnded) == len(messages)


async def test_server_can_send_only_one_window_more_than_the_reader_has_taken():
    server = Server()
    stream, message = server.client.start_call(HEADERS, b""), bytes(2**20 - 5)
    server.start_response(stream)
    for _ in range(3):
        message_count = STREAM_WINDOW_BYTES // 2**20
        server.send_data(stream, (len(message).to_bytes(5) + message) * message_count)
        assert server.connection.local_flow_control_window(stream.stream_id) == 0
        for _ in range(message_count):
            assert await stream.receive_message() == message
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(stream.receive_message(), 0.01)
        server.exchange_bytes()


async def test_each_end_of_a_call_is_reported_with_its_cause():
    server = Server()
    *failed, reset, cancelled, unanswered = (server.client.start_call(HEADERS, b"") for _ in range(5))
    # With header compression, the second block would only refer to the first.
    for stream in failed:
        server.start_response(stream)
        trailers = [("grpc-status", "14"), ("grpc-message", "etcdserver: no%20leader")]
        server.connection.send_headers(stream.stream_id, trailers, end_stream=True)
    server.connection.reset_stream(reset.stream_id, 7)
    cancelled.cancel()
    server.connection.ping(bytes(8))
    server.exchange_bytes()
    assert {h2.events.StreamReset, h2.events.PingAckReceived} <= set(server.events)
    server.connection.close_connection()
    server.exchange_bytes()
    causes = ["^etcdserver: no leader$"] * 2 + ["code 7", "cancelled", "closing the connection"]
    for stream, cause in zip([*failed, reset, cancelled, unanswered], causes, strict=True):
        with pytest.raises(GrpcError, match=cause):
            await stream.receive_message()
    assert not server.client.is_usable and not server.client.streams
