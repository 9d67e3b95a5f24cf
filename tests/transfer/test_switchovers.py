"""What `suspend`, `cluster status` and a failback know of a former owner's uploads and settings."""

import shutil
from unittest.mock import Mock

import pytest

from fedkin.cli.cluster_status import _report_unarchived_uploads
from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.protocol.archive import TakeOverPlan
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.messages import ArchiveStatus
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.archive.clusters import (
    create_federation,
    get_phase,
    kill_nodes,
    send_admin_request,
    start_nodes,
    sync_client,
)
from tests.archive.test_continuous_backup import SETTINGS, wait_for_backup
from tests.http.raw_client import RawClient
from tests.transfer.commands import run_command, suspend_federation
from tests.transfer.test_open_limits import mark_open
from tests.transfer.test_outdated_copies import pass_federation
from tests.transfer.test_statements import RESUME

RESTORE = "federation", "restore", "--from-archive", "chain"


def create_archive_link(directory):
    """Return the archive and a symbolic link to it, whose deletion is an outage."""
    archive, mount = directory / "archive", directory / "mount"
    archive.mkdir()
    mount.symlink_to(archive)
    return archive, mount


def wait_until_unowned(cluster):
    wait_until(lambda: get_phase(cluster)["archive_state"] == "unowned", "it has lost the chain")


@pytest.mark.parametrize(
    "is_archived", [pytest.param(True, marks=mark_open("the copy lacks the originals' last manifest")), False]
)
def test_restore_in_copied_disks_is_refused_only_if_the_successor_lacks_an_upload(is_archived, tmp_path):
    """Without `is_archived`, the successor has another upload with the same sequence."""
    archive, mount = create_archive_link(tmp_path)
    with LocalCluster(1, archive=mount, node_settings=SETTINGS) as owner:
        client, _ = create_federation(owner)
        wait_for_backup(owner)
        mount.unlink()
        assert sync_client(client, 2).status == 200
        owner.stop_node(0)
        shutil.copytree(directory := owner.get_data_directory(0), tmp_path / "copy")
        mount.symlink_to(archive)
        if is_archived:
            start_nodes(owner)
            wait_for_backup(owner)
            kill_nodes(owner)
        with LocalCluster(1, archive=archive, node_settings=SETTINGS) as successor:
            run_command(successor, *RESTORE)
            run_command(successor, *RESUME, "--take-over")
            sequence = 3 if is_archived else 2
            assert sync_client(RawClient(successor, client.token, client.prefix), sequence).status == 200
            wait_for_backup(successor)
            suspend_federation(successor, "chain")
        directory.rename(tmp_path / "original")
        shutil.copytree(tmp_path / "copy", directory)
        start_nodes(owner)
        wait_until_unowned(owner)
        if is_archived:
            try:
                transfer.restore_from_archive(owner.admin, "chain", replaces=True)
            except ConflictError as error:
                assert "only this copy has" in str(error)
                pytest.fail("the restore is refused, although the backup has sequence 2")
            run_command(owner, *RESUME, "--keep-training")
            assert send_admin_request(owner, "GET", "/clients/a/uploads/2").status == 200
        else:
            assert "only this copy has" in run_command(owner, *RESTORE, "--replace", exit_code=1)


@mark_open("the check reads only the uploads to which the rollback has returned")
def test_rollback_of_models_does_not_hide_the_unarchived_uploads_of_a_former_owner(tmp_path, monkeypatch):
    archive, mount = create_archive_link(tmp_path)
    with LocalCluster(1, archive=mount, node_settings=SETTINGS) as owner:
        client, _ = create_federation(owner)
        round_id = owner.admin.get_phase("chain").round_id
        wait_for_backup(owner)
        mount.unlink()
        assert sync_client(client, 2).status == 200
        with monkeypatch.context() as patch:
            patch.setattr(owner.admin, "wait_for_changes", Mock())  # It would wait for the archive.
            owner.admin.rollback_federation("chain", confirm="chain", to_round=round_id)
        kill_nodes(owner)
        with LocalCluster(1, archive=archive, node_settings=SETTINGS) as successor:
            run_command(successor, *RESTORE)
            run_command(successor, *RESUME, "--take-over")
            wait_for_backup(successor)
        mount.symlink_to(archive)
        start_nodes(owner)
        wait_until_unowned(owner)
        with pytest.raises(ConflictError, match="only this copy has its last"):
            transfer.restore_from_archive(owner.admin, "chain", replaces=True)
        run_command(owner, "federation", "backup", "chain", tmp_path / "backup")
        run_command(owner, *RESTORE, "--replace")


def test_unchanged_setting_in_a_former_owner_does_not_outrank_a_later_change(tmp_path):
    with LocalCluster(1) as first, LocalCluster(1, archive=first.archive) as second:
        create_federation(first)
        retention_s = get_phase(first)["settings"]["upload_retention_s"]
        pass_federation("take-over", first, second, tmp_path / "backup")
        wait_until_unowned(first)
        with pytest.raises(ConflictError, match="another cluster owns"):
            first.admin.update_settings("chain", {"upload_retention_s": retention_s})
        second.admin.update_settings("chain", {"upload_retention_s": 2 * retention_s})
        suspend_federation(second, "chain")
        run_command(first, *RESUME)
        assert get_phase(first)["settings"]["upload_retention_s"] == 2 * retention_s


@pytest.mark.parametrize("errors, expected_count", [({0: "timeout"}, 1), ({}, 3)])
def test_status_waits_for_one_plan_during_an_outage_of_the_archive(errors, expected_count):
    admin = Mock()
    admin.get_phase.return_value = Mock(has_served=True, archive_state="unowned")
    admin.get_take_over_plan.return_value = TakeOverPlan("unreachable")
    status = Mock(suspended_federations=list("abc"), archive=ArchiveStatus("url", errors=errors))
    assert not _report_unarchived_uploads(admin, status)
    assert admin.get_take_over_plan.call_count == expected_count


def test_suspension_waits_until_the_backup_has_the_old_uploads(caplog, monkeypatch):
    phase = Mock(phase="suspended", archive_state="archived", backfill=None)
    statuses = [Mock(archive=ArchiveStatus("url", incomplete_backups=names)) for names in (["f"], ["f"], [])]
    with AdminClient(["http://127.0.0.1:1"], "token") as admin:
        monkeypatch.setattr(admin, "get_phase", Mock(return_value=phase))
        monkeypatch.setattr(admin, "get_cluster_status", get_status := Mock(side_effect=statuses))
        admin.suspend_federation("f")
    assert get_status.call_count == 3
    assert "may lack uploads" not in caplog.text


@mark_open("a suspended federation claims no chain, and so gets no continuous backup")
def test_suspension_backs_up_a_federation_that_has_arrived_during_an_outage(tmp_path):
    archive, mount = create_archive_link(tmp_path)
    options = {"archive": mount, "node_settings": SETTINGS}
    with LocalCluster(1, **options) as source, LocalCluster(1, **options) as owner:
        client, _ = create_federation(source)
        wait_for_backup(source)
        mount.unlink()
        transfer.move_federation(source.admin, owner.admin, "chain", owner.endpoints, None)
        assert sync_client(RawClient(owner, client.token, client.prefix), 2).status == 200
        suspend_federation(owner, "chain")
        mount.symlink_to(archive)
        suspend_federation(owner, "chain")
        kill_nodes(owner)
        with LocalCluster(1, archive=archive, node_settings=SETTINGS) as successor:
            run_command(successor, *RESTORE)
            if send_admin_request(successor, "GET", "/clients/a/uploads/2").status != 200:
                pytest.fail("the continuous backup lacks sequence 2")
