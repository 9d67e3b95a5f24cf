"""This release's commands work on nodes of release 0.5.0, or say which option needs the upgrade."""

import pytest

from faults.next_release import get_release_path
from faults.previous_release import PREVIOUS_RELEASE_OFFSET, has_previous_release, install_previous_release
from faults.runner import LAUNCHER
from fedkin.testing import LocalCluster
from tests.archive.clusters import create_federation, get_read_status
from tests.archive.test_continuous_backup import SETTINGS, wait_for_backup
from tests.transfer.commands import run_command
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
