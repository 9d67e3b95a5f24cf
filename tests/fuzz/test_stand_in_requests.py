"""A malformed request to a stand-in gets an error or an answer, and changes no model."""

import asyncio
import contextlib
import random
from collections import Counter

import msgspec
import numpy as np

from fedkin.client.admin.audit import audit_model
from fedkin.cluster.network.peers import PeerError, Peers
from fedkin.ledger.placement.grid import get_grid
from fedkin.server.holder.codec import FragmentCodec
from fedkin.server.stand_ins.blender import BlendParts, PartBlend
from fedkin.server.stand_ins.decoder import DecodeParts
from fedkin.server.stand_ins.parts import create_whole_slice
from fedkin.testing import LocalCluster
from tests.fuzz.test_peer_requests import SIZE, load_inputs, mutate_value
from tests.http.raw_client import RawClient

REQUEST_COUNT = 300


def mutate_fields(generator, value):
    """Change one leaf of nested lists, which no constructor checks."""
    if isinstance(value, list | tuple) and value and generator.random() < 0.9:
        index = generator.randrange(len(value))
        return [*value[:index], mutate_fields(generator, value[index]), *value[index + 1 :]]
    return mutate_value(generator, value)


async def send_requests(config, uploads, federation_id):
    """Act as the stopped node `config`, and count the requests that node 0 has answered, by name."""
    generator, peers, answered_counts = random.Random(0), Peers(config), Counter()
    part = create_whole_slice(0, 1, FragmentCodec(get_grid(7), 4 * SIZE).symbol_size)
    ids, own_id = uploads["key"].tolist(), bytes(range(16))
    weights = np.full(len(ids) + 1, 0.2).tobytes()
    blend = PartBlend(federation_id, part, [1, len(ids)], b"".join([own_id, *ids]), weights, own_id)

    async def send_request(request, attachments):
        (fields,) = msgspec.msgpack.decode(msgspec.msgpack.encode(request))
        for _ in range(generator.choice([0, 1, 1, 2])):
            fields = mutate_fields(generator, fields)
        with contextlib.suppress(PeerError):
            await peers.call(0, type(request)(fields), msgspec.Raw, attachments, timeout_s=60)
            answered_counts[type(request).__name__] += 1

    await peers.start()
    async with asyncio.timeout(120):
        while not peers.is_alive(0):
            await asyncio.sleep(0.01)
    requests = [(BlendParts([blend]), [bytes(part.size)]), (DecodeParts([(part, each) for each in ids]), [])]
    await asyncio.gather(*(send_request(*each) for each in requests * REQUEST_COUNT))
    await peers.close()
    return answered_counts


def test_mutated_requests_neither_stop_a_stand_in_nor_change_a_model():
    generator = np.random.default_rng(0)
    with LocalCluster(7) as cluster:
        cluster.create_federation("f", {"w": np.zeros(SIZE, np.float32)})
        clients = [cluster.create_client("f", f"c{index}", timeout_s=60) for index in range(4)]

        def sync_and_audit():
            for client in clients:
                client.sync({"w": generator.normal(1, 0.1, SIZE).astype(np.float32)})
                assert audit_model(cluster.admin, "f", client.credentials.client_id).problems == []

        sync_and_audit()
        # Verifying the uploads writes a checkpoint.
        admin = RawClient(cluster, cluster.admin_token, node_index=1)
        assert admin.send("GET", "/v1/cluster/uploads").status == 200
        cluster.stop_node(1)
        answered_counts = asyncio.run(send_requests(cluster.configs[1], *load_inputs(cluster.configs[1])))
        assert all(0 < answered_counts[name] < REQUEST_COUNT for name in ("BlendParts", "DecodeParts"))
        for index in (3, 5):
            cluster.kill_node(index)
        sync_and_audit()
        for index in (0, 2, 4, 6):
            assert "peer_handler_failed" not in cluster.get_log_path(index).read_text()
