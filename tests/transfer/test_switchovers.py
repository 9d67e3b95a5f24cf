"""What `suspend`, `cluster status` and a failback know of a former owner's uploads and settings."""

import asyncio
import itertools
import random
import shutil
from unittest.mock import AsyncMock, Mock

import pytest

from fedkin.cli.cluster_status import _report_unarchived_uploads
from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.protocol.archive import TakeOverPlan
from fedkin.protocol.errors import ConflictError, UnavailableError
from fedkin.protocol.messages import ArchiveStatus, Receipt
from fedkin.server.backup import later_changes
from fedkin.testing import LocalCluster
from tests.archive.clusters import (
    create_federation,
    get_phase,
    kill_nodes,
    send_admin_request,
    start_nodes,
    sync_client,
)
from tests.archive.test_continuous_backup import SETTINGS, wait_for_backfill, wait_for_backup
from tests.http.raw_client import RawClient, create_body
from tests.transfer.commands import get_status, run_command, suspend_federation
from tests.transfer.former_owners import RESTORE, create_archive_link, cut_off_owner, wait_until_unowned
from tests.transfer.test_open_limits import mark_open
from tests.transfer.test_outdated_copies import pass_federation
from tests.transfer.test_statements import RESUME


@pytest.mark.parametrize("is_archived", [True, False])
def test_restore_in_copied_disks_is_refused_only_if_the_successor_lacks_an_upload(is_archived, tmp_path):
    """Without `is_archived`, the successor has another upload with the same sequence."""
    with cut_off_owner(tmp_path) as outage:
        (owner := outage.owner).stop_node(0)
        shutil.copytree(directory := owner.get_data_directory(0), tmp_path / "copy")
        if is_archived:
            outage.restore_mount()
            start_nodes(owner)
            wait_for_backup(owner)
        outage.take_over_federation([3 if is_archived else 2])
        directory.rename(tmp_path / "original")
        shutil.copytree(tmp_path / "copy", directory)
        outage.restart_owner()
        plan = owner.admin.get_take_over_plan("chain", checks_owner=False)
        assert plan.unarchived_sequences == ({} if is_archived else {"a": 2})
        if is_archived:
            run_command(owner, *RESTORE, "--replace")
            run_command(owner, *RESUME, "--keep-training")
            wait_for_backfill(owner)
            assert send_admin_request(owner, "GET", "/clients/a/uploads/2").status == 200
        else:
            assert "only this copy has" in run_command(owner, *RESTORE, "--replace", exit_code=1)


@pytest.mark.parametrize("seed", range(20))
def test_search_of_the_segments_finds_exactly_the_receipts_of_the_backup(seed, monkeypatch):
    """A round can span several segments, and a segment can have only lineages."""

    def create_receipt(round_id):
        return Receipt("a", generator.randrange(2**40), round_id, "digest")

    def open_segment(_, segment):
        return Mock(read_rows=AsyncMock(return_value=Mock(uploads=segment.uploads)))

    generator, segments = random.Random(seed), []
    present = list(map(create_receipt, sorted(generator.choices(range(30), k=60))))
    for start, stop in itertools.pairwise([0, *sorted(generator.choices(range(60), k=25)), 60]):
        uploads = [Mock(receipt=each) for each in present[start:stop]]
        segments.append(Mock(uploads=uploads, last_upload_id=stop if uploads else 0))
    manifest = Mock(backfill_segments=segments[:10], segments=segments[10:], required_segments=[])
    absent = list(map(create_receipt, generator.choices(range(31), k=2)))
    monkeypatch.setattr(later_changes, "SegmentReader", open_segment)
    receipts = generator.sample(present, 3) + absent
    assert asyncio.run(later_changes.list_missing_receipts(Mock(), manifest, receipts)) == absent


def test_rollback_of_models_does_not_hide_the_unarchived_uploads_of_a_former_owner(tmp_path, monkeypatch):
    with cut_off_owner(tmp_path) as outage:
        owner = outage.owner
        with monkeypatch.context() as patch:
            patch.setattr(owner.admin, "wait_for_changes", Mock())  # It would wait for the archive.
            owner.admin.rollback_federation("chain", confirm="chain", to_round=outage.archived_round_id)
        outage.take_over_federation()
        outage.restart_owner()
        assert "a up to sequence 2" in get_status(owner, exit_code=5)
        with pytest.raises(ConflictError, match="only this copy has its last"):
            transfer.restore_from_archive(owner.admin, "chain", replaces=True)
        run_command(owner, "federation", "backup", "chain", tmp_path / "backup")
        run_command(owner, *RESTORE, "--replace")


