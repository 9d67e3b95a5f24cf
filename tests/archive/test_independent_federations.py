"""What happens to one federation's objects in the archive affects no other federation."""

from fedkin.cluster.local.node_process import wait_until
from tests.archive.backup_checks import Fleet, create_cluster, flip_bit, restore_rehearsal
from tests.archive.clusters import get_cluster_status, kill_nodes, start_nodes
from tests.archive.test_continuous_backup import list_objects, wait_for_backup
from tests.http.raw_client import create_parameters
from tests.transfer.commands import resume_federation, run_command


def test_damaged_record_stops_neither_another_backup_nor_a_start(tmp_path):
    with create_cluster(archive := tmp_path / "archive") as cluster:
        cluster.create_federation("idle", create_parameters(size=4))
        fleet = Fleet.create(cluster)
        wait_for_backup(cluster)
        flip_bit(max(archive.glob("federations/idle/*/control/[0-9]*")), 10)
        wait_until(lambda: get_cluster_status(cluster)["archive"]["errors"], "the damage is reported")
        fleet.sync_clients(cluster, "abc")
        wait_for_backup(cluster)
        kill_nodes(cluster)
        start_nodes(cluster)
        fleet.sync_clients(cluster, "abc")
        assert cluster.admin.get_phase("idle").phase == "suspended"
        resume_federation(cluster, "idle", "--trust-credentials")
        wait_until(lambda: not get_cluster_status(cluster)["archive"]["errors"], "the chain is whole again")
        wait_for_backup(cluster)
    with create_cluster(archive) as rehearsal:
        restore_rehearsal(rehearsal)
        fleet.check_rows(rehearsal)


def test_backup_of_a_deleted_federation_goes_although_an_unrelated_one_has_its_name(tmp_path):
    with create_cluster(None) as vendor:
        Fleet.create(vendor)
        run_command(vendor, "federation", "backup", "chain", tmp_path / "unrelated")
    patch = """
from fedkin.server.backup.obsolete_backups import ObsoleteBackups
async def delete_backups(self, delete_backups=ObsoleteBackups.delete_backups):
    if not Path(self._store.url, "stall").exists():
        await delete_backups(self)
ObsoleteBackups.delete_backups = delete_backups
"""
    with create_cluster(archive := tmp_path / "archive", patch=patch) as cluster:
        fleet = Fleet.create(cluster)
        wait_for_backup(cluster)
        (archive / "stall").touch()
        paths, command = list_objects(archive), ("federation", "restore", tmp_path / "unrelated")
        assert "federation delete" in run_command(cluster, *command, "--replace", exit_code=1)
        fleet.check_rows(cluster)
        cluster.admin.delete_federation("chain", confirm="chain")
        run_command(cluster, *command)
        resume_federation(cluster, "chain", "--trust-credentials")
        (archive / "stall").unlink()
        wait_until(lambda: not any(path.exists() for path in paths), "the backup is deleted")
