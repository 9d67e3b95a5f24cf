"""What the change log reports after the source of a move was rolled back."""

import shutil

import pytest

from fedkin.client import transfer
from fedkin.client.admin.change_log import read_change_log
from fedkin.testing import LocalCluster
from tests.transfer.backups import create_history
from tests.transfer.commands import get_status, resume_federation
from tests.transfer.test_credentials import replace_files


@pytest.fixture
def source(second, name, tmp_path):
    """A cluster whose federation has moved to `second`, and that is back at a snapshot from the pause."""
    with LocalCluster(1) as cluster:

        def take_snapshot(step):
            if step == "Handing over":
                cluster.stop_node(0)
                shutil.copytree(cluster.get_data_directory(0), tmp_path / "snapshot")
                cluster.start_node(0)

        create_history(cluster, name)
        transfer.move_federation(cluster.admin, second.admin, name, second.endpoints, None, take_snapshot)
        round_id = cluster.admin.get_phase(name).round_id
        cluster.stop_node(0)
        replace_files(tmp_path / "snapshot", cluster.get_data_directory(0))
        cluster.start_node(0)
        while cluster.admin.get_phase(name).round_id <= round_id:
            cluster.admin.record_backup(name, 1.0)
        yield cluster


def test_end_of_a_rolled_back_pause_is_no_cancellation_of_the_move(source, name):
    """The request changes the phase as the pause's timeout does."""
    source.admin.change_phase(name, source.admin.get_phase(name).create_change("active"))
    assert "ROLLED BACK" in get_status(source, exit_code=5)
    assert "has moved since" in resume_federation(source, name, exit_code=1)


def test_deletion_of_an_earlier_copy_does_not_end_a_federation_that_moved_back(
    source, second, replacement, name, tmp_path
):
    source.admin.delete_federation(name, confirm=name)
    transfer.move_federation(second.admin, source.admin, name, source.endpoints, None)
    transfer.back_up_federation(source.admin, name, tmp_path / "backup")
    get_status(source)
    entries = read_change_log(source.admin.change_log_path, name, None).entries
    assert [entry.event for entry in entries].count("delete") == 1
    transfer.restore_federation(replacement.admin, tmp_path / "backup")
    resume_federation(replacement, name)
