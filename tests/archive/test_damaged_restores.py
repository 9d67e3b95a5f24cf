"""A restore checks before it deletes, says what it leaves out, and leads to no deletion of the only copy."""

import itertools
import shutil

import pytest

from fedkin.client.transfer.archive_restore import restore_from_archive
from fedkin.cluster.local.node_process import wait_until
from tests.archive.backup_checks import (
    Fleet,
    create_cluster,
    flip_bit,
    make_unreadable,
    restore_archive,
    restore_rehearsal,
    set_faults,
)
from tests.archive.clusters import get_cluster_status, kill_nodes, send_admin_request, unmount_archive
from tests.archive.test_continuous_backup import list_objects, wait_for_backfill, wait_for_backup
from tests.archive.test_successive_backups import count_backups
from tests.transfer.commands import resume_federation, run_command, suspend_federation

BLOCKED_IMPORT = """
from fedkin.server.backup.restorer import Restorer
async def import_required_uploads(self, source, original=Restorer._import_required_uploads):
    if Path({path!r}).exists():
        raise ObjectStoreError("the import is blocked")
    return await original(self, source)
Restorer._import_required_uploads = import_required_uploads
"""


def sync_in_steps(cluster, fleet, *groups):
    for client_ids in groups:
        wait_for_backup(cluster)
        fleet.sync_clients(cluster, client_ids)
    wait_for_backup(cluster)


def flip_payload_bit(archive, fleet, client_id, sequence):
    payload = fleet.create_body(client_id, sequence)[-16:]
    for path in (each for each in list_objects(archive, "segment") if payload in each.read_bytes()):
        flip_bit(path, path.read_bytes().index(payload))


def has_logged(cluster, event):
    return event in cluster.get_log_path(0).read_text()


@pytest.mark.parametrize("kind", ["manifest", "definition"])
def test_damage_in_a_superseded_or_copied_object_loses_nothing(tmp_path, kind):
    with create_cluster(archive := tmp_path / "archive") as cluster:
        sync_in_steps(cluster, fleet := Fleet.create(cluster), "abc", "abc")
        flip_bit(list_objects(archive, kind)[0])
        restore_archive(cluster, "--replace")
        resume_federation(cluster, "chain")
        fleet.check_rows(cluster)


@pytest.mark.parametrize("damage", ["latest payload", "old payload", "last manifest", "last rows"])
def test_damaged_backup_replaces_nothing_and_its_restore_names_the_loss(tmp_path, damage):
    with create_cluster(archive := tmp_path / "archive") as owner, create_cluster(archive) as restored:
        sync_in_steps(owner, fleet := Fleet.create(owner), "abc", "abc", "b", "a")
        manifest_paths = list_objects(archive, "manifest")
        if damage.endswith("payload"):
            flip_payload_bit(archive, fleet, "b", 4 if damage == "latest payload" else 1)
        else:
            flip_bit(manifest_paths[-1 if damage == "last manifest" else -2])
        expected = {"old payload": "1 of b", "last manifest": manifest_paths[-1].name}.get(damage, "4 of b")
        assert "--accept-missing" in restore_archive(owner, "--replace", exit_code=1)
        path = f"/archive-restore?replaces={owner.admin.get_phase('chain').history_id}"
        assert send_admin_request(owner, "PUT", path).status == 409
        fleet.check_rows(owner)
        kill_nodes(owner)

        assert expected in restore_archive(restored, exit_code=4)
        assert expected in run_command(restored, "federation", "restore-report", "chain")
        if damage == "old payload":
            resume_federation(restored, "chain")
        else:
            assert "--accept-missing" in resume_federation(restored, "chain", exit_code=1)
            resume_federation(restored, "chain", "--accept-missing")
        fleet.check_rows(restored, [("a", 3), ("c", 3)])
        wait_until(lambda: has_logged(restored, "backup_kept"), "the source is judged")
        assert count_backups(archive) == 2
        if damage == "latest payload":  # Only the source can have the omitted upload.
            suspend_federation(restored, "chain")
            resume_federation(restored, "chain")
            wait_until(lambda: has_logged(restored, "backup_deleted"), "its own first backup is deleted")
            assert count_backups(archive) == 2


