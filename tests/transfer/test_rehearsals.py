"""Nothing that is done in a rehearsal reaches the real federation."""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from fedkin.client import transfer
from fedkin.protocol.transfer import PageRows
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient
from tests.transfer.backups import WORKLOAD, create_history, rewrite_backup
from tests.transfer.commands import (
    get_client_states,
    get_status,
    replace_by_empty_cluster,
    resume_federation,
    roll_back_cluster,
    run_command,
    suspend_federation,
    take_snapshot,
)


@pytest.fixture
def path(first, name, tmp_path):
    """A backup of the clients a, b and c in `first`."""
    create_history(first, name)
    run_command(first, "federation", "backup", name, tmp_path / "backup")
    return tmp_path / "backup"


def rehearse_restore(cluster, name, path):
    run_command(cluster, "federation", "restore", path)
    assert "REHEARSAL" in resume_federation(cluster, name, "--rehearsal")
    cluster.admin.rotate_client(name, "a")
    cluster.admin.erase_client(name, "b", confirm="b")
    cluster.admin.enroll_clients(name, ["test"])


@pytest.mark.parametrize("cluster_name", ["second", "replacement"])
def test_federation_that_moves_in_after_a_rehearsal_stays_as_it_was(cluster_name, request, first, name, path):
    cluster, expected = request.getfixturevalue(cluster_name), get_client_states(first, name)
    rehearse_restore(cluster, name, path)
    cluster.admin.delete_federation(name, confirm=name)
    run_command(first, "federation", "move", name, "--to", cluster.admin_path)
    get_status(cluster)
    run_command(cluster, "federation", "backup", name, path)
    run_command(cluster, "federation", "restore", path, "--replace")
    resume_federation(cluster, name)
    assert get_client_states(cluster, name) == expected


def test_rehearsal_on_the_source_of_a_move_does_not_affect_the_move_back(first, second, name, path):
    run_command(first, "federation", "move", name, "--to", second.admin_path)
    expected = get_client_states(second, name)
    suspend_federation(first, name)
    resume_federation(first, name, "--rehearsal")
    first.admin.erase_client(name, "a", confirm="a")
    first.admin.delete_federation(name, confirm=name)
    run_command(second, "federation", "move", name, "--to", first.admin_path)
    resume_federation(first, name)
    assert get_client_states(first, name) == expected


@pytest.mark.parametrize("end", [None, "delete", "move", "resume"])
def test_restore_after_a_rehearsal_repeats_none_of_its_changes(end, first, second, replacement, name, path):
    first.admin.revoke_client(name, "c")
    expected = get_client_states(first, name)
    rehearse_restore(second, name, path)
    assert get_client_states(second, name)["c"] == expected["c"]
    assert f"REHEARSAL: {name}" in get_status(second)
    if end == "delete":
        second.admin.delete_federation(name, confirm=name)
    elif end == "move":
        run_command(second, "federation", "move", name, "--to", replacement.admin_path)
        replacement.admin.erase_client(name, "a", confirm="a")
        assert replacement.admin.get_phase(name).archive_state == "rehearsal"
        assert len(list(Path(first.archive).glob(f"federations/{name}/*"))) == 1
    elif end == "resume":
        suspend_federation(second, name)
        assert "REHEARSAL" in resume_federation(second, name)
    first.admin.revoke_client(name, "c")  # It would find a record of another owner.
    assert first.admin.get_phase(name).phase == "active"
    run_command(first, "federation", "restore", path, "--replace")
    assert "erased: none" in resume_federation(first, name)
    assert get_client_states(first, name) == expected


def test_rehearsal_on_the_source_of_a_move_is_not_repeated(first, second, replacement, name, path):
    run_command(first, "federation", "move", name, "--to", second.admin_path)
    expected = get_client_states(second, name)
    first.admin.delete_federation(name, confirm=name)
    rehearse_restore(first, name, path)
    suspend_federation(second, name)
    run_command(replacement, "federation", "restore", path)
    resume_federation(replacement, name)
    assert get_client_states(replacement, name) == expected


def test_rehearsal_hides_no_deletion(first, second, name, path):
    first.admin.delete_federation(name, confirm=name)
    rehearse_restore(second, name, path)
    run_command(first, "federation", "restore", path)
    assert "pass --undelete" in resume_federation(first, name, exit_code=1)


def test_backup_of_a_rehearsal_does_not_replace_the_real_one(second, name, path):
    rehearse_restore(second, name, path)
    assert "another federation" in run_command(second, "federation", "backup", name, path, exit_code=1)


def test_serving_federation_does_not_become_a_rehearsal(first, name, path):
    assert "is no rehearsal" in resume_federation(first, name, "--rehearsal", exit_code=1)
    status = first.admin.get_phase(name)
    assert (status.phase, status.archive_state) == ("active", "archived")


@pytest.mark.parametrize("has_archive", [True, False])
def test_rehearsal_from_copies_with_the_real_admin_file_erases_no_real_client(has_archive, tmp_path):
    with LocalCluster(1, **({} if has_archive else {"archive": None})) as cluster:
        create_history(cluster, "chain")
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        expected, data_directory = get_client_states(cluster, "chain"), cluster.get_data_directory(0)
        cluster.stop_node(0)
        shutil.copytree(data_directory.rename(tmp_path / "original"), data_directory)
        cluster.start_node(0)
        cluster.admin.erase_client("chain", "a", confirm="a")
        resume_federation(cluster, "chain", "--rehearsal")
        cluster.admin.erase_client("chain", "b", confirm="b")
        get_status(cluster)
        for _ in range(2):
            cluster.admin.delete_federation("chain", confirm="chain")
        cluster.stop_node(0)
        shutil.rmtree(data_directory)
        (tmp_path / "original").rename(data_directory)
        cluster.start_node(0)

        assert "SUSPENDED" not in get_status(cluster)
        replace_by_empty_cluster(cluster)
        transfer.restore_federation(cluster.admin, tmp_path / "backup")
        cluster.admin.resume_federation(
            "chain", confirm="chain", take_over=True, trust_credentials=not has_archive
        )
        assert get_client_states(cluster, "chain") == expected


