"""No fault during a `resume`, an erasure or a deletion, and no series of losses, costs a backed-up row."""

import asyncio
import itertools
import random
import shutil

import pytest

from fedkin.cluster.local.node_process import wait_until
from fedkin.ledger.rules.imports import MODEL_DECODER
from fedkin.object_store import open_store
from fedkin.server.backup.directory import BackupDirectory, list_backups
from fedkin.server.backup.restore_source import read_source
from fedkin.server.backup.restored_rows import read_segment
from tests.archive.backup_checks import (
    ATTEMPT_COUNT,
    Fleet,
    create_cluster,
    has_fault_fired,
    restore_archive,
    restore_rehearsal,
    set_faults,
)
from tests.archive.clusters import kill_nodes, resume_federation
from tests.archive.faulty_node import KINDS
from tests.archive.test_continuous_backup import wait_for_backfill, wait_for_backup
from tests.archive.test_sparse_upload_ids import SMALL_LIMITS, create_limited_cluster
from tests.archive.test_successive_backups import (
    count_backups,
    suspend_without_backup_wait,
    wait_for_incomplete_backup,
)
from tests.http.raw_client import create_parameters
from tests.transfer import commands

SHARD_COUNT = 4

# After each confirmation of a manifest and each deletion of a backup, the node links the archive's objects
# into a directory below `snapshots`. Each step copies one page of the old rows.
SNAPSHOT_WRITER = """
import time
from fedkin.server.backup import formats, obsolete_backups, writer
def create_snapshot(context):
    root, chain = Path(context.config.archive), context.state.federations["chain"].lifecycle.chain
    if not (chain and chain.backup):
        return
    target = root.with_name("snapshots") / f"{time.monotonic_ns():020d}.new"
    for path in [root / "identity", *root.glob("backups/*/[!.]*")]:
        is_own = path.parent.name.endswith(f"{chain.first_index:012d}")
        if not (is_own and path.name[:12] > chain.backup.manifest_name[:12]):
            (link := target / path.relative_to(root)).parent.mkdir(parents=True, exist_ok=True)
            with suppress(FileNotFoundError):
                link.hardlink_to(path)
    target.rename(target.with_suffix(".done"))
def add_snapshot(owner, name):
    async def call(self, *arguments, original=getattr(owner, name)):
        await original(self, *arguments)
        create_snapshot(self._context)
    setattr(owner, name, call)
add_snapshot(writer.BackupWriter, "_confirm_progress")
add_snapshot(obsolete_backups.ObsoleteBackups, "_delete_backup")
async def copy_one_page(self, cursor, copy_page=draft.Draft.copy_backfill_page):
    await copy_page(self, cursor)
    await asyncio.sleep(0.26)
draft.Draft.copy_backfill_page = copy_one_page
"""


async def read_restored_rows(archive):
    """Return what a restore would import: its round, its uploads and the digests of its models."""
    store, uploads, digests = open_store(str(archive)), {}, {}
    source = await read_source(BackupDirectory(store, (await list_backups(store))[-1]))
    assert source.omissions == []
    for segment in source.segments:
        content, omissions = await read_segment(source, segment, source.base, 0, lambda _: True)
        assert omissions == []
        for each in content.uploads:
            payload = bytes(content.payloads.get(each.upload_id, b""))
            uploads[each.receipt.client_id, each.receipt.sequence] = each.receipt.round_id, payload[-16:]
        for model in map(MODEL_DECODER.decode, content.models):
            digests[model.client_id, model.version] = model.blend.digest
    return source.summary.round_id, uploads, digests


def check_snapshots(directory, fleet):
    """Return their number."""
    for path in (paths := sorted(directory.glob("*.done"))):
        last_round_id, uploads, digests = asyncio.run(read_restored_rows(path))
        for key, row in fleet.rows.items():
            if (round_id := row["receipt"]["round_id"]) <= last_round_id:
                assert uploads[key] == (round_id, fleet.create_body(*key)[-16:])
            if any(each[0] == key[0] and each[1] > key[1] for each in uploads):  # Its model is complete.
                assert digests[key[0], row["model"]["version"]] == row["model"]["digest"]
        shutil.rmtree(path)
    return len(paths)


