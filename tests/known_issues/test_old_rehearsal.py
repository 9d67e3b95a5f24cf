"""What a rehearsal from copied disks under release 0.3.0 has appended to the real change log."""

import json
import shutil

import pytest

from fedkin.client import transfer
from fedkin.client.admin.change_tracker import RolledBackError
from tests.transfer.test_earlier_disks import cluster

__all__ = ["cluster"]


def start_from_snapshot(cluster, tmp_path, previous_directory):
    """Move the data directory to `previous_directory`, and resume a copy of the snapshot."""
    data_directory = cluster.get_data_directory(0)
    cluster.stop_node(0)
    data_directory.rename(previous_directory)
    shutil.copytree(tmp_path / "snapshot", data_directory)
    cluster.start_node(0)
    cluster.admin.resume_federation("chain", confirm="chain")


@pytest.mark.xfail(strict=True, raises=RolledBackError, reason="a real rollback has the same entries")
def test_rehearsal_under_release_0_3_0_is_no_rollback(cluster, tmp_path):
    start_from_snapshot(cluster, tmp_path, tmp_path / "lost")
    start_from_snapshot(cluster, tmp_path, tmp_path / "real")
    cluster.stop_node(0)
    shutil.rmtree(cluster.get_data_directory(0))
    (tmp_path / "real").rename(cluster.get_data_directory(0))
    cluster.start_node(0)
    log_path = cluster.admin.change_log_path
    entries = [json.loads(line) for line in log_path.read_text().splitlines() if line]
    old_fields = {"format_version": 2, "branches": [], "counter_floor": 0}
    log_path.write_text("\n".join(json.dumps(entry | old_fields) for entry in entries))
    transfer.back_up_federation(cluster.admin, "chain", tmp_path / "later-backup")
