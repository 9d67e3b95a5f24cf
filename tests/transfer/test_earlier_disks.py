"""A cluster that starts from disks which precede entries of its change log."""

import json
import shutil

import pytest

from fedkin.client import transfer
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_parameters
from tests.transfer.backups import create_history
from tests.transfer.commands import (
    copy_data_directory,
    get_status,
    resume_federation,
    run_command,
    suspend_federation,
)
from tests.transfer.test_outdated_copies import roll_back_cluster


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(1) as cluster:
        create_history(cluster, "chain")
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        copy_data_directory(cluster, cluster.get_data_directory(0), tmp_path / "snapshot")
        yield cluster


def erase_client_in_copies(cluster, tmp_path):
    """Erase client `a` in a copy of the data directory, with the real admin file, and start the original."""
    data_directory = cluster.get_data_directory(0)
    cluster.stop_node(0)
    shutil.copytree(data_directory.rename(tmp_path / "original"), data_directory)
    cluster.start_node(0)
    cluster.admin.resume_federation("chain", confirm="chain")
    cluster.admin.erase_client("chain", "a", confirm="a")
    cluster.stop_node(0)
    shutil.rmtree(data_directory)
    (tmp_path / "original").rename(data_directory)
    cluster.start_node(0)


def test_rehearsal_from_copies_with_the_real_admin_file_erases_no_real_client(cluster, tmp_path):
    erase_client_in_copies(cluster, tmp_path)
    assert "has erasures of a" in resume_federation(cluster, "chain", exit_code=1)
    assert cluster.admin.find_client("chain", "a").erased_sequence == 0
    resume_federation(cluster, "chain", "--trust-credentials")
    get_status(cluster)
    with LocalCluster(1) as replacement:
        transfer.restore_federation(replacement.admin, tmp_path / "backup")
        resume_federation(replacement, "chain")
        for each in (cluster, replacement):
            client = each.admin.find_client("chain", "a")
            assert (client.token_hash, client.erased_sequence) == (None, 0)


def test_erasure_after_a_dismissed_one_is_repeated(cluster, tmp_path):
    erase_client_in_copies(cluster, tmp_path)
    resume_federation(cluster, "chain", "--trust-credentials")
    cluster.admin.erase_client("chain", "a", confirm="a")
    transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
    resume_federation(cluster, "chain")
    assert cluster.admin.find_client("chain", "a").erased_sequence > 0


def test_erasure_in_accepted_copies_is_repeated(cluster, tmp_path):
    erase_client_in_copies(cluster, tmp_path)
    branch_id = cluster.admin.get_phase("chain").branches[-1].branch_id
    assert f"--accept-branch {branch_id}" in resume_federation(cluster, "chain", exit_code=1)
    resume_federation(cluster, "chain", "--accept-branch", branch_id)
    assert cluster.admin.find_client("chain", "a").erased_sequence > 0
    get_status(cluster)
    transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
    resume_federation(cluster, "chain")
    assert cluster.admin.find_client("chain", "a").erased_sequence > 0


@pytest.mark.parametrize("remedy", ["restore", "delete"])
def test_status_reports_a_rollback_to_before_a_federation_existed(remedy, cluster, tmp_path):
    cluster.create_federation("later", create_parameters(size=4))
    cluster.admin.enroll_clients("later", ["a"])
    if remedy == "restore":
        transfer.back_up_federation(cluster.admin, "later", tmp_path / "later-backup")
    roll_back_cluster(cluster, tmp_path)
    assert "ROLLED BACK: federation 'later'" in get_status(cluster, exit_code=5)
    if remedy == "restore":
        run_command(cluster, "federation", "restore", tmp_path / "later-backup")
        resume_federation(cluster, "later")
    else:
        run_command(cluster, "federation", "delete", "later", "--confirm", "later")
    get_status(cluster)
    run_command(cluster, "federation", "delete", "unknown", "--confirm", "unknown", exit_code=1)


def test_deletion_without_any_entry_is_no_rollback(cluster, monkeypatch):
    """Release 0.3.0 keeps no entries of deletions."""
    monkeypatch.setattr("fedkin.client.admin.AdminClient.list_deletions", lambda admin: [])
    caller = RawClient(cluster, cluster.admin_token, "/v1/federations/chain")
    assert caller.send("DELETE", "?confirm=chain&is_logged=1").status == 204
    get_status(cluster)


def test_federation_of_another_cluster_is_no_rollback(cluster):
    with LocalCluster(1) as replacement:
        shutil.copy(cluster.admin.change_log_path, replacement.admin.change_log_path)
        get_status(replacement)


def test_status_reports_a_rollback_to_before_a_resume_by_release_0_3_0(cluster, tmp_path):
    suspend_federation(cluster, "chain")
    resume_federation(cluster, "chain")
    version, log_path = cluster.admin.find_client("chain", "a").version, cluster.admin.change_log_path
    entries = [json.loads(line) for line in log_path.read_text().splitlines() if line]
    old_fields = {"format_version": 2, "branches": [], "counter_floor": 0}
    log_path.write_text("\n".join(json.dumps(entry | old_fields) for entry in entries))
    roll_back_cluster(cluster, tmp_path)
    assert "ROLLED BACK" in get_status(cluster, exit_code=5)
    resume_federation(cluster, "chain")
    assert cluster.admin.find_client("chain", "a").version > version
    get_status(cluster)
