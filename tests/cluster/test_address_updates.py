"""Nodes whose members' URLs change together do not delay each other."""

import asyncio
import itertools
import json
import sys
import zlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

from fedkin.cluster.etcd.process import get_member_name
from fedkin.cluster.membership import replacement
from fedkin.ledger.etcd.connection import EtcdError
from fedkin.ledger.etcd.timeouts import EtcdTimeouts
from tests.cluster.log_cluster import LogCluster
from tests.cluster.test_member_changes import move_nodes

REPORT_ADDRESS_RELEASE = """
import runpy, sys
from fedkin.cluster.membership.replacement import MemberReplacement

async def release_address(self, original=MemberReplacement.release_address):
    print("release_address", flush=True)
    await original(self)

MemberReplacement.release_address = release_address
runpy.run_path(sys.argv[1], run_name="__main__")
"""


async def test_nodes_repeat_dropped_url_updates_at_different_times(monkeypatch):
    """Raft drops a membership change while another is pending, so simultaneous repetitions collide again."""
    members = [
        SimpleNamespace(
            id=index, name=get_member_name(index), peer_urls=[f"https://old:{index}"], is_learner=False
        )
        for index in range(5)
    ]
    listing, timeouts, delays_s = SimpleNamespace(members=members), EtcdTimeouts(), []
    for index in range(5):
        dropped = EtcdError("member", "MemberUpdate", "no response", was_sent=True)
        connection = AsyncMock(
            timeouts=timeouts, call=AsyncMock(side_effect=[listing, dropped, listing, None])
        )
        config = Mock(node_index=index, node_count=5, get_etcd_peer_url="https://new:{}".format)
        with monkeypatch.context() as patch:
            patch.setattr(asyncio, "sleep", sleep := AsyncMock())
            peer_url = await replacement.MemberReplacement(config, Mock(), [connection] * 5).update_peer_url()
        assert peer_url == f"https://new:{index}"
        delays_s.append(sum(call.args[0] for call in sleep.await_args_list))
    assert all(later - earlier > timeouts.late_s for earlier, later in itertools.pairwise(sorted(delays_s)))


def test_address_is_released_after_a_move_but_not_after_a_change_of_scheme(monkeypatch):
    """Without a quorum, the release takes a timeout for each peer before etcd starts."""
    with LogCluster(tls=True) as cluster:
        command = [sys.executable, "-c", REPORT_ADDRESS_RELEASE, cluster._node_command[1]]
        monkeypatch.setattr(cluster, "_node_command", command)
        cluster.stop_node(1)
        path = cluster.get_data_directory(1) / "etcd" / "membership"
        fields = json.loads(path.read_bytes().partition(b" ")[2])
        assert fields["etcd_peer_url"].startswith("https:")
        body = json.dumps(
            fields | {"etcd_peer_url": fields["etcd_peer_url"].replace("https:", "http:")}
        ).encode()
        path.write_bytes(b"%08x %s" % (zlib.crc32(body), body))
        cluster.start_node(1)
        assert "release_address" not in cluster.get_log_path(1).read_text()
        cluster.stop_node(1)
        move_nodes(cluster, [1])
        cluster.start_node(1)
        assert "release_address" in cluster.get_log_path(1).read_text()
