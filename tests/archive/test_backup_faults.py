"""A backup that the status calls current restores whole, whichever of its requests has failed."""

import itertools
import random
import shutil
import time

import pytest

from fedkin.cluster.local.node_process import wait_until
from fedkin.server.runtime.jobs import rank_nodes
from tests.archive.backup_checks import (
    ATTEMPT_COUNT,
    Fleet,
    create_cluster,
    flip_bit,
    has_fault_fired,
    make_unreadable,
    restore_archive,
    restore_rehearsal,
    set_faults,
)
from tests.archive.clusters import get_cluster_status, kill_nodes, unmount_archive
from tests.archive.faulty_node import KINDS
from tests.archive.test_continuous_backup import list_objects, wait_for_backup
from tests.archive.test_damaged_restores import sync_in_steps
from tests.archive.test_sparse_upload_ids import create_limited_cluster
from tests.transfer.commands import resume_federation

# As release 0.5.0 did after a failed write, it confirms manifests without their client rows.
EARLIER_WRITER = """
from fedkin.server.backup import formats, writer
from fedkin.protocol import archive
writer.VERIFIED_NONCE_PREFIX, archive.BackupProgress.is_verified = "", True
writer.ClientPage = lambda rows, manifest: formats.ClientPage(
    [] if Path(sys.argv[-1]).parents[2].joinpath("broken").exists() else rows, manifest
)
"""


@pytest.mark.parametrize("count", [1, ATTEMPT_COUNT])
@pytest.mark.parametrize("kind", KINDS)
def test_confirmed_manifest_has_all_rows_whichever_request_fails(tmp_path, kind, count):
    with create_cluster(archive := tmp_path / "archive") as owner, create_cluster(archive) as rehearsal:
        fleet = Fleet.create(owner)
        for index in itertools.count(1):
            wait_for_backup(owner)
            set_faults(archive, kind=kind, index=index, count=count)
            fleet.sync_clients(owner, ["abc"[index % 3], f"new-{index}"])
            wait_for_backup(owner)
            has_fired = has_fault_fired(archive)
            set_faults(archive)
            restore_rehearsal(rehearsal)
            fleet.check_rows(rehearsal)
            if not has_fired:
                break
        assert index > 2
        assert count > 1 or "backup_damaged" not in owner.get_log_path(0).read_text()


@pytest.mark.parametrize(("kind", "count"), [("error", 1), ("missing", 1), ("lost_reply", ATTEMPT_COUNT)])
def test_restore_has_all_rows_whichever_request_fails_once(tmp_path, kind, count):
    with create_cluster(archive := tmp_path / "archive") as owner:
        fleet = Fleet.create(owner, "abab")
        wait_for_backup(owner)
    with create_cluster(archive) as rehearsal:
        for index in itertools.count(1):
            set_faults(archive, kind=kind, index=index, count=count)
            restore_rehearsal(rehearsal)
            fleet.check_rows(rehearsal)
            if not has_fault_fired(archive):
                break
        assert index > 5


def test_sites_with_a_flaky_archive_and_paused_nodes_lose_no_backed_up_row(tmp_path):
    archive, generator, fleet = tmp_path / "archive", random.Random(53), None
    set_faults(archive, rate=0.15)
    for _ in range(2):
        with create_cluster(archive, 3) as cluster:
            if fleet:
                restore_archive(cluster)
                resume_federation(cluster, "chain")
                fleet.check_rows(cluster)
            fleet = fleet or Fleet.create(cluster, "abcdef")
            for paused_index in generator.sample(range(3), 2):
                fleet.sync_clients(cluster, generator.sample("abcdef", 3))
                cluster.pause_node(paused_index)
                for _ in range(3):
                    fleet.sync_clients(cluster, generator.sample("abcdef", 2), (paused_index + 1) % 3)
                    time.sleep(generator.random())
                cluster.resume_node(paused_index)
            for _ in range(8):  # No later manifest repeats the row of such a client.
                fleet.sync_clients(cluster, [f"single-{len(fleet.tokens)}"])
                wait_for_backup(cluster)
            kill_nodes(cluster)
    with create_cluster(archive) as cluster:
        restore_rehearsal(cluster)
        fleet.check_rows(cluster)