@pytest.mark.parametrize("kind", ["segment", "manifest"])
def test_restore_with_accept_missing_omits_an_unreadable_object(tmp_path, kind):
    with create_cluster(archive := tmp_path / "archive") as owner:
        sync_in_steps(owner, fleet := Fleet.create(owner), "abc", "abc", "abc", "c")
    make_unreadable(path := list_objects(archive, kind)[0 if kind == "segment" else -1])
    with create_cluster(archive) as cluster:
        assert path.name in restore_archive(cluster, "--accept-missing")
        resume_federation(cluster, "chain", "--accept-missing")
        fleet.check_rows(cluster, itertools.product("abc", (3, 4)))


def test_import_that_restarts_from_a_later_manifest_keeps_accept_missing(tmp_path):
    (blocker_path := tmp_path / "blocker").touch()
    patch = BLOCKED_IMPORT.format(path=str(blocker_path))
    with create_cluster(archive := tmp_path / "archive", patch=patch) as cluster:
        with create_cluster(archive) as owner:
            sync_in_steps(owner, fleet := Fleet.create(owner), "abc", "abc")
            assert send_admin_request(cluster, "PUT", "/archive-restore?accepts_missing=1").status == 204
            wait_until(lambda: cluster.admin.get_phase("chain").backfill, "the import has its base")
            history_id = cluster.admin.get_phase("chain").history_id
            sync_in_steps(owner, fleet, "abc")
        make_unreadable(path := list_objects(archive, "segment")[0])
        blocker_path.unlink()
        wait_until(lambda: cluster.admin.get_phase("chain").phase == "suspended", "the import ends")
        assert cluster.admin.get_phase("chain").history_id != history_id
        wait_for_backfill(cluster)
        assert path.name in run_command(cluster, "federation", "restore-report", "chain")


def test_backfill_waits_for_an_unreadable_object_until_the_operator_accepts_its_loss(tmp_path):
    def wait_for_error(text):
        wait_until(lambda: text in str(get_cluster_status(cluster)["archive"]["backup_errors"]), text)
        assert cluster.admin.get_phase("chain").backfill

    with create_cluster(archive := tmp_path / "archive") as owner:
        sync_in_steps(owner, fleet := Fleet.create(owner), "abc", "abc", "abc")
    make_unreadable(path := list_objects(archive, "segment")[0])
    with create_cluster(archive) as cluster:
        restore_from_archive(cluster.admin, "chain")
        resume_federation(cluster, "chain")
        wait_for_error(path.name)
        assert "without --replace" in restore_archive(cluster, "--replace", "--accept-missing", exit_code=1)
        with unmount_archive(cluster):  # An outage of the whole archive is no reason to omit an object.
            assert send_admin_request(cluster, "PUT", "/archive-restore?accepts_missing=1").status == 204
            wait_for_error("chain: cannot")
        assert path.name in restore_archive(cluster, "--accept-missing")
        fleet.check_rows(cluster, itertools.product("abc", (3, 4)))
        assert len(cluster.admin.get_restore_report("chain").omissions) == 1


def test_backup_that_is_far_behind_replaces_only_after_a_statement(tmp_path):
    patch = "from fedkin.server.backup import restore_start; restore_start.MAX_BACKUP_LAG_S = 1"
    with create_cluster(archive := tmp_path / "archive", patch=patch) as cluster:
        sync_in_steps(cluster, fleet := Fleet.create(cluster))
        set_faults(archive, kind="error", method="write_stream", suffix="", count=10**9)
        fleet.sync_clients(cluster, "a")
        wait_until(lambda: get_cluster_status(cluster)["archive"]["backup_lags_s"]["chain"] > 2, "it lags")
        assert "lacks the last" in restore_archive(cluster, "--replace", exit_code=1)
        fleet.check_rows(cluster)
        restore_archive(cluster, "--replace", "--accept-missing")
        assert cluster.admin.get_phase("chain").phase == "suspended"


