"""A previous backup with rows that its federation lacks is named, stays, and loses only the erased rows."""

import shutil

import pytest

from fedkin.cluster.local.node_process import wait_until
from tests.archive.backup_checks import (
    Fleet,
    create_cluster,
    flip_bit,
    make_unreadable,
    restore_archive,
    set_faults,
)
from tests.archive.clusters import get_cluster_status
from tests.archive.test_continuous_backup import list_objects, wait_for_backfill, wait_for_backup
from tests.archive.test_damaged_restores import has_logged, keep_backup, sync_in_steps
from tests.archive.test_sparse_upload_ids import create_limited_cluster
from tests.archive.test_successive_backups import count_backups, wait_for_incomplete_backup
from tests.http.raw_client import RawClient, create_body
from tests.transfer import commands
from tests.transfer.commands import resume_federation, run_command

# The deletion job and the status see a ledger time that is ahead by the days in the file `days`.
LATER_CLOCK = """
import msgspec
from fedkin.server.backup import writer
async def confirm_progress(self, previous, progress, confirm=writer.BackupWriter._confirm_progress):
    path = Path(self._context.config.archive, "days")
    started_at_s = progress.started_at_s - 86_400 * int(path.read_text() if path.exists() else 0)
    await confirm(self, previous, msgspec.structs.replace(progress, started_at_s=started_at_s))
writer.BackupWriter._confirm_progress = confirm_progress
"""


def restore_file(cluster, path):
    run_command(cluster, "federation", "restore", path, "--replace")
    resume_federation(cluster, "chain")
    wait_until(lambda: has_logged(cluster, "backup_kept"), "the backup is judged")


def find_objects(archive, fleet, client_id, sequence):
    def has_payload(path):
        try:
            return not path.is_symlink() and fleet.create_body(client_id, sequence)[-16:] in path.read_bytes()
        except FileNotFoundError:  # Its replacement may be missing from the listing.
            return True

    return list(filter(has_payload, list_objects(archive, "segment")))


def erase_client(cluster, fleet, client_id, sequences):
    cluster.admin.erase_client("chain", client_id, confirm=client_id)
    wait_until(
        lambda: not any(find_objects(cluster.archive, fleet, client_id, each) for each in sequences),
        "no backup has the erased payloads",
    )


def check_previous_uploads(archive, fleet, keys, exit_code=0):
    """Return the output of the restore."""
    with create_cluster(archive) as rehearsal:
        output = restore_archive(rehearsal, "--previous", exit_code=exit_code)
        resume_federation(rehearsal, "chain", "--rehearsal")
        wait_for_backfill(rehearsal)
        for client_id, sequence in keys:
            upload = fleet.send_request(rehearsal, client_id, "GET", f"/uploads/{sequence}")
            assert upload.body.endswith(fleet.create_body(client_id, sequence)[-16:])
    return output


def test_status_names_a_kept_backup_until_the_longer_retention_has_passed(tmp_path):
    def list_remaining_days():
        kept_backups = get_cluster_status(cluster)["archive"]["kept_backups"]
        return [round(each["remaining_s"] / 86_400) for each in kept_backups]

    with create_cluster(archive := tmp_path / "archive", patch=LATER_CLOCK) as cluster:
        fleet = keep_backup(cluster, tmp_path / "file")
        (archive / "days").write_text("89")
        sync_in_steps(cluster, fleet, "b", "b", "b")
        assert count_backups(archive) == 2
        wait_until(lambda: list_remaining_days() == [1], "the status has the backup")
        assert min((archive / "backups").iterdir()).name in run_command(cluster, "cluster", "status")
        (archive / "days").write_text("91")
        fleet.sync_clients(cluster, "b")
        wait_until(lambda: count_backups(archive) == 1 and not list_remaining_days(), "it is deleted")


@pytest.mark.parametrize("defect", ["definition", "client page", "last manifest", "unfinished step"])
def test_erasure_reaches_a_kept_backup_with_a_defect(tmp_path, defect):
    with create_cluster(archive := tmp_path / "archive") as cluster:
        fleet = Fleet.create(cluster)
        run_command(cluster, "federation", "backup", "chain", tmp_path / "file")
        sync_in_steps(cluster, fleet, "b", "a", "c", "d")
        definition_path, manifest_paths = (
            list_objects(archive, "definition")[0],
            list_objects(archive, "manifest"),
        )
        restore_file(cluster, tmp_path / "file")
        if defect == "definition":
            definition_path.unlink()
        elif defect == "unfinished step":
            manifest_paths[-1].unlink()
        else:  # Those from the second upload of `a` on, with or without the last one.
            number = find_objects(archive, fleet, "a", 2)[0].name[:12]
            for path in manifest_paths[: -1 if defect == "client page" else None]:
                if path.name[:12] >= number:
                    flip_bit(path)
        erase_client(cluster, fleet, "d", [1])
        erase_client(cluster, fleet, "a", [1, 2])
    is_damaged = defect in ("client page", "last manifest")
    output = check_previous_uploads(archive, fleet, [("b", 2)], exit_code=4 * is_damaged)
    assert ("The latest state of some clients" in output) == (defect == "client page")
    assert ("The changes after round" in output) == (defect == "last manifest")