def test_backup_without_client_rows_is_not_current_and_heals_after_an_upgrade(tmp_path):
    archive, directory = tmp_path / "archive", tmp_path / "cluster"
    with create_cluster(archive, patch=EARLIER_WRITER, directory=directory) as cluster:
        fleet = Fleet.create(cluster)
        wait_for_backup(cluster)
        (tmp_path / "broken").touch()
        fleet.sync_clients(cluster, "ad")
        wait_for_backup(cluster)
    with create_cluster(archive) as rehearsal:
        # Without the cluster, the rest of the backup is restored, and no retry finds a second receipt.
        output = restore_archive(rehearsal, exit_code=4)
        assert "it has 3 clients, expected 4" in output and "2 of a" in output and "1 of d" in output
        resume_federation(rehearsal, "chain", "--rehearsal")
        assert fleet.send_request(rehearsal, "d", "GET", "/uploads/1").status == 404
        assert fleet.send_request(rehearsal, "d", "PUT", "/uploads/1", fleet.create_body("d", 1)).status < 300
        set_faults(archive, kind="error", method="write_stream", suffix="", count=10**9)
        with create_cluster(archive, directory=directory) as cluster:
            status = get_cluster_status(cluster)["archive"]
            assert status["backup_lags_s"]["chain"] > 0 and status["incomplete_backups"] == ["chain"]
            set_faults(archive)
            wait_for_backup(cluster)
        restore_rehearsal(rehearsal)
        fleet.check_rows(rehearsal)


def test_nothing_is_confirmed_below_an_empty_mount_point(tmp_path):
    # The archiver's probes must not notice it first.
    patch = """
from fedkin.server.archive.archiver import Archiver
async def run_cycle(self, run_cycle=Archiver._run_cycle):
    while not Path(self.objects.store.url, "identity").exists() and self._context.state.federations:
        await asyncio.sleep(0.01)
    await run_cycle(self)
Archiver._run_cycle = run_cycle
"""
    with create_cluster(archive := tmp_path / "archive", patch=patch) as cluster:
        fleet = Fleet.create(cluster)
        wait_for_backup(cluster)
        with unmount_archive(cluster):
            archive.mkdir()
            fleet.sync_clients(cluster, "a")
            wait_until(
                lambda: list_objects(archive) or "replaced" in str(get_cluster_status(cluster)["archive"]),
                "the writer has run",
            )
            assert not list_objects(archive)
            shutil.rmtree(archive)
        wait_for_backup(cluster)
    with create_cluster(archive) as rehearsal:
        restore_rehearsal(rehearsal)
        fleet.check_rows(rehearsal)


@pytest.mark.parametrize("kind", ["segment", "manifest", "definition"])
def test_scrub_rewrites_damage_while_the_cluster_has_the_rows(tmp_path, kind):
    patch = "from fedkin.server.backup import scrub; scrub.SCRUB_INTERVAL_S = 1"
    with create_cluster(archive := tmp_path / "archive", patch=patch) as cluster:
        fleet = Fleet.create(cluster, upload_retention_s=3600)
        wait_for_backup(cluster)
        fleet.sync_clients(cluster, "a")
        wait_for_backup(cluster)
        flip_bit(path := list_objects(archive, kind)[0], 0)
        wait_until(lambda: not path.exists(), "the object is replaced")
        wait_for_backup(cluster)
        assert "backup_damaged" in cluster.get_log_path(0).read_text()
        assert get_cluster_status(cluster)["archive"]["backup_check_ages_s"].keys() == {"chain"}
    with create_cluster(archive) as rehearsal:
        restore_rehearsal(rehearsal)
        fleet.check_rows(rehearsal)