def test_repeated_restore_never_passes_for_a_new_one(tmp_path):
    with create_cluster(archive := tmp_path / "archive") as owner, create_cluster(archive) as standby:
        sync_in_steps(owner, fleet := Fleet.create(owner))
        assert "Restored" in restore_archive(standby)
        assert "Restored" not in restore_archive(standby)
        sync_in_steps(owner, fleet, "a")
        assert "pass --replace" in restore_archive(standby, exit_code=1)
        restore_archive(standby, "--replace")
        resume_federation(standby, "chain", "--rehearsal")
        fleet.check_rows(standby)


def test_previous_backup_stays_if_an_old_segment_was_missing_during_the_restore(tmp_path):
    with create_cluster(archive := tmp_path / "archive") as owner:
        sync_in_steps(owner, fleet := Fleet.create(owner), "abc", "abc")
    hidden_path = shutil.move(path := list_objects(archive, "segment")[0], tmp_path / "hidden")
    with create_cluster(archive) as restored:
        assert path.name in restore_archive(restored, exit_code=4)
        shutil.move(hidden_path, path)
        resume_federation(restored, "chain")
        wait_until(lambda: has_logged(restored, "backup_kept"), "the source is judged")
        restore_archive(restored, "--previous", "--replace")
        resume_federation(restored, "chain")
        fleet.check_rows(restored)


def test_previous_backup_is_deleted_once_its_successor_has_its_rows(tmp_path):
    with create_cluster(tmp_path / "archive") as cluster:
        sync_in_steps(cluster, fleet := Fleet.create(cluster), "abc")
        suspend_federation(cluster, "chain")
        resume_federation(cluster, "chain")
        wait_until(lambda: has_logged(cluster, "backup_deleted"), "the previous backup is deleted")
        restore_archive(cluster, "--replace")
        resume_federation(cluster, "chain")
        fleet.check_rows(cluster)


def test_restore_keeps_the_latest_upload_that_a_rollback_has_replaced(tmp_path):
    with create_cluster(archive := tmp_path / "archive") as owner:
        fleet = Fleet.create(owner, "aaa")
        round_id = fleet.rows["a", 2]["receipt"]["round_id"]
        run_command(owner, "federation", "rollback", "chain", "--to-round", round_id, "--confirm", "chain")
        fleet.sync_clients(owner, "bb")
        owner.admin.update_settings("chain", {"upload_retention_s": 1})
        wait_until(lambda: fleet.send_request(owner, "a", "GET", "/uploads/1").status == 410, "it expires")
        fleet.sync_clients(owner, "b")
        wait_until(lambda: fleet.send_request(owner, "b", "GET", "/uploads/2").status == 410, "it expires")
        fleet.sync_clients(owner, "b")
        wait_for_backup(owner)
    with create_cluster(archive) as rehearsal:
        restore_rehearsal(rehearsal)
        wait_for_backfill(rehearsal)
        assert fleet.send_request(rehearsal, "a", "GET", "/uploads/3").status == 200


def test_restore_keeps_the_expired_inputs_of_a_model_with_an_erased_input(tmp_path):
    # As if the erasure were interrupted before it rebuilds the models.
    patch = """
from fedkin.server.operations.credentials import CredentialService
CredentialService.list_dependent_ids = lambda *_: []
"""
    with create_cluster(archive := tmp_path / "archive", patch=patch) as owner:
        fleet = Fleet.create(owner, "abcabca")
        inputs = {(each["client_id"], each["sequence"]) for each in fleet.rows["a", 3]["model"]["lineage"]}
        assert {("b", 2), ("c", 2)} <= inputs
        fleet.sync_clients(owner, "bbc")
        owner.admin.erase_client("chain", "c", confirm="c")
        owner.admin.update_settings("chain", {"upload_retention_s": 1})
        wait_until(lambda: fleet.send_request(owner, "b", "GET", "/uploads/3").status == 410, "it expires")
        fleet.sync_clients(owner, "b")
        wait_for_backup(owner)
        assert fleet.send_request(owner, "b", "GET", "/uploads/2").status == 200
    with create_cluster(archive) as restored:
        restore_archive(restored)
        resume_federation(restored, "chain")
        wait_for_backfill(restored)
        assert fleet.send_request(restored, "b", "GET", "/uploads/2").status == 200


