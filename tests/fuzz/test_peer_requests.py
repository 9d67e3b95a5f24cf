"""A peer's malformed request gets an error or an answer, and the node keeps serving correct models."""

import asyncio
import contextlib
import random
import ssl
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from fedkin.client.admin.audit import audit_model, audit_uploads
from fedkin.cluster.network.channel import get_extents
from fedkin.cluster.network.frames import FrameKind, encode_frame
from fedkin.cluster.network.peers import PeerError, Peers, PeerStatus
from fedkin.ledger.placement.grid import get_grid
from fedkin.ledger.records import create_attempt_id
from fedkin.ledger.replica import open_replica
from fedkin.migrations.server.chain_layout import ReadParts
from fedkin.server.holder.codec import FragmentCodec
from fedkin.server.holder.frames import ITEM_DTYPE, UPLOAD_DTYPE
from fedkin.server.holder.reader import ReadFragments
from fedkin.server.state.federations import FederationRuntime
from fedkin.testing import LocalCluster
from tests.cluster.test_transport import Echo, start_peers, wait_until
from tests.fuzz.test_parsers import mutate_input
from tests.http.raw_client import RawClient

SIZE = 600
BATCH_COUNT = 20
CONNECTION_COUNT = 100
HEARTBEAT_COUNT = 8
INTEGERS = [-(2**63), -4, -2, -1, 0, 1, 2, 3, 31, 32, 33, 254, 255, 256, 2**31, 2**63 - 1]


def mutate_value(generator, value):
    """Change one field somewhere in `value`, and keep its type, so that the request reaches its handler."""
    match value:
        case msgspec.Struct():
            name = generator.choice(value.__struct_fields__)
            return msgspec.structs.replace(value, **{name: mutate_value(generator, getattr(value, name))})
        case [first, *others]:
            return generator.choice([[], others, value * 2, *[[mutate_value(generator, first), *others]] * 3])
        case bytes():
            return generator.choice([b"", value[1:], value + b"\0", generator.randbytes(len(value))])
        case bool():
            return not value
        case int():
            return generator.choice(INTEGERS)
        case float():
            return generator.choice([-1.0, 0.0, float("nan"), float("inf")])
        case str():
            return generator.choice(["", "other", value * 100])
    return value


def create_frames(generator, uploads, federation_id):
    """Return the channel name and the parts of a valid store frame and of a valid blend frame."""
    stored = np.array([(create_attempt_id(2**40), 0, index) for index in range(2)], UPLOAD_DTYPE)
    slice_size = FragmentCodec(get_grid(3), 4 * SIZE).slice_size
    inputs = np.concatenate([uploads, stored[: generator.choice([0, 0, 0, 0, 1])]])
    items = np.array(
        [(key, federation_id, index, *[slice_size] * 2) for key, _, index in stored.tolist()], ITEM_DTYPE
    )
    store = [np.array([2]), items, np.ones(2 * slice_size, np.uint8)]
    columns = np.array([federation_id, federation_id, 0, 0, slice_size, slice_size, 1, len(inputs) - 1])
    prefix = np.array([0, 0, generator.randrange(2), 2, len(inputs)])
    blend = [prefix, columns, inputs, np.full(len(inputs), 0.25)]
    return [("store", store), ("blend", blend)]


def mutate_frame(generator, parts):
    """Change one word of one part, and the length at times."""
    parts = [part.copy() for part in parts]
    for _ in range(generator.choice([0, 1, 1, 2])):
        words = generator.choice([parts[0], *parts]).view(np.int64)
        index = generator.randrange(len(words))
        words[index] = generator.choice([*INTEGERS, int(words[index]) ^ 1, int(words[index]) ^ 64])
    data = b"".join(map(np.ndarray.tobytes, parts))
    return generator.choice([data, data, data * 2, data[: generator.randrange(1, len(data))]])


def send_frame(peers, name, data):
    """Return whether a reply has started before the node closed the channel, or before a timeout."""
    channel, reply = peers.open_channel(0, name), np.empty(1, np.uint8)
    (timer := threading.Timer(0.5, channel.close)).start()
    with contextlib.closing(channel), contextlib.suppress(ConnectionError):
        channel.transfer(get_extents(data), get_extents(reply))
        timer.cancel()
        return True
    return False


async def send_requests(config, uploads, federation_id, seed):
    """Act as the stopped node `config`, and count the requests that node 0 has answered, by name."""
    generator, peers, answered_counts = random.Random(seed), Peers(config), Counter()
    await peers.start()
    async with asyncio.timeout(120):
        while not peers.is_alive(0):
            await asyncio.sleep(0.01)

    async def send_request(request):
        for _ in range(generator.choice([0, 1, 1, 2])):
            request = mutate_value(generator, request)
        attachments = list(map(generator.randbytes, generator.choice([[], [], [0, 1, 5000]])))
        with contextlib.suppress(PeerError):
            await peers.call(0, request, msgspec.Raw, attachments, timeout_s=5)
            answered_counts[type(request).__name__] += 1

    async def send_mutated_frame(name, parts):
        data = mutate_frame(generator, parts)
        if await asyncio.get_running_loop().run_in_executor(executor, send_frame, peers, name, data):
            answered_counts[name] += 1

    keys = uploads["key"].tobytes() + bytes(16)
    with ThreadPoolExecutor(20) as executor:
        for _ in range(BATCH_COUNT):
            frames = [each for _ in range(10) for each in create_frames(generator, uploads, federation_id)]
            await asyncio.gather(
                *map(send_request, [ReadFragments(keys, [768] * (len(uploads) + 1)), ReadParts(keys)] * 10),
                *(send_mutated_frame(*each) for each in frames),
            )
    await peers.close()
    return answered_counts