def test_backlog_is_committed_in_parts_that_a_restore_skips(tmp_path):
    # Each part outlasts the interval, and the file `stall` fails the page with the clients.
    patch = """
async def copy_part(self, copy_part=draft.Draft.copy_backlog_part):
    return await copy_part(self) and await asyncio.sleep(0.6, True)
async def copy_page(self, copy_page=draft.Draft.copy_page):
    if Path(self._context.config.archive, "stall").exists():
        raise ObjectStoreError("the page is stalled")
    return await copy_page(self)
draft.Draft.copy_backlog_part, draft.Draft.copy_page = copy_part, copy_page
"""
    with (
        create_cluster(archive := tmp_path / "archive", patch=patch) as owner,
        create_cluster(archive) as rehearsal,
    ):
        fleet = Fleet.create(owner, size=100_000)
        wait_for_backup(owner)
        backed_up_keys, manifest_count = list(fleet.rows), len(list_objects(archive, "manifest"))
        (archive / "stall").touch()
        fleet.sync_clients(owner, "abc" * 3)
        wait_until(
            lambda: len(list_objects(archive, "manifest")) >= manifest_count + 4, "the parts are confirmed"
        )
        assert get_cluster_status(owner)["archive"]["backup_lags_s"]["chain"] > 0
        restore_rehearsal(rehearsal)
        fleet.check_rows(rehearsal, backed_up_keys)
        assert fleet.send_request(rehearsal, "a", "GET", "/uploads/2").status == 404
        (archive / "stall").unlink()
        wait_for_backup(owner)
        restore_rehearsal(rehearsal)
        fleet.check_rows(rehearsal)


def test_expired_payloads_are_freed_while_no_new_upload_fits(tmp_path):
    patch = """
async def copy_page(self, copy_page=draft.Draft.copy_page):
    if Path(self._context.config.archive, "full").exists():
        raise ObjectStoreError("no space left on device")
    return await copy_page(self)
draft.Draft.copy_page = copy_page
"""
    with create_cluster(archive := tmp_path / "archive", patch=patch) as owner:
        fleet = Fleet.create(owner, "a" * 20, size=10_000)
        wait_for_backup(owner)
        (archive / "full").touch()
        fleet.sync_clients(owner, "a")
        owner.admin.update_settings("chain", {"upload_retention_s": 1})

        def is_freed():
            try:
                return sum(path.stat().st_size for path in list_objects(archive, "segment")) < 3 * 40_000
            except FileNotFoundError:
                return False

        wait_until(is_freed, "the expired payloads are deleted")
    with create_cluster(
        archive
    ) as rehearsal:  # The last usable manifest requires an upload that has expired.
        restore_rehearsal(rehearsal)
        fleet.check_rows(rehearsal, [("a", 20)])


def test_other_node_continues_the_backup_of_a_node_whose_steps_hang(tmp_path):
    patch = """
from fedkin.server.runtime.jobs import rank_nodes
async def copy_page(self, copy_page=draft.Draft.copy_page):
    if self._context.config.node_index == rank_nodes(((0, True), (1, True), (2, True)), "chain")[0]:
        await asyncio.sleep(3600)
    return await copy_page(self)
draft.Draft.copy_page = copy_page
"""
    with create_cluster(archive := tmp_path / "archive", 3, patch) as cluster:
        fleet = Fleet.create(cluster)
        wait_for_backup(cluster)
        kill_nodes(cluster)
    with create_cluster(archive) as rehearsal:
        restore_rehearsal(rehearsal)
        fleet.check_rows(rehearsal)


@pytest.mark.parametrize("reader", ["scrub", "compaction"])
def test_unreadable_segment_stops_no_backup_and_is_replaced(tmp_path, reader):
    patch = "from fedkin.server.backup import scrub; scrub.SCRUB_INTERVAL_S = 1" * (reader == "scrub")
    with create_cluster(archive := tmp_path / "archive", patch=patch) as cluster:
        fleet = Fleet.create(cluster, upload_retention_s=3600)
        wait_for_backup(cluster)
        make_unreadable(path := list_objects(archive, "segment")[0])
        if reader == "compaction":
            cluster.admin.erase_client("chain", "c", confirm="c")
        fleet.sync_clients(cluster, "a")
        wait_until(lambda: not path.is_symlink(), "the object is replaced")
        wait_for_backup(cluster)
        assert "backup_damaged" in cluster.get_log_path(0).read_text()
    with create_cluster(archive) as rehearsal:
        restore_rehearsal(rehearsal)
        fleet.check_rows(rehearsal, [("a", 1), ("b", 1), ("a", 2)] if reader == "compaction" else None)