@pytest.mark.parametrize("client_id", ["b", "a"])
def test_client_page_that_is_damaged_after_the_import_costs_no_unreported_row(tmp_path, client_id):
    """The page with the last row of `a` is the last manifest."""
    patch = """
from fedkin.server.backup.restorer import Restorer
async def restore_backup(self, has_turn, restore=Restorer.restore_backup):
    while self._get_federation().lifecycle.phase != "importing" and Path(self._store.url, "stall").exists():
        await asyncio.sleep(0.1)
    await restore(self, has_turn)
Restorer.restore_backup = restore_backup
"""
    with create_cluster(archive := tmp_path / "archive") as owner:
        sync_in_steps(owner, fleet := Fleet.create(owner), "bbbb", "aaaa")
    (archive / "stall").touch()
    with create_cluster(archive, patch=patch) as restored:
        restore_from_archive(restored.admin, "chain")
        payload = fleet.create_body(client_id, 5)[-16:]
        (number,) = (
            each.name[:12] for each in list_objects(archive, "segment") if payload in each.read_bytes()
        )
        for path in (each for each in list_objects(archive, "manifest") if each.name[:12] == number):
            flip_bit(path)
        (archive / "stall").unlink()
        resume_federation(restored, "chain")
        wait_for_backfill(restored)
        omissions = restored.admin.get_restore_report("chain").omissions
        assert ["their manifest is lost" in each.description for each in omissions] == [True] * (
            client_id == "a"
        )
        fleet.check_rows(restored, [key for key in fleet.rows if key[0] != "a" or client_id != "a"])


def test_replacement_by_the_same_file_imports_it_again(tmp_path):
    with create_cluster(tmp_path / "archive") as cluster:
        Fleet.create(cluster)
        run_command(cluster, "federation", "backup", "chain", tmp_path / "file")
        history_ids = set()
        for _ in range(2):
            run_command(cluster, "federation", "restore", tmp_path / "file", "--replace")
            history_ids.add(cluster.admin.get_phase("chain").history_id)
        assert len(history_ids) == 2


def test_earlier_claim_replaces_nothing_while_the_first_manifest_is_pending(tmp_path):
    with create_cluster(archive := tmp_path / "archive") as cluster:
        fleet = Fleet.create(cluster)
        suspend_federation(cluster, "chain")
        wait_for_backup(cluster)
        set_faults(archive, kind="error", method="write_stream", suffix="", count=10**9)
        resume_federation(cluster, "chain")
        fleet.sync_clients(cluster, "a")
        cluster.stop_node(0)
        cluster.start_node(0)
        assert "--accept-missing" in restore_archive(cluster, "--replace", exit_code=1)
        fleet.check_rows(cluster)


