"""This release's commands work on nodes of release 0.5.0, or say which option needs the upgrade."""

from unittest.mock import Mock

import pytest

from faults.next_release import get_release_path
from faults.previous_release import PREVIOUS_RELEASE_OFFSET, has_previous_release, install_previous_release
from faults.runner import LAUNCHER
from fedkin.client import transfer
from fedkin.ledger.archive_state import Chain
from fedkin.protocol.archive import BackupProgress
from fedkin.protocol.errors import ConflictError
from fedkin.server.archive.backup_lag import BackupLags
from fedkin.testing import LocalCluster
from tests.archive.clusters import create_federation, get_read_status
from tests.archive.test_continuous_backup import SETTINGS, wait_for_backup
from tests.http.raw_client import create_body
from tests.ledger.records import LedgerDriver
from tests.transfer.commands import restart_nodes, run_command, suspend_federation
from tests.transfer.test_open_limits import mark_open
from tests.transfer.test_statements import RESUME


@pytest.mark.skipif(not has_previous_release(), reason="the repository lacks the previous release")
def test_restore_and_resume_work_before_the_nodes_are_upgraded():
    install_previous_release()
    cluster = LocalCluster(1, node_command=LAUNCHER, node_settings=SETTINGS)
    get_release_path(cluster.configs[0]).write_text(str(PREVIOUS_RELEASE_OFFSET))
    with cluster:
        clients = create_federation(cluster)
        cluster.admin.revoke_client("chain", "b")
        wait_for_backup(cluster)
        restore = "federation", "restore", "--from-archive", "chain", "--replace"
        assert "--previous needs release 0.5.1" in run_command(cluster, *restore, "--previous", exit_code=1)
        run_command(cluster, *restore)
        assert "needs release 0.5.1" in run_command(cluster, *RESUME, "--discard-training", exit_code=1)
        run_command(cluster, *RESUME, "--take-over", "--keep-training", "--accept-missing")
        assert [get_read_status(cluster, each) for each in clients] == [200, 401]


@pytest.mark.parametrize("max_levels, expected_names", [((2, 1, 2), []), ((2, 2, 2), ["f"])])
def test_unverified_backup_is_complete_while_a_previous_release_may_write_it(max_levels, expected_names):
    """Otherwise a move into that cluster would wait forever."""
    state = LedgerDriver(3).machine.state
    for node, max_level in zip(state.cluster.nodes, max_levels, strict=True):
        node.max_level = max_level
    progress = BackupProgress("000000000001.0123456789abcdef.manifest", 0.0, (1,), is_complete=True)
    state.federations["f"].lifecycle.chain = Chain(0, 1, False, "nonce", backup=progress)
    lags = BackupLags(Mock(state=state, config=Mock(archive_interval_s=2.0)))
    lags.update_lags()
    assert lags.list_incomplete_names() == expected_names


@pytest.mark.skipif(not has_previous_release(), reason="the repository lacks the previous release")
@mark_open("at level 1 the ledger does not keep the version of an erasure through a resumption")
def test_resumption_before_the_finalization_keeps_the_training_of_a_readmitted_client():
    install_previous_release()
    cluster = LocalCluster(1, node_command=LAUNCHER)
    (release_path := get_release_path(cluster.configs[0])).write_text(str(PREVIOUS_RELEASE_OFFSET))
    with cluster:
        client, _ = create_federation(cluster)
        release_path.write_text("0")
        restart_nodes(cluster)
        cluster.admin.erase_client("chain", "a", confirm="a")
        client.token = cluster.admin.rotate_client("chain", "a").token
        headers = {"Fedkin-Base-Version": client.send("GET", "/model").headers["Fedkin-Version"]}
        suspend_federation(cluster, "chain")
        run_command(cluster, *RESUME)
        status = client.send("PUT", "/uploads/2", create_body(2, size=4), headers).status
        assert status in (200, 409)
        if status == 409:
            pytest.fail("the training from after the erasure is refused")


@pytest.mark.skipif(not has_previous_release(), reason="the repository lacks the previous release")
@mark_open("the command does not read the archive, and a node of release 0.5.0 knows no seed")
def test_previous_release_does_not_restore_a_continuous_backup_without_its_seed(tmp_path):
    install_previous_release()
    with LocalCluster(1, archive=tmp_path / "archive", node_settings=SETTINGS) as source:
        create_federation(source)
        wait_for_backup(source)
    target = LocalCluster(1, archive=tmp_path / "archive", node_command=LAUNCHER)
    get_release_path(target.configs[0]).write_text(str(PREVIOUS_RELEASE_OFFSET))
    with target, pytest.raises(ConflictError, match="cluster finalize"):
        transfer.restore_from_archive(target.admin, "chain")


@pytest.mark.skipif(not has_previous_release(), reason="the repository lacks the previous release")
@mark_open("a node of release 0.5.0 does not record which settings a request names")
def test_resumption_keeps_a_setting_that_the_previous_release_has_set_to_the_value_of_the_backup(tmp_path):
    install_previous_release()
    cluster = LocalCluster(1, node_command=LAUNCHER)
    (release_path := get_release_path(cluster.configs[0])).write_text(str(PREVIOUS_RELEASE_OFFSET))
    with cluster:
        create_federation(cluster)
        count = cluster.admin.get_federation("chain").settings.neighbor_count
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        cluster.admin.update_settings("chain", {"neighbor_count": count + 1})
        transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
        cluster.admin.update_settings("chain", {"neighbor_count": count})
        release_path.write_text("0")
        restart_nodes(cluster)
        run_command(cluster, *RESUME, "--take-over", "--keep-training")
        if cluster.admin.get_federation("chain").settings.neighbor_count != count:
            pytest.fail("the resumption has overridden neighbor_count")


@pytest.mark.skipif(not has_previous_release(), reason="the repository lacks the previous release")
@mark_open("only the finalization derives that an import of release 0.5.0 has replaced a federation")
def test_upgraded_node_asks_about_the_training_after_a_replacement_by_the_previous_release(tmp_path):
    install_previous_release()
    cluster = LocalCluster(1, node_command=LAUNCHER)
    (release_path := get_release_path(cluster.configs[0])).write_text(str(PREVIOUS_RELEASE_OFFSET))
    with cluster:
        create_federation(cluster)
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
        release_path.write_text("0")
        restart_nodes(cluster)
        with pytest.raises(ConflictError, match="--keep-training"):
            cluster.admin.resume_federation("chain", confirm="chain", take_over=True)