def erase_client(cluster, fleet, client_id):
    cluster.admin.erase_client("chain", client_id, confirm=client_id)
    fleet.rows = {key: row for key, row in fleet.rows.items() if key[0] != client_id}


@pytest.mark.parametrize("shard_index", range(SHARD_COUNT))
@pytest.mark.parametrize("kind", KINDS)
def test_each_confirmed_manifest_of_a_new_backup_has_all_rows(tmp_path, kind, shard_index):
    patch = SMALL_LIMITS.format(limit=2**40) + SNAPSHOT_WRITER
    with create_cluster(archive := tmp_path / "archive", patch=patch) as owner:
        owner.create_federation("chain", create_parameters(size=4))
        wait_for_backup(owner)  # With uploads, the first manifest would be incomplete.
        (fleet := Fleet()).sync_clients(owner, "abcabc")
        for index in itertools.count(1 + shard_index, SHARD_COUNT):
            fleet.sync_clients(owner, [erased_id := f"erased-{index}"])
            owner.admin.suspend_federation("chain")
            wait_for_backup(owner)
            set_faults(archive, kind=kind, index=index, count=ATTEMPT_COUNT)
            wait_until(lambda: resume_federation(owner, trusts_credentials=True).status == 200, "it resumes")
            fleet.sync_clients(owner, "abc"[index % 3])
            erase_client(owner, fleet, erased_id)
            wait_for_backup(owner)
            # A previous backup stays if an object was missing during its comparison.
            wait_until(
                lambda: count_backups(archive) == 1 or (kind == "missing" and has_fault_fired(archive)),
                "the previous backup is deleted",
            )
            has_fired = has_fault_fired(archive)
            set_faults(archive)
            assert check_snapshots(tmp_path / "snapshots", fleet)
            if not has_fired:
                break
        assert index > 20
        wait_for_backup(owner)
    with create_cluster(archive) as rehearsal:
        restore_rehearsal(rehearsal)
        fleet.check_rows(rehearsal)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_losses_during_incomplete_backups_with_a_flaky_archive_cost_no_row(tmp_path, seed):
    archive, generator = tmp_path / "archive", random.Random(seed)
    with create_cluster(archive) as cluster:
        fleet = Fleet.create(cluster, "abcdefabcdef")
        wait_for_backup(cluster)
    set_faults(archive, rate=0.1)
    (archive / "stall").touch()
    # With the limit 1, the import has no backfill.
    for site_index, limit in enumerate(generator.sample([1, 2**40, 2**40], 3)):
        node_count = 3 if site_index == seed % 3 else 1
        with create_limited_cluster(archive, limit, node_count=node_count) as cluster:
            restore_archive(cluster)
            commands.resume_federation(cluster, "chain")
            wait_for_backfill(cluster)
            for action in generator.sample(["pause", "erase", "resume", "none"], 3):
                if is_paused := action == "pause" and node_count > 1:
                    cluster.pause_node(paused_index := generator.choice([1, 2]))
                fleet.sync_clients(cluster, generator.sample("abc", 2))
                if is_paused:
                    cluster.resume_node(paused_index)
                elif action == "erase":
                    erase_client(cluster, fleet, "def"[site_index])
                elif action == "resume":
                    wait_for_incomplete_backup(cluster)
                    suspend_without_backup_wait(cluster)
                    commands.resume_federation(cluster, "chain")
            wait_for_incomplete_backup(cluster)
            kill_nodes(cluster)
    with create_cluster(archive) as rehearsal:
        restore_rehearsal(rehearsal)
        fleet.check_rows(rehearsal)