@pytest.mark.parametrize("cause", ["resume", "damage", "creation"])
def test_restart_does_not_reset_the_lag_of_a_backup_without_a_manifest(tmp_path, cause):
    def get_lag_s():
        return get_cluster_status(cluster)["archive"]["backup_lags_s"]["chain"]

    patch = "from fedkin.server.backup import scrub; scrub.SCRUB_INTERVAL_S = 1"
    with create_cluster(archive := tmp_path / "archive", patch=patch) as cluster:
        if cause != "creation":
            Fleet.create(cluster)
            wait_for_backup(cluster)
        if cause == "resume":  # It would wait for the failing backup.
            suspend_federation(cluster, "chain")
        set_faults(archive, kind="error", method="write_stream", suffix="", count=10**9)
        if cause == "creation":
            Fleet.create(cluster)
        elif cause == "resume":
            resume_federation(cluster, "chain")
        else:
            flip_bit(list_objects(archive, "definition")[0])
            wait_until(lambda: has_logged(cluster, "backup_damaged"), "the damage is found")
        wait_until(lambda: get_lag_s() > 20, "it lags", 60)
        cluster.stop_node(0)
        cluster.start_node(0)
        assert get_lag_s() > 10  # The ledger's time marks are a few seconds apart.


def keep_backup(cluster, file_path):
    """Restore an older file, so that the continuous backup with the second upload of `a` is kept."""
    fleet = Fleet.create(cluster)
    run_command(cluster, "federation", "backup", "chain", file_path)
    sync_in_steps(cluster, fleet, "a")
    run_command(cluster, "federation", "restore", file_path, "--replace")
    resume_federation(cluster, "chain")
    wait_until(lambda: has_logged(cluster, "backup_kept"), "the backup is judged")
    return fleet


def test_kept_backup_replaces_nothing_if_the_current_one_has_lost_its_manifests(tmp_path):
    with create_cluster(archive := tmp_path / "archive") as cluster:
        sync_in_steps(cluster, fleet := keep_backup(cluster, tmp_path / "file"), "b")
        set_faults(archive, kind="error", method="write_stream", suffix="", count=10**9)
        for path in max((archive / "backups").iterdir()).glob("*.manifest"):
            path.unlink()
        assert "--accept-missing" in restore_archive(cluster, "--replace", exit_code=1)
        fleet.check_rows(cluster, [("b", 2)])


def test_erasure_removes_the_partial_objects_of_a_kept_backup(tmp_path):
    with create_cluster(archive := tmp_path / "archive") as cluster:
        fleet = keep_backup(cluster, tmp_path / "file")
        path = min((archive / "backups").iterdir()) / ".interrupted.segment.0.tmp"
        path.write_bytes(fleet.create_body("a", 3))
        cluster.admin.erase_client("chain", "a", confirm="a")
        wait_until(lambda: not path.exists(), "the partial object is deleted")
        assert count_backups(archive) == 2


@pytest.mark.parametrize("damage", ["rows", "payload"])
def test_erasure_reaches_a_kept_backup_that_is_damaged(tmp_path, damage):
    with create_cluster(archive := tmp_path / "archive") as cluster:
        fleet = Fleet.create(cluster)
        run_command(cluster, "federation", "backup", "chain", tmp_path / "file")
        sync_in_steps(cluster, fleet, "a", "a", "b", "c")
        paths = list_objects(archive, "segment")
        run_command(cluster, "federation", "restore", tmp_path / "file", "--replace")
        resume_federation(cluster, "chain")
        wait_until(lambda: has_logged(cluster, "backup_kept"), "the backup is judged")
        damaged_path, intact_path = (
            next(each for each in paths if fleet.create_body("a", sequence)[-16:] in each.read_bytes())
            for sequence in (2, 3)
        )
        flip_bit(damaged_path, -1 if damage == "rows" else 0)
        cluster.admin.erase_client("chain", "a", confirm="a")
        wait_until(lambda: not (damaged_path.exists() or intact_path.exists()), "both segments are erased")
        wait_for_backup(cluster)
    with create_cluster(archive) as rehearsal:
        output = restore_archive(rehearsal, "--previous", exit_code=4 if damage == "rows" else 0)
        assert (damaged_path.name in output) == (damage == "rows")
        resume_federation(rehearsal, "chain", "--rehearsal")
        wait_for_backfill(rehearsal)
        for client_id in "bc":
            upload = fleet.send_request(rehearsal, client_id, "GET", "/uploads/2")
            assert upload.body.endswith(fleet.create_body(client_id, 2)[-16:])