def load_inputs(config):
    """Return the latest uploads and the federation id, from the files of a stopped node."""
    replica = open_replica(config.data_path / "ledger.sqlite", config.node_count)
    with contextlib.closing(replica.database):
        runtime = FederationRuntime(replica.state.federations["f"], replica.state.cluster.grid)
    return runtime.copy_latest_uploads(), runtime.federation_id


@pytest.mark.parametrize("tls", [False, True])
def test_mutated_peer_requests_neither_stop_a_node_nor_change_a_model(tls):
    generator = np.random.default_rng(tls)
    with LocalCluster(3, tls=tls) as cluster:
        cluster.create_federation("f", {"w": np.zeros(SIZE, np.float32)})
        clients = [cluster.create_client("f", f"c{index}") for index in range(4)]

        def sync_and_audit():
            for client in clients:
                client.sync({"w": generator.normal(1, 0.1, SIZE).astype(np.float32)})
                assert audit_model(cluster.admin, "f", client.credentials.client_id).problems == []

        sync_and_audit()
        # Verifying the uploads writes a checkpoint.
        admin = RawClient(cluster, cluster.admin_token, node_index=2)
        assert admin.send("GET", "/v1/cluster/uploads").status == 200
        cluster.stop_node(2)
        uploads, federation_id = load_inputs(cluster.configs[2])
        assert len(uploads) == len(clients)
        answered_counts = asyncio.run(send_requests(cluster.configs[2], uploads, federation_id, int(tls)))
        for name in ("store", "blend", "ReadFragments", "ReadParts"):
            assert 0 < answered_counts[name] < 10 * BATCH_COUNT, answered_counts
        assert cluster.is_node_running(0), cluster.get_log_path(0).read_text()[-3000:]
        sync_and_audit()
        assert audit_uploads(cluster.admin).unreadable_count == 0


@pytest.mark.parametrize("tls", [False, True])
async def test_mutated_frames_end_only_their_own_connection(tls, seed=0):
    generator = random.Random(seed)
    with contextlib.closing(LocalCluster(3, tls=tls)) as cluster:
        member, files, context = cluster.configs[0].member, cluster.configs[1].tls, None
        if files:
            context = ssl.create_default_context(cafile=files.ca_file)
            context.load_cert_chain(files.certificate_file, files.key_file)
        async with start_peers(cluster.configs[:2]) as (first, second):
            await wait_until(lambda: second.is_alive(0) and first.is_alive(1))
            thread_count, proof = threading.active_count(), second._endpoint._compute_proof(0)
            (empty_frame,) = encode_frame(FrameKind.REPLY, 0, b"")
            handshakes = [
                encode_frame(FrameKind.REQUEST, 0, proof + name)[0] for name in (b"requests", b"replies")
            ]
            message, reply_count = msgspec.msgpack.encode(("Echo", Echo(1))), 0
            for number in range(CONNECTION_COUNT):
                attachments = [bytes(generator.choice([0, 5, 20_000])) for _ in range(generator.randrange(3))]
                header, *_ = encode_frame(FrameKind.REQUEST, 1, message, attachments)
                parts = [handshakes[0], header, *attachments, header, *attachments]
                index = generator.choice([0, 1, 1, 1, len(attachments) + 2])
                parts[index] = mutate_input(generator, parts[index])
                (request_reader, request_writer), (reply_reader, reply_writer) = [
                    await asyncio.open_connection(member.host, member.peer_port, ssl=context)
                    for _ in range(2)
                ]
                request_writer.write(b"".join(parts))
                with contextlib.suppress(OSError, EOFError):
                    async with asyncio.timeout(0.05):
                        id_frame = (await request_reader.readexactly(2 * len(empty_frame)))[
                            len(empty_frame) :
                        ]
                        reply_writer.write(handshakes[1] + id_frame)
                        await reply_reader.readexactly(len(empty_frame) + 1)
                        reply_count += 1
                request_writer.transport.abort()
                reply_writer.transport.abort()
                assert (await second.call(0, Echo(number), int, timeout_s=30))[0] == number
            assert 0 < reply_count < CONNECTION_COUNT
            await wait_until(lambda: threading.active_count() <= thread_count)
            assert first.is_alive(1)


async def test_mutated_heartbeats_end_only_their_own_link(seed=0):
    generator, replaced_count = random.Random(seed), 0
    with contextlib.closing(LocalCluster(3)) as cluster:
        async with start_peers(cluster.configs[:2]) as (first, second):
            for position in range(1, HEARTBEAT_COUNT + 1):
                await wait_until(lambda: second.is_alive(0))
                link, message = (
                    second._links[0],
                    mutate_input(generator, msgspec.msgpack.encode(PeerStatus())),
                )
                for channel in list(first._subscribers):
                    with contextlib.suppress(ConnectionError):
                        channel.send_now(len(message).to_bytes(4) + message)
                first.local_status = PeerStatus(applied_position=position)
                await wait_until(lambda: second.get_status(0) == first.local_status)
                replaced_count += second._links[0] is not link
            assert replaced_count
