"""Mutated requests for decoded parts, their blends and built fragments reach a node's handlers."""

import asyncio
import contextlib
import random
from collections import Counter

import msgspec
import numpy as np

from fedkin.cluster.network.peers import PeerError, Peers
from fedkin.ledger.placement.grid import get_grid
from fedkin.ledger.replica import open_replica
from fedkin.server.holder.builder import BuildFragments
from fedkin.server.holder.codec import FragmentCodec
from fedkin.server.stand_ins.blender import BlendParts, PartBlend
from fedkin.server.stand_ins.decoder import DecodeParts
from fedkin.server.stand_ins.parts import Part
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.fuzz.test_peer_requests import mutate_value
from tests.http.raw_client import RawClient
from tests.server.test_grid import Fleet

REQUEST_COUNT = 300


def mutate_fields(generator, value):
    """Unlike a struct, a list does not validate its fields before it is sent."""
    if isinstance(value, list) and value and generator.random() < 0.9:
        index = generator.randrange(len(value))
        return [*value[:index], mutate_fields(generator, value[index]), *value[index + 1 :]]
    return mutate_value(generator, value)


def mutate_request(generator, request):
    fields = msgspec.msgpack.decode(msgspec.msgpack.encode(request))
    for _ in range(generator.choice([0, 1, 1, 2])):
        fields = mutate_fields(generator, fields)
    names = [f"field_{index}" for index in range(len(fields))]
    return msgspec.defstruct(type(request).__name__, names, array_like=True)(*fields)


def create_requests(config, fleet):
    """Return valid requests with their attachments, from the files of a stopped node."""
    replica = open_replica(config.data_path / "ledger.sqlite", config.node_count)
    with contextlib.closing(replica.database):
        federation = replica.state.federations[fleet.name]
        uploads = [client.upload for client in federation.clients_by_index]
    ids, part = (
        [each.attempt_id for each in uploads],
        Part(0, 1, FragmentCodec(get_grid(7), 4 * fleet.size).symbol_size, 64, 256),
    )
    weights = np.full(len(ids) + 1, 0.25).tobytes()
    blend = PartBlend(
        federation.federation_id, part, [1, len(ids)], b"".join([bytes(16), *ids]), weights, bytes(16)
    )
    return [
        (DecodeParts([(each, part) for each in ids]), []),
        (BlendParts([blend]), [bytes(part.size)]),
        (BuildFragments(0, 6, 1, uploads[:2]), []),
    ]


async def send_requests(config, requests):
    generator, peers, answered_counts = random.Random(0), Peers(config), Counter()
    await peers.start()
    async with asyncio.timeout(120):
        while not peers.is_alive(0):
            await asyncio.sleep(0.01)
    for request, attachments in requests * REQUEST_COUNT:
        with contextlib.suppress(PeerError):
            await peers.call(0, mutate_request(generator, request), msgspec.Raw, attachments, timeout_s=60)
            answered_counts[type(request)] += 1
    await peers.close()
    return answered_counts


def test_mutated_requests_neither_crash_a_handler_nor_change_a_model():
    with LocalCluster(7) as cluster:
        fleet = Fleet(cluster)
        fleet.sync_all()
        expected = fleet.read_models(0)
        # Verifying the uploads writes a checkpoint.
        admin = RawClient(cluster, cluster.admin_token, node_index=5)
        wait_until(lambda: admin.send("GET", "/v1/cluster/uploads").status == 200, "node 5 has a checkpoint")
        cluster.stop_node(5)
        requests = create_requests(cluster.configs[5], fleet)
        answered_counts = asyncio.run(send_requests(cluster.configs[5], requests))
        assert all(0 < answered_counts[type(request)] < REQUEST_COUNT for request, _ in requests), (
            answered_counts
        )
        assert "peer_handler_failed" not in (log := cluster.get_log_path(0).read_text()), log[-3000:]
        for index in (1, 3):
            cluster.kill_node(index)
        assert fleet.read_models(0) == expected
