"""A rollback of all disks is detected by the archive, or else by the state beside the admin file."""

from contextlib import nullcontext

import pytest

from fedkin.client import transfer
from fedkin.protocol.errors import ConflictError
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient
from tests.transfer.backups import create_history, sync_client
from tests.transfer.commands import (
    get_client_states,
    get_status,
    resume_federation,
    roll_back_cluster,
    run_command,
    start_from_copies,
    suspend_federation,
    take_snapshot,
)


@pytest.fixture(params=["archive", "no archive"])
def cluster(request, name, tmp_path):
    """A cluster with a copy of its data directory in `snapshot`, and a later backup in `backup`."""
    with LocalCluster(1, **({} if request.param == "archive" else {"archive": None})) as cluster:
        create_history(cluster, name)
        take_snapshot(cluster, tmp_path / "snapshot")
        transfer.back_up_federation(cluster.admin, name, tmp_path / "backup")
        yield cluster


def resume_with_required_options(cluster, name, *options):
    return resume_federation(cluster, name, *options, *["--trust-credentials"] * (not cluster.archive))


@pytest.mark.parametrize("change", ["revoke", "sync", "resume", "delete"])
def test_status_detects_a_rollback_and_resume_repairs_it(change, cluster, name, tmp_path):
    client = cluster.create_client(name, "b")
    if change == "revoke":
        cluster.admin.revoke_client(name, "a")
    elif change == "sync":
        for nonce in range(100, 150):
            sync_client(client, nonce)
        get_status(cluster)
    elif change == "resume":
        suspend_federation(cluster, name)
        resume_with_required_options(cluster, name)
    expected, version = get_client_states(cluster, name), client.get_model().version
    if change == "delete":
        cluster.admin.delete_federation(name, confirm=name)
    roll_back_cluster(cluster, tmp_path / "snapshot")

    if cluster.archive:
        assert RawClient.enroll(cluster, name, "a").send("GET", "/model").status == 503
    else:
        assert "is older" in run_command(
            cluster, "federation", "backup", name, tmp_path / "backup", exit_code=1
        )
    for _ in range(2):
        assert "ROLLED BACK" in get_status(cluster, exit_code=5)
    if change == "delete":
        assert "--undelete" in resume_federation(cluster, name, exit_code=1)
    resume_with_required_options(cluster, name, "--undelete")
    get_status(cluster)
    assert get_client_states(cluster, name) == expected
    assert sync_client(client, 1).version > version + 1


def test_enrollment_after_a_rollback_readmits_no_revoked_client(cluster, name, tmp_path):
    enrollment = "client", "enroll", name, "d", "--output-directory", tmp_path / "credentials"
    run_command(cluster, *enrollment)
    cluster.admin.revoke_client(name, "d")
    roll_back_cluster(cluster, tmp_path / "snapshot")
    output = run_command(cluster, *enrollment, exit_code=not cluster.archive)
    assert ("Left revoked" if cluster.archive else "is older") in output
    if not cluster.archive:
        rotation = "client", "rotate", name, "a", "b", "--output-directory", tmp_path / "rotated"
        assert "is older" in run_command(cluster, *rotation, exit_code=1)
    resume_with_required_options(cluster, name)
    assert get_client_states(cluster, name)["d"][0] is None


@pytest.mark.parametrize("end", ["replace", "delete"])
@pytest.mark.parametrize("revert_cluster", [roll_back_cluster, start_from_copies])
def test_end_of_an_outdated_copy_hides_no_move(revert_cluster, end, cluster, second, name, tmp_path):
    transfer.move_federation(cluster.admin, second.admin, name, second.endpoints, None)
    revert_cluster(cluster, tmp_path / "snapshot")
    with pytest.raises(ConflictError, match="still valid there") if cluster.archive else nullcontext():
        cluster.admin.revoke_client(name, "a")
    if end == "delete":
        cluster.admin.delete_federation(name, confirm=name)
    transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
    second.admin.suspend_federation(name)
    assert "has moved since" in resume_federation(cluster, name, "--undelete", exit_code=1)


def test_replacement_of_an_outdated_copy_hides_no_deletion(cluster, name, tmp_path):
    cluster.admin.delete_federation(name, confirm=name)
    start_from_copies(cluster, tmp_path / "snapshot")
    transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
    assert "--undelete" in resume_federation(cluster, name, exit_code=1)


def test_rollback_into_the_pause_of_a_move_is_reported_and_the_federation_moves_back(
    cluster, second, name, tmp_path
):
    def take_snapshot_in_pause(step):
        if step == "Handing over":
            take_snapshot(cluster, tmp_path / "paused")

    transfer.move_federation(
        cluster.admin, second.admin, name, second.endpoints, None, take_snapshot_in_pause
    )
    roll_back_cluster(cluster, tmp_path / "paused")
    if not cluster.archive:  # As the pause's timeout does.
        cluster.admin.change_phase(name, cluster.admin.get_phase(name).create_change("active"))
    assert "ROLLED BACK" in get_status(cluster, exit_code=5)
    assert "has moved since" in resume_federation(cluster, name, exit_code=1)

    cluster.admin.delete_federation(name, confirm=name)
    transfer.move_federation(second.admin, cluster.admin, name, cluster.endpoints, None)
    get_status(cluster)
    transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
    resume_with_required_options(cluster, name)


@pytest.mark.parametrize("remedy", ["restore", "delete"])
def test_status_reports_a_rollback_to_before_a_federation_existed(remedy, cluster, name, tmp_path):
    create_history(cluster, "later", "a")
    transfer.back_up_federation(cluster.admin, "later", tmp_path / "later-backup")
    roll_back_cluster(cluster, tmp_path / "snapshot")
    assert "ROLLED BACK: federation 'later'" in get_status(cluster, exit_code=5)
    resume_with_required_options(cluster, name)
    if remedy == "restore":
        run_command(cluster, "federation", "restore", tmp_path / "later-backup")
        resume_with_required_options(cluster, "later")
    else:
        run_command(cluster, "federation", "delete", "later", "--confirm", "later")
    get_status(cluster)
    run_command(cluster, "federation", "delete", "unknown", "--confirm", "unknown", exit_code=1)