@pytest.mark.parametrize("is_archived", [False, True])
def test_restore_in_a_former_owner_keeps_an_unarchived_upload_below_the_highest_sequence(
    is_archived, tmp_path
):
    with cut_off_owner(tmp_path) as outage:
        owner = outage.owner
        outage.restore_mount()
        assert sync_client(outage.client, 4).status == 200
        wait_for_backup(owner)
        if not is_archived:
            outage.archive.with_name("mount").unlink()
        assert outage.client.send("PUT", "/uploads/3", create_body(3, size=4)).status == 200
        if is_archived:
            wait_for_backup(owner)
        outage.take_over_federation()
        outage.restart_owner()
        plan = owner.admin.get_take_over_plan("chain", checks_owner=False)
        assert plan.unarchived_sequences == ({} if is_archived else {"a": 3})
        if not is_archived:
            assert "only this copy has" in run_command(owner, *RESTORE, "--replace", exit_code=1)
            run_command(owner, "federation", "backup", "chain", tmp_path / "backup")
        run_command(owner, *RESTORE, "--replace")


@pytest.mark.parametrize("is_rotated_again", [False, True])
def test_archived_rotation_during_a_suspension_does_not_block_the_failback(is_rotated_again, tmp_path):
    options = {"archive": tmp_path / "archive", "node_settings": SETTINGS}
    with LocalCluster(1, **options) as first, LocalCluster(1, **options) as second:
        create_federation(first)
        suspend_federation(first, "chain")
        first.admin.rotate_client("chain", "a")
        pass_federation("take-over", first, second, tmp_path / "backup")
        if is_rotated_again:
            second.admin.rotate_client("chain", "a")
        suspend_federation(second, "chain")
        wait_until_unowned(first)
        run_command(first, *RESTORE, "--replace")
        run_command(first, *RESUME, "--keep-training")
        first_client, second_client = (each.admin.find_client("chain", "a") for each in (first, second))
        assert first_client.token_hash == second_client.token_hash


def test_failback_lists_the_readmission_that_replaces_its_archived_revocation(tmp_path):
    with LocalCluster(1) as first, LocalCluster(1, archive=first.archive) as second:
        create_federation(first)
        suspend_federation(first, "chain")
        first.admin.revoke_client("chain", "a")
        pass_federation("take-over", first, second, tmp_path / "backup")
        second.admin.rotate_client("chain", "a")
        suspend_federation(second, "chain")
        wait_until_unowned(first)
        output = run_command(first, *RESUME)
        assert first.admin.find_client("chain", "a").token_hash
        assert "enrolled or rotated: a" in output and "also stays" not in output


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


def suspend_with_statuses(monkeypatch, archive_statuses, stale_count=0):
    """Return how many of them the suspension has read. The first `stale_count` precede the suspension."""
    phase = Mock(phase="suspended", archive_state="archived", backfill=None)
    fetch_status = Mock(
        side_effect=(
            Mock(archive=each, level=2, suspended_federations=["f"] * (index >= stale_count))
            for index, each in enumerate(archive_statuses)
        )
    )
    with AdminClient(["http://127.0.0.1:1"], "token") as admin:
        monkeypatch.setattr(admin, "get_phase", Mock(return_value=phase))
        monkeypatch.setattr(admin, "get_cluster_status", fetch_status)
        admin.suspend_federation("f")
    return fetch_status.call_count


@pytest.mark.parametrize("fields", [{"incomplete_backups": ["f"]}, {"backup_lags_s": {"f": 0.001}}])
def test_suspension_waits_until_the_backup_has_all_uploads(fields, caplog, monkeypatch):
    """If the writer's clock is ahead, a manifest from before the suspension gives that lag."""
    statuses = [ArchiveStatus("url", **fields)] * 2 + [ArchiveStatus("url")]
    assert suspend_with_statuses(monkeypatch, statuses) == 3
    assert "may lack uploads" not in caplog.text


@pytest.mark.parametrize("fields", [{"incomplete_backups": ["f"]}, {"backup_lags_s": {"f": 1e6}}])
def test_suspension_fails_if_its_backup_stalls_without_an_error(fields, monkeypatch):
    monkeypatch.setattr("fedkin.client.admin.api._BACKUP_TIMEOUT_S", 0)
    with pytest.raises(UnavailableError, match="is suspended, but its continuous backup"):
        suspend_with_statuses(monkeypatch, [ArchiveStatus("url", **fields)] * 3)


def test_suspension_ignores_the_lag_of_a_node_that_has_not_applied_it(monkeypatch):
    statuses = [ArchiveStatus("url"), ArchiveStatus("url", backup_lags_s={"f": 2.5}), ArchiveStatus("url")]
    assert suspend_with_statuses(monkeypatch, statuses, stale_count=1) == 3


def test_suspension_of_a_suspended_copy_warns_if_the_cluster_writes_no_backup(tmp_path, caplog):
    with cut_off_owner(tmp_path) as outage:
        outage.take_over_federation()
        outage.restart_owner()
        outage.owner.admin.suspend_federation("chain")
        assert "does not write it" in caplog.text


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