def test_unreadable_last_manifest_stops_no_backup_after_a_restart(tmp_path):
    with create_limited_cluster(archive := tmp_path / "archive", 2**40) as cluster:
        sync_in_steps(cluster, fleet := Fleet.create(cluster), "abc")
        cluster.stop_node(0)
        make_unreadable(list_objects(archive, "manifest")[-1])
        cluster.start_node(0)
        sync_in_steps(cluster, fleet, "a")
    with create_cluster(archive) as rehearsal:
        restore_rehearsal(rehearsal)
        fleet.check_rows(rehearsal)


@pytest.mark.parametrize("is_killed", [False, True])
def test_manifest_of_a_paused_writer_displaces_no_confirmed_one(tmp_path, is_killed):
    # With the file `pause`, a writer stops before its next manifest, which gets the last name of its number.
    patch = f"""
from fedkin.server.backup import service
service.PROGRESS_TIMEOUT_S = 4
async def write_value(self, kind, value, prefix="", write=draft.Draft.write_value):
    root = Path(self._context.config.archive)
    if kind != "manifest" or not (root / "pause").exists():
        return await write(self, kind, value, prefix)
    (root / "pause").rename(root / "paused")
    while (root / "paused").exists():
        await asyncio.sleep(0.1)
    name = await write(self, kind, value, prefix + "f" * 16)
    (root / "written").write_text(name)
    service.BackupWriter.is_idle = lambda self: True  # As if it had lost its turn.
    return await asyncio.sleep(3600 * {is_killed}, name)
draft.Draft.write_value = write_value
"""
    with create_cluster(archive := tmp_path / "archive", 3, patch) as cluster:
        fleet = Fleet.create(cluster)
        wait_for_backup(cluster)
        (archive / "pause").touch()
        cluster.create_credentials("chain", ["new"])  # This step writes only a manifest.
        wait_until((archive / "paused").exists, "the writer is paused")
        fleet.sync_clients(cluster, "a")
        wait_for_backup(cluster)
        (archive / "paused").unlink()
        wait_until((archive / "written").exists, "the late manifest is written")
        if not is_killed:
            name = (archive / "written").read_text
            wait_until(lambda: name() and not list(archive.glob(f"backups/*/{name()}")), "it is deleted")
        kill_nodes(cluster)
    with create_cluster(archive) as rehearsal:
        restore_rehearsal(rehearsal)
        fleet.check_rows(rehearsal)


def test_node_with_an_archive_error_is_the_last_to_write_a_backup(tmp_path):
    writer_index = rank_nodes(((0, True), (1, True), (2, True)), "chain")[0]
    patch = f"""
from fedkin.server.archive.service import ArchiveService
from fedkin.server.backup import service
service.PROGRESS_TIMEOUT_S = 3600
def is_failing(context):
    return context.config.node_index == {writer_index} and Path(context.config.archive, "fail").exists()
async def copy_page(self, copy_page=draft.Draft.copy_page):
    if is_failing(self._context):
        raise ObjectStoreError("the mount is lost")
    return await copy_page(self)
draft.Draft.copy_page = copy_page
ArchiveService.error = property(lambda self: "the mount is lost" * is_failing(self._context))
"""
    with create_cluster(archive := tmp_path / "archive", 3, patch) as cluster:
        fleet = Fleet.create(cluster)
        wait_for_backup(cluster)
        (archive / "fail").touch()
        sync_in_steps(cluster, fleet, "a")


def test_backup_advances_while_its_scrub_fails(tmp_path):
    patch = """
from fedkin.server.backup import scrub, writer
scrub.SCRUB_INTERVAL_S, writer._MAX_READ_FAILURE_COUNT = 0, 10**9
"""
    with create_cluster(archive := tmp_path / "archive", patch=patch) as cluster:
        fleet = Fleet.create(cluster)
        wait_for_backup(cluster)
        make_unreadable(list_objects(archive, "definition")[0])
        wait_until(lambda: "symbolic links" in cluster.get_log_path(0).read_text(), "the scrub has failed")
        fleet.sync_clients(cluster, "a")
        wait_for_backup(cluster)
        assert "backup_damaged" not in cluster.get_log_path(0).read_text()