@pytest.mark.parametrize("was_original_restarted", [True, False])
def test_clone_is_recognized_only_after_the_original_has_restarted(was_original_restarted, tmp_path):
    """Otherwise nothing distinguishes it from the original. One data directory holds each of them in turn."""
    with LocalCluster(1) as cluster:
        create_history(cluster, "chain")
        take_snapshot(cluster, tmp_path / "clone")
        cluster.stop_node(0)
        shutil.copytree(cluster.get_data_directory(0), tmp_path / "original" / "0")
        roll_back_cluster(cluster, tmp_path / ("clone" if was_original_restarted else "original"))
        resume_federation(cluster, "chain", "--rehearsal", exit_code=not was_original_restarted)
        cluster.admin.erase_client("chain", "a", confirm="a")

        roll_back_cluster(cluster, tmp_path / "original")
        if not was_original_restarted:
            resume_federation(cluster, "chain", "--skip-erasure=a")
        assert "SUSPENDED" not in get_status(cluster)
        token_hash, has_upload = get_client_states(cluster, "chain")["a"]
        assert has_upload and bool(token_hash) == was_original_restarted


def test_copy_that_an_earlier_release_has_resumed_founds_no_chain_by_itself(first, name, path, tmp_path):
    def convert_to_release_0_4_0(frame):
        if isinstance(frame, PageRows):
            return replace(frame, summary=replace(frame.summary, receipt_round_id=None))
        return frame

    directory, archive = tmp_path / "copy", tmp_path / "archive"
    with LocalCluster(1, directory=directory, archive=None) as copy:
        transfer.restore_federation(
            copy.admin, rewrite_backup(path, tmp_path / "old", convert_to_release_0_4_0)
        )
        resume_federation(copy, name, "--trust-credentials")
    with LocalCluster(1, directory=directory, archive=archive) as copy:
        copy.create_federation("other", WORKLOAD.initial_parameters)
        copy.admin.wait_for_archive("other", invalidates_tokens=True)
        assert f"NOT ARCHIVED: {name} " in get_status(copy, exit_code=7)
        assert copy.admin.get_phase(name).phase == "active"
        assert not (archive / "federations" / name).exists()
        suspend_federation(copy, name)
        resume_federation(copy, name, "--trust-credentials")
        copy.admin.revoke_client(name, "a")
        assert "NOT ARCHIVED" not in get_status(copy)


def test_real_token_gets_no_final_answer_where_a_rehearsal_was(first, second, replacement, name, path):
    """A real client with such an address must go on to its next endpoint."""

    def get_read_status(cluster):
        return RawClient(cluster, token, f"/v1/federations/{name}/clients/c").send("GET", "/model").status

    token = first.admin.rotate_client(name, "c").token
    rehearse_restore(second, name, path)
    run_command(second, "federation", "move", name, "--to", replacement.admin_path)
    assert get_read_status(second) == 503
    second.admin.delete_federation(name, confirm=name)
    assert get_read_status(second) == 503
    replacement.admin.delete_federation(name, confirm=name)
    assert get_read_status(replacement) == 503
    run_command(first, "federation", "move", name, "--to", replacement.admin_path)
    assert get_read_status(replacement) == 200
    replacement.admin.delete_federation(name, confirm=name)
    assert get_read_status(replacement) == 401


def test_rehearsal_repeats_an_erasure_and_its_own_ends_a_test_token(first, second, name, path):
    """It cannot tell an ended test token from a real one, so it answers both with 503."""

    def get_statuses(cluster, token):
        prefix = f"/v1/federations/{name}/clients/c"
        upload_response = RawClient(cluster, cluster.admin_token, prefix).send("GET", "/uploads/1")
        return RawClient(cluster, token, prefix).send("GET", "/model").status, upload_response.status

    real_token = first.admin.rotate_client(name, "c").token
    first.admin.erase_client(name, "c", confirm="c")
    rehearse_restore(second, name, path)
    assert [get_statuses(each, real_token) for each in (first, second)] == [(401, 410), (503, 410)]
    test_token = second.admin.rotate_client(name, "c").token
    assert get_statuses(second, test_token) == (200, 410)
    second.admin.erase_client(name, "c", confirm="c")
    assert get_statuses(second, test_token) == (503, 410)


def test_deleted_copy_gives_a_valid_token_no_final_answer(first, second, replacement, name, path):
    token = first.admin.rotate_client(name, "c").token
    suspend_federation(first, name)
    for cluster in second, replacement:
        transfer.restore_federation(cluster.admin, path)
    resume_federation(second, name)
    wait_until(lambda: first.admin.get_phase(name).archive_state == "unowned", "the chain is lost")
    for cluster, expected_status in (first, 503), (replacement, 503), (second, 401):
        cluster.admin.delete_federation(name, confirm=name)
        assert (
            RawClient(cluster, token, f"/v1/federations/{name}/clients/c").send("GET").status
            == expected_status
        )


def test_second_resumption_of_a_rehearsal_keeps_its_test_tokens(second, name, path):
    rehearse_restore(second, name, path)
    client = RawClient(
        second, second.admin.rotate_client(name, "c").token, f"/v1/federations/{name}/clients/c"
    )
    suspend_federation(second, name)
    resume_federation(second, name, "--rehearsal")
    assert client.send("GET", "/model").status == 200
