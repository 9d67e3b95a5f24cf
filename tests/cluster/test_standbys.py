"""The new machines of a resize before they act, and the copies that a shrink keeps."""

import contextlib
import sys

import numpy as np
import pytest

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.cluster.test_cluster_commands import run_command
from tests.cluster.test_resize_command import reserve_first_port, start_node
from tests.cluster.test_resize_takeover import Takeover
from tests.ledger.stored_history import flip_bit
from tests.server.test_grid import TIMEOUT_S, Fleet

VALUES = np.random.default_rng(1).normal(size=5001).astype(np.float32)
PATTERN = VALUES.tobytes()[4000:4064]
FAST_PURGE_SCRIPT = """
from faults import resize_launcher
resize_launcher._patch_planner()
from fedkin.cli import main
from fedkin.cluster.etcd import purge
from fedkin.ledger.rules import retention
from fedkin.server.maintenance import trimming
retention.MAX_ATTEMPT_AGE_S, purge._STEP_INTERVAL_S, trimming.TRIM_INTERVAL_S = 4, 0.02, 0.5
main()
"""


def find_segments(data_path):
    with contextlib.suppress(FileNotFoundError):
        return [path for path in (data_path / "segments").iterdir() if PATTERN in path.read_bytes()]
    return None


@pytest.mark.parametrize("is_replacement", [False, True])
def test_machine_without_inbound_connections_does_not_count(tmp_path, is_replacement):
    with contextlib.ExitStack() as resources:
        port = reserve_first_port(resources, 5)
        addresses = [f"127.0.0.1:{port + 4 * index}" for index in range(5)]
        cluster = resources.enter_context(LocalCluster(3, directory=tmp_path, first_port=port))
        names = ["replacement-0-1"] if is_replacement else ["node-3", "node-4"]
        run_command(
            "resize", "--directory", tmp_path, "--no-wait", *addresses[1:4] if is_replacement else addresses
        )
        for path in (tmp_path / name / "node.toml" for name in names):
            path.write_text(f'listen_host = "127.0.0.2"\n{path.read_text()}')
            start_node(resources, path)

        def count_events():
            logs = [path.read_text() for path in tmp_path.glob("*/node.log")]
            return [
                sum(event in log for log in logs) for event in ("connected to its peer_port", "resize_adv")
            ]

        wait_until(
            lambda: count_events()[0] == len(names) or count_events()[1], "the machines join", TIMEOUT_S
        )
        Fleet(cluster).sync_all()
        assert count_events() == [len(names), 0]
        assert cluster.admin.get_resize_status().step == "joining"


def test_standby_purges_an_erased_upload_and_delays_the_status(tmp_path):
    with contextlib.ExitStack() as resources:
        takeover = Takeover(resources, tmp_path, "joining", [sys.executable, "-c", FAST_PURGE_SCRIPT])
        cluster, fleet, data_path = takeover.cluster, takeover.fleet, tmp_path / "replacement-0-1/data"
        fleet.clients[0].upload({"w": VALUES})
        wait_until(lambda: find_segments(data_path), "the standby has the upload", TIMEOUT_S)
        cluster.admin.erase_client(fleet.name, "c0", confirm="c0")
        wait_until(
            lambda: cluster.admin.get_cluster_status().nodes[0].purge_state == "finished",
            "the purge",
            TIMEOUT_S,
        )
        assert find_segments(data_path) == []


def test_shrink_repairs_a_kept_copy_before_it_erases_the_others(tmp_path):
    with LocalCluster(3, directory=tmp_path, node_settings={"scrub_bytes_per_s": 1}) as cluster:
        fleet = Fleet(cluster)
        fleet.sync_all()
        receipt = fleet.clients[0].upload({"w": VALUES})
        fleet.wait_until_all_nodes_hold_all()
        (path,) = find_segments(cluster.get_data_directory(0))
        flip_bit(path, path.read_bytes().index(PATTERN))
        cluster.resize(1)
        assert np.array_equal(cluster.admin.get_upload(fleet.name, "c0", receipt.sequence)["w"], VALUES)
