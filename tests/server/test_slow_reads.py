"""Repairs end, and memory stays bounded, on disks that serve few reads per second."""

from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from fedkin.cluster.network.peers import PeerStatus
from fedkin.ledger.placement.configuration import Configuration
from fedkin.ledger.state import Upload
from fedkin.protocol.schema import compute_digest
from fedkin.server.holder.builder import FragmentBuilder
from fedkin.server.holder.codec import FragmentCodec
from fedkin.server.holder.reader import UploadReader
from fedkin.server.holder.symbols import create_packed_fragments
from fedkin.server.stand_ins import stand_ins
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.server.test_slow_blends import create_patched_command

# While the file `slow` exists beside the nodes' directories, a node's threads share its reads per second.
SLOW_READS = """
import pathlib, sys, threading, time
from fedkin.storage import fragments

marker_path, lock, next_times = pathlib.Path(sys.argv[-1]).parents[1] / "slow", threading.Lock(), [0.0]

def read_records(segments, *arguments, original=fragments.read_records):
    for _ in segments if marker_path.exists() else ():
        with lock:
            next_times[0] = end_time = max(next_times[0], time.monotonic()) + 1 / {reads_per_s}
        time.sleep(max(0, end_time - time.monotonic()))
    return original(segments, *arguments)

fragments.read_records = read_records
"""


@pytest.mark.parametrize(("reads_per_s", "upload_count"), [(100, 2048), (30, 768)])
def test_wiped_node_is_repaired_from_slow_disks(reads_per_s, upload_count):
    command = create_patched_command(SLOW_READS.format(reads_per_s=reads_per_s))
    with LocalCluster(3, node_command=command, archive=None) as cluster, ThreadPoolExecutor(16) as executor:
        cluster.create_federation("f", create_parameters(size=16))
        client_ids = [f"store-{index}" for index in range(upload_count)]
        cluster.create_credentials("f", client_ids)

        def send_upload(client_id):
            client = RawClient.enroll(cluster, "f", client_id)
            wait_until(
                lambda: client.send("PUT", "/uploads/1", create_body(1, 16)).status == 200, "it is saved"
            )

        list(executor.map(send_upload, client_ids))
        cluster.wipe_node(1)
        (cluster.directory / "slow").touch()
        cluster.start_node(1, wait=False)
        wait_until(lambda: cluster.is_node_ready(1), "node 1 is repaired", 480)
        (cluster.directory / "slow").unlink()
        assert all(1 in each.holders for each in cluster.admin.verify_uploads(limit=1000))


def test_uploads_that_wait_for_stand_ins_have_a_memory_limit(monkeypatch):
    configuration, payload, blends = Configuration((0, 1, 0, 1, 0, 1, 0)), np.zeros(2**20, np.uint8), []
    context = Mock(config=SimpleNamespace(max_admitted_bytes=64 * len(payload)))
    context.state.cluster.configuration, context.peers.is_alive = configuration, lambda node: node % 2 == 0
    monkeypatch.setattr(stand_ins, "SliceBlend", lambda *arguments: arguments[-1])
    sender = stand_ins.StandIns(context, Mock(), 0)
    sender.start_blend = blends.append
    for index in range(100):
        sender.send_uploads([(Mock(), bytes([index]) * 16, payload)])
    assert len(blends) == 16
    blends.pop()(None)
    sender.send_uploads([(Mock(), bytes(16), payload)])
    assert len(blends) == 16


async def test_only_holder_of_a_slice_is_not_asked_while_it_is_slow_and_the_others_suffice():
    configuration, payload = Configuration((0, 1, 0, 1, 0, 1, 0)), np.arange(6000).astype(np.uint8)
    codec, asked_nodes = FragmentCodec(configuration.grid, len(payload)), []
    upload = Upload(1, "f", "a", 1, 1, compute_digest(payload), bytes(15) + b"1", 0, 1, 0.0, 0, 1, 127)
    context = Mock(config=SimpleNamespace(node_index=1))
    context.state.cluster.configuration, context.peers.node_index = configuration, 1
    context.peers.get_status, context.peers.get_serving_nodes = lambda node: PeerStatus(), dict
    context.peers.cross_zone_nodes = ()
    context.registry.get_runtime("f").get_schema(None).size_bytes = len(payload)

    async def request_fragments(node, request, size_bytes):
        asked_nodes.append(node)
        fragment = payload[:0] if node in (1, 3) else codec.encode_fragment(payload, node, 1)
        return create_packed_fragments(np.array([len(fragment)]), fragment)

    reader = UploadReader(context, Mock())
    reader.request_fragments = request_fragments
    reader._slow_sources.record_request(5, 2.1, 2.0)
    built = await FragmentBuilder(context, reader).build_fragments(configuration, [upload], 0)
    assert not built.list_missing() and 5 not in asked_nodes