def test_erasure_reaches_objects_that_arrive_late_in_a_kept_backup(tmp_path):
    """The last step of a paused former owner has the number of the manifest that the erasure writes."""
    with create_cluster(archive := tmp_path / "archive") as cluster:
        fleet = Fleet.create(cluster)
        run_command(cluster, "federation", "backup", "chain", tmp_path / "file")
        sync_in_steps(cluster, fleet, "b", "a")
        run_command(cluster, "federation", "restore", tmp_path / "file", "--replace")
        (segment_path,) = find_objects(archive, fleet, "a", 2)
        late_paths = sorted(segment_path.parent.glob(f"{segment_path.name[:12]}.*"), reverse=True)
        for path in late_paths:
            path.rename(tmp_path / path.name)
        resume_federation(cluster, "chain")
        wait_until(lambda: has_logged(cluster, "backup_kept"), "the backup is judged")
        erase_client(cluster, fleet, "a", [1])
        for path in late_paths:
            (tmp_path / path.name).rename(path)
        wait_until(lambda: not find_objects(archive, fleet, "a", 2), "no backup has the late payload")
    check_previous_uploads(archive, fleet, [("b", 2)])


@pytest.mark.parametrize("damage", ["payload", "rows"])
def test_erasure_keeps_the_intact_uploads_of_a_damaged_segment(tmp_path, damage):
    with create_cluster(archive := tmp_path / "archive") as cluster:
        fleet = Fleet.create(cluster)
        run_command(cluster, "federation", "backup", "chain", tmp_path / "file")
        wait_for_backup(cluster)
        set_faults(archive, kind="error", method="write_stream", suffix="", count=10**9)
        fleet.sync_clients(cluster, "abcc")
        set_faults(archive)
        wait_for_backup(cluster)
        restore_file(cluster, tmp_path / "file")
        (path,) = find_objects(archive, fleet, "c", 2)
        assert find_objects(archive, fleet, "a", 2) == find_objects(archive, fleet, "b", 2) == [path]
        flip_bit(path, -1 if damage == "rows" else path.read_bytes().index(fleet.create_body("c", 2)[-16:]))
        erase_client(cluster, fleet, "a", [1, 2])
    output = check_previous_uploads(archive, fleet, [("b", 2), ("c", 3)], exit_code=4)
    assert (path.name if damage == "rows" else "uploads 2 of c") in output


def test_unreadable_segment_delays_only_its_own_erasure(tmp_path):
    def get_errors():
        return str(get_cluster_status(cluster)["archive"]["backup_errors"])

    with create_cluster(archive := tmp_path / "archive") as cluster:
        fleet = Fleet.create(cluster)
        run_command(cluster, "federation", "backup", "chain", tmp_path / "file")
        sync_in_steps(cluster, fleet, "a", "b", "a")
        restore_file(cluster, tmp_path / "file")
        (path,) = find_objects(archive, fleet, "a", 3)
        shutil.copy(path, tmp_path / "segment")
        make_unreadable(path)
        erase_client(cluster, fleet, "a", [1, 2])
        wait_until(lambda: path.name in get_errors(), "the status names the object")
        (tmp_path / "segment").replace(path)
        wait_until(lambda: not path.exists(), "the erasure reaches it")
    check_previous_uploads(archive, fleet, [("b", 1), ("b", 2)])


def test_erasure_reaches_a_kept_backup_that_was_being_rewritten(tmp_path):
    with create_limited_cluster(archive := tmp_path / "archive", 2**40) as cluster:
        fleet = Fleet.create(cluster)
        run_command(cluster, "federation", "backup", "chain", tmp_path / "file")
        sync_in_steps(cluster, fleet, "ab", "ab", "abc")
        (archive / "stall").touch()
        list_objects(archive, "definition")[0].unlink()
        fleet.sync_clients(cluster, "b")
        wait_for_incomplete_backup(cluster)
        run_command(cluster, "federation", "restore", tmp_path / "file", "--replace")
        (archive / "stall").unlink()
        resume_federation(cluster, "chain")
        wait_for_backup(cluster)
        erase_client(cluster, fleet, "a", range(1, 5))
    check_previous_uploads(archive, fleet, [key for key in fleet.rows if key[0] != "a"])


def test_erased_client_without_an_upload_keeps_its_first_sequence(tmp_path):
    with create_cluster(archive := tmp_path / "archive") as cluster:
        fleet = Fleet.create(cluster)
        options = "--like", "a", "--output-directory", tmp_path / "credentials"
        run_command(cluster, "client", "enroll", "chain", "copy", *options)
        run_command(cluster, "federation", "backup", "chain", tmp_path / "file")
        sync_in_steps(cluster, fleet, "a")
        restore_file(cluster, tmp_path / "file")
        cluster.admin.erase_client("chain", "copy", confirm="copy")
        kept_directory = min((archive / "backups").iterdir())
        wait_until(lambda: list(kept_directory.glob(f"*.{'0' * 16}.manifest")), "the erasure reaches it")
        restore_archive(cluster, "--previous", "--replace", "--accept-missing")
        resume_federation(cluster, "chain")
        wait_for_backfill(cluster)
        token = cluster.admin.rotate_client("chain", "copy").token
        client = RawClient(cluster, token, "/v1/federations/chain/clients/copy")
        assert client.send("GET", "/models/1/lineage").status == 410
        assert client.send("GET", "/model").status == 200
        assert client.send("PUT", "/uploads/1?return=model", create_body(1, 4)).status == 200


def test_status_gives_each_kept_backup_its_own_command(tmp_path):
    with create_cluster(tmp_path / "archive") as cluster:
        fleet = keep_backup(cluster, tmp_path / "file")
        sync_in_steps(cluster, fleet, "b")
        restore_file(cluster, tmp_path / "file")
        wait_until(lambda: len(get_cluster_status(cluster)["archive"]["kept_backups"]) == 2, "both are kept")
        lines = [each for each in commands.get_status(cluster).splitlines() if each.startswith("KEPT")]
        lines.sort(key=lambda each: each.partition("previous backup")[2])
        assert [each.count("--previous") for each in lines] == [2, 1]
