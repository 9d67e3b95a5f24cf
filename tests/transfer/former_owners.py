"""An owner that is cut off from the archive, taken over, and restarted."""

from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.archive.clusters import create_federation, get_phase, kill_nodes, start_nodes, sync_client
from tests.archive.test_continuous_backup import SETTINGS, wait_for_backup
from tests.http.raw_client import RawClient
from tests.transfer.commands import run_command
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


@dataclass
class Outage:
    """The continuous backup lacks sequence 2 of `client`, and ends at `archived_round_id`."""

    owner: LocalCluster
    client: RawClient
    archive: Path
    archived_round_id: int

    def restore_mount(self):
        if not (mount := self.archive.with_name("mount")).is_symlink():
            mount.symlink_to(self.archive)

    def take_over_federation(self, sequences=()):
        """Kill the owner. Its successor backs up the `sequences` of `client`, and stops."""
        kill_nodes(self.owner)
        with LocalCluster(1, archive=self.archive, node_settings=SETTINGS) as successor:
            run_command(successor, *RESTORE)
            run_command(successor, *RESUME, "--take-over")
            client = RawClient(successor, self.client.token, self.client.prefix)
            for sequence in sequences:
                assert sync_client(client, sequence).status == 200
            successor.admin.suspend_federation("chain")
            wait_for_backup(successor)

    def restart_owner(self):
        self.restore_mount()
        start_nodes(self.owner)
        wait_until_unowned(self.owner)


@contextmanager
def cut_off_owner(directory):
    archive, mount = create_archive_link(directory)
    with LocalCluster(1, archive=mount, node_settings=SETTINGS) as owner:
        client, _ = create_federation(owner)
        wait_for_backup(owner)
        round_id = get_phase(owner)["round_id"]
        mount.unlink()
        assert sync_client(client, 2).status == 200
        yield Outage(owner, client, archive, round_id)
