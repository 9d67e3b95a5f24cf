"""Generated streams of requests: in any pieces, with changed bytes, and with disconnects at any point."""

import asyncio
import io
import random
import re
import socket
import struct
from http.client import parse_headers

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters, read_metrics, read_response
from tests.http.test_framing import run_thread

SIZE = 40
INSERTIONS = [b"\r\n", b"\n", b"\0", b" ", b"0", b"\r\n\r\n", b"Transfer-Encoding: chunked\r\n", b"HEAD "]
INSERTIONS += [
    b"Content-Length: 7\r\n",
    b"Expect: 100-continue\r\n",
    b"Connection: upgrade\r\nUpgrade: a\r\n",
]


@pytest.fixture(scope="module")
def clients(cluster):
    cluster.create_federation("mutated", create_parameters(size=SIZE))
    yield RawClient.enroll(cluster, "mutated", "mutating"), RawClient.enroll(cluster, "mutated", "bystander")
    wait_until(lambda: read_metrics(cluster)["fedkin_admitted_requests"] == 0, "every request is released")


def create_request(client, kind, sequence):
    body, path = create_body(1.0, SIZE), f"/uploads/{sequence}?return=model"
    if kind == "sync":
        return client.create_head("PUT", path, {"Content-Length": len(body)}) + body
    if kind == "chunked":
        chunks = b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body)
        return client.create_head("PUT", path, {"Transfer-Encoding": "chunked"}) + chunks
    return client.create_head("GET", "/model" if kind == "read" else "", {})


def list_statuses(data):
    """Parse all of `data` as final responses. Only an answer to HEAD may lack its body."""
    stream, statuses = io.BytesIO(data.replace(b"HTTP/1.1 100 Continue\r\n\r\n", b"")), []
    while line := stream.readline():
        statuses.append(int(re.fullmatch(rb"HTTP/1\.1 (\d{3}) [\w -]+\r\n", line)[1]))
        size_bytes = int(parse_headers(stream)["content-length"])
        if stream.getbuffer()[stream.tell() :][:8] not in (b"HTTP/1.1", b""):
            assert len(stream.read(size_bytes)) == size_bytes
    return statuses


@settings(max_examples=80, derandomize=True, deadline=None, suppress_health_check=list(HealthCheck))
@given(
    st.lists(st.sampled_from(["sync", "chunked", "read", "status"]), min_size=1, max_size=4), st.integers()
)
def test_mutated_stream_gets_well_formed_answers_and_disturbs_no_other_client(cluster, clients, kinds, seed):
    (client, bystander), generator = clients, random.Random(seed)
    data = bytearray().join(create_request(client, kind, generator.randrange(1, 2**40)) for kind in kinds)
    for _ in range(mutation_count := generator.randrange(4)):
        line_starts = [match.end() for match in re.finditer(b"\n", data)]
        start = generator.choice([generator.randrange(len(data)), generator.choice(line_starts)])
        replacement = generator.choice([b"", generator.randbytes(1), generator.choice(INSERTIONS)])
        data[start : start + generator.randrange(3)] = replacement
    offsets = sorted(generator.randrange(len(data)) for _ in range(generator.randrange(4)))
    with client.connect() as connection, bystander.connect() as other_connection:
        for start, end in zip([0, *offsets], [*offsets, len(data)], strict=True):
            connection.sendall(data[start:end])
            other_connection.sendall(bystander.create_head("GET", "", {}))
            assert read_response(other_connection).json["client_id"] == "bystander"
        socket.socket.shutdown(connection, socket.SHUT_WR)
        answers = b"".join(iter(lambda: connection.recv(2**16), b""))
    statuses = list_statuses(answers)
    assert b"bystander" not in answers and b"internal error" not in answers
    if not mutation_count:  # A chunked request ends its connection.
        assert statuses == [200] * min(len(kinds), [*kinds, "chunked"].index("chunked") + 1)


@pytest.mark.parametrize("seed", range(2))
async def test_reused_index_never_gets_bytes_of_another_connection(seed):
    """Sixteen clients compete for four indexes, and an echo server aborts some of their bodies."""
    generator, answered_keys = random.Random(seed), []

    async def echo_body(connection, head):
        buffer = bytearray(int(head.split()[1]))
        received = connection.receive_into(buffer, len(buffer), b"")
        if generator.random() < 0.1:
            connection.abort_receiving()
        is_complete = await received == len(buffer)
        await connection.send_response(
            head, b"", buffer * is_complete, not is_complete, generator.random() < 0.5
        )

    async def send_requests(address, key):
        reader, writer = await asyncio.open_connection(*address)
        if generator.random() < 0.5:  # Then closing resets the connection.
            linger = struct.pack("ii", 1, 0)
            writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
        try:
            while True:
                body = generator.randbytes(generator.choice([1, 5000, 300_000]))
                data = b"%d %d\r\n\r\n%b" % (key, len(body), body)
                writer.write(data[: (offset := generator.choice([1, 5, len(data) - 1, len(data)]))])
                await asyncio.sleep(generator.random() / 1000)
                if generator.random() < 0.3:
                    return
                writer.write(data[offset:])
                assert await reader.readexactly(len(data)) == data
                answered_keys.append(key)
        except asyncio.IncompleteReadError as error:
            assert data.startswith(error.partial)
        except ConnectionError:
            pass  # It was declined or displaced.
        finally:
            writer.transport.abort()

    async def run_client(address):
        while len(answered_keys) < 100:
            await send_requests(address, generator.randrange(2**32))

    async with run_thread(4) as (_, address, requests), asyncio.timeout(60), asyncio.TaskGroup() as tasks:

        async def serve_requests():
            while True:
                tasks.create_task(echo_body(*await requests.get()))

        server = tasks.create_task(serve_requests())
        await asyncio.gather(*(run_client(address) for _ in range(16)))
        server.cancel()
