"""Failures and cancellations while a machine is replaced."""

import contextlib

import pytest

from faults.resize import LAUNCHER
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.cluster.test_cluster_commands import run_command
from tests.cluster.test_resize_command import reserve_first_port, start_node
from tests.server.test_grid import TIMEOUT_S, Fleet, get_node_status
from tests.server.test_resize import hold_step


class Takeover:
    """A cluster of three nodes, in which a new machine replaces node 0, in `step` until `hold` is closed."""

    def __init__(self, resources, directory, step="converting", node_command=LAUNCHER):
        port = reserve_first_port(resources, 4)
        self.resources, self.directory, self.node_command = resources, directory, node_command
        self.addresses = [f"127.0.0.1:{port + 4 * index}" for index in (1, 2, 3)]
        self.cluster = LocalCluster(3, directory=directory, first_port=port, node_command=node_command)
        self.fleet = Fleet(resources.enter_context(self.cluster))
        self.fleet.sync_all()
        self.hold = resources.enter_context(contextlib.ExitStack())
        wait_for_step = self.hold.enter_context(hold_step(self.cluster, step))
        self.begin_resize()
        self.process = self.start_replacement(1)
        wait_for_step()
        if step == "converting":
            wait_until(lambda: not self.cluster.is_node_ready(0), "the old machine is superseded")

    def begin_resize(self, *options):
        run_command("resize", "--directory", self.directory, *self.addresses, "--no-wait", *options)

    def start_replacement(self, generation):
        return start_node(
            self.resources, self.directory / f"replacement-0-{generation}/node.toml", self.node_command
        )

    def wait_until_finished(self):
        wait_until(lambda: not self.cluster.admin.get_resize_status().step, "the resize ends", TIMEOUT_S)


@pytest.fixture
def takeover(tmp_path):
    with contextlib.ExitStack() as resources:
        yield Takeover(resources, tmp_path)


def test_old_machine_restores_the_quorum_if_its_replacement_and_a_node_fail(takeover):
    cluster, fleet = takeover.cluster, takeover.fleet
    takeover.process.kill()
    cluster.kill_node(1)
    wait_until(lambda: cluster.is_node_ready(0), "the old machine serves again", TIMEOUT_S)
    fleet.sync_all()
    cluster.start_node(1, wait=False)

    takeover.process = takeover.start_replacement(1)
    run_command("resize", "--directory", takeover.directory, "--cancel")
    wait_until(lambda: takeover.process.return_code is not None, "the replacement exits", TIMEOUT_S)
    assert not (takeover.directory / "replacement-0-1/data/segments").exists()
    fleet.sync_all()
    fleet.audit_models()


@pytest.mark.parametrize("is_repeated", [False, True])
def test_cancelled_replacement_keeps_the_last_copies_of_uploads(takeover, is_repeated):
    cluster, fleet, data_path = takeover.cluster, takeover.fleet, takeover.directory / "replacement-0-1/data"
    cluster.kill_node(2)
    fleet.sync_all()
    cluster.wipe_node(1)
    takeover.process.kill()
    for index in (1, 2):
        cluster.start_node(index, wait=False)
    wait_until(lambda: cluster.is_node_ready(2), "node 2 is ready", TIMEOUT_S)
    run_command("resize", "--directory", takeover.directory, "--cancel")
    takeover.hold.close()
    wait_until(lambda: get_node_status(cluster, 1).lost_upload_count, "node 1 reports the loss", TIMEOUT_S)
    cluster.stop_node(0)
    process, log_path = takeover.start_replacement(1), data_path.with_name("node.log")
    wait_until(
        lambda: process.return_code is not None or "erasure_postponed" in log_path.read_text(),
        "the replacement learns of the cancellation",
        TIMEOUT_S,
    )
    assert process.return_code is None and (data_path / "segments").exists()

    if is_repeated:
        process.kill()
    cluster.start_node(0)
    if is_repeated:
        cluster.wait_until_ready()
        arguments = ["resize", "--directory", takeover.directory, *takeover.addresses, "--no-wait"]
        assert "uploads are lost" in run_command(*arguments, exit_code=1)
        takeover.begin_resize("--accept-missing")
        data_path.rename(takeover.directory / "replacement-0-2/data")
        takeover.start_replacement(2)
        takeover.wait_until_finished()
    else:
        wait_until(lambda: process.return_code is not None, "the replacement exits", TIMEOUT_S)
        assert process.return_code == 0 and not (data_path / "segments").exists()
    assert [each.is_readable for each in fleet.list_reports()] == [True] * 2 * len(fleet.clients)


@pytest.mark.parametrize("is_wiped", [False, True])
def test_nodes_restart_while_another_has_failed(takeover, is_wiped):
    cluster, fleet = takeover.cluster, takeover.fleet
    for index in (1, 2):
        cluster.pause_node(index)  # A node that saw the failures would suspend the resize.
    takeover.process.kill()
    cluster.kill_node(2)
    cluster.wipe_node(1) if is_wiped else cluster.kill_node(1)
    takeover.start_replacement(1)
    for index in (1, 2) if is_wiped else (2,):
        cluster.start_node(index, wait=False)
    fleet.sync_all()
    fleet.audit_models()


def test_replacement_finishes_after_a_kept_node_is_wiped_in_joining(tmp_path):
    with contextlib.ExitStack() as resources:
        takeover = Takeover(resources, tmp_path, "joining")
        cluster, fleet = takeover.cluster, takeover.fleet
        cluster.wipe_node(1)
        takeover.hold.close()
        cluster.start_node(1, wait=False)
        takeover.wait_until_finished()
        assert cluster.admin.get_resize_status().generation == 1
        fleet.sync_all()
        fleet.wait_until_all_nodes_hold_all()
