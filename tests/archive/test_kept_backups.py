"""A previous backup with rows that its federation lacks is named, stays, and loses only the erased rows."""

from fedkin.cluster.local.node_process import wait_until
from tests.archive.backup_checks import (
    create_cluster,
)
from tests.archive.clusters import get_cluster_status
from tests.archive.test_damaged_restores import keep_backup, sync_in_steps
from tests.archive.test_successive_backups import count_backups
from tests.transfer.commands import run_command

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
