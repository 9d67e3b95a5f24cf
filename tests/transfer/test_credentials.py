"""No restore, move or rollback brings back a token, or gives a version out twice."""

import itertools
import shutil
import time

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin import Client
from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.client.transfer.page_streams import ImportStream
from fedkin.protocol.errors import AuthenticationError, ConflictError, UploadRefusedError
from fedkin.protocol.names import hash_token
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient
from tests.transfer.backups import WORKLOAD, create_history, sync_client
from tests.transfer.commands import get_status, run_command


def get_token_hashes(cluster, name):
    return {client.client_id: client.token_hash for client in cluster.admin.list_clients(name)}


def resume(cluster, name, *options, exit_code=0):
    return run_command(
        cluster, "federation", "resume", name, "--confirm", name, *options, exit_code=exit_code
    )


def open_admin(cluster, directory):
    """Another administrator, with a copy of the admin file."""
    directory.mkdir(exist_ok=True)
    return AdminClient.from_file(shutil.copy(cluster.admin_path, directory))


def test_client_that_was_enrolled_after_the_backup_gets_no_version_twice(first, name, tmp_path):
    path = tmp_path / "chain.backup"
    with LocalCluster(1) as lost:
        lost.create_federation(name, WORKLOAD.initial_parameters)
        run_command(lost, "federation", "backup", name, path)
        run_command(lost, "client", "enroll", name, "late", "later", "--output-directory", tmp_path)
        for client_id in ("late", "later"):
            with Client.from_credentials(tmp_path / f"{client_id}.toml", tmp_path / client_id) as client:
                assert [sync_client(client, nonce).version for nonce in range(3)] == [1, 2, 3]
        run_command(lost, "client", "revoke", name, "later")
        lost.admin.delete_federation(name, confirm=name)
        run_command(lost, "federation", "restore", path)
        resume(lost, name, "--undelete")
        with Client.from_credentials(tmp_path / "late.toml", tmp_path / "late") as client:
            model = sync_client(client, 10)
        assert model.version > 3 and model.receipt.sequence == 4
        report = [
            line.split() for line in run_command(lost, "federation", "restore-report", name).splitlines()
        ]
        assert ["late", "valid", "0", "0", "1", "to", "3"] in report
        output = run_command(lost, "client", "enroll", name, "later", "--output-directory", tmp_path)
        assert "Left revoked" in output
        run_command(lost, "federation", "move", name, "--to", first.admin_path)
    # No log knows this one, and the federation has moved since its restore.
    assert sync_client(first.create_client(name, "unlogged"), 11).version > 10**12


@pytest.mark.parametrize("fault", ["missing", "outdated", "damaged"])
def test_resume_refuses_while_changes_are_unknown(fault, first, second, name, tmp_path):
    path, log_path = tmp_path / "chain.backup", tmp_path / "office" / "admin.changes.jsonl"
    with open_admin(first, tmp_path / "office") as admin:
        admin.create_federation(name, WORKLOAD.initial_parameters)
        admin.enroll_clients(name, "ab")
        outdated_log = log_path.read_bytes()
        run_command(
            None, "federation", "backup", name, path, "--admin-file", log_path.with_name("admin.toml")
        )
        admin.revoke_client(name, "a")
    saved_path = log_path.rename(tmp_path / "saved.jsonl")
    if fault != "missing":
        log_path.write_bytes(outdated_log if fault == "outdated" else saved_path.read_bytes()[:-9])

    output = run_command(second, "federation", "restore", path)
    assert "revoked: unknown" in output and "UNKNOWN" in output
    assert str(log_path) in resume(second, name, exit_code=1)
    with pytest.raises(ConflictError, match="stays suspended"):
        second.admin.resume_federation(name, confirm=name)
    assert "no change log or backup" in resume(second, name, "--change-log", first.admin_path, exit_code=1)
    log_path.unlink(missing_ok=True)
    assert "revoked: a" in resume(second, name, "--change-log", saved_path)
    assert get_token_hashes(second, name) == get_token_hashes(first, name)


def test_later_backup_supplies_the_changes_of_a_lost_log(second, name, tmp_path):
    with LocalCluster(1) as lost:
        create_history(lost, name)
        run_command(lost, "federation", "backup", name, tmp_path / "old")
        lost.admin.erase_client(name, "a", confirm="a")
        lost.admin.rotate_client(name, "b")
        run_command(lost, "federation", "backup", name, tmp_path / "new")
        expected = get_token_hashes(lost, name)
    run_command(second, "federation", "restore", tmp_path / "old")
    assert "no copy of the change log" in resume(second, name, "--change-log", tmp_path / "old", exit_code=1)
    # Commands may have followed the later backup, and only the lost log has those.
    assert "no copy of the change log" in resume(second, name, "--change-log", tmp_path / "new", exit_code=1)
    assert "erased: a" in resume(second, name, "--change-log", tmp_path / "new", "--trust-credentials")
    assert get_token_hashes(second, name) == expected


def test_later_backup_does_not_replace_a_log_that_was_used_after_it(second, name, tmp_path, monkeypatch):
    with LocalCluster(1) as lost:
        create_history(lost, name)
        for file_name in ("old", "new"):
            run_command(lost, "federation", "backup", name, tmp_path / file_name)
        with monkeypatch.context() as patches, open_admin(lost, tmp_path / "laptop") as other:
            patches.setattr("socket.gethostname", lambda: "laptop")
            other.revoke_client(name, "a")
        other.change_log_path.unlink()
        lost.admin.revoke_client(name, "b")
        with monkeypatch.context() as patches, open_admin(lost, tmp_path / "office") as other:
            patches.setattr("socket.gethostname", lambda: "office")
            other.revoke_client(name, "c")
    run_command(second, "federation", "restore", tmp_path / "old")
    output = resume(
        second, name, "--change-log", tmp_path / "new", "--change-log", other.change_log_path, exit_code=1
    )
    assert "on host laptop" in output
    assert f"no copy of the change log {lost.admin.change_log_path}" in output


@pytest.mark.parametrize("is_before_backup", [True, False])
def test_rotation_with_a_second_admin_file_holds(is_before_backup, first, second, name, tmp_path):
    path = tmp_path / "chain.backup"
    first.create_federation(name, WORKLOAD.initial_parameters)
    run_command(first, "client", "enroll", name, "a", "--output-directory", tmp_path)
    run_command(first, "client", "rotate", name, "a", "--output-directory", tmp_path)
    with open_admin(first, tmp_path / "laptop") as other:
        if is_before_backup:
            credentials = other.rotate_client(name, "a")
        run_command(first, "federation", "backup", name, path)
        if not is_before_backup:
            credentials = other.rotate_client(name, "a")
    shutil.copy(first.directory / "admin.changes.jsonl", second.directory)
    run_command(second, "federation", "restore", path)
    resume(second, name)
    assert get_token_hashes(second, name) == {"a": hash_token(credentials.token)}


def test_log_on_another_machine_is_required(first, second, name, tmp_path, monkeypatch):
    create_history(first, name)
    with monkeypatch.context() as patches, open_admin(first, tmp_path / "laptop") as other:
        patches.setattr("socket.gethostname", lambda: "laptop")
        other.revoke_client(name, "a")
        run_command(first, "federation", "backup", name, tmp_path / "backup")
        patches.setattr("socket.gethostname", lambda: "second-laptop")
        other.revoke_client(name, "b")
    other_path = other.change_log_path.rename(tmp_path / "mailed")
    run_command(second, "federation", "restore", tmp_path / "backup")
    assert f"no copy of the change log {other.change_log_path} on host laptop" in resume(
        second, name, exit_code=1
    )
    resume(second, name, "--change-log", other_path)
    assert get_token_hashes(second, name) == get_token_hashes(first, name)


def test_log_that_arrives_after_the_resume_still_revokes(first, second, name, tmp_path):
    """Its revocation follows the rotation that the resume has repeated, though not the resume."""
    create_history(first, name)
    run_command(first, "federation", "backup", name, tmp_path / "backup")
    first.admin.rotate_client(name, "a")
    run_command(second, "federation", "restore", tmp_path / "backup")
    log_path = first.admin.change_log_path
    early_path = shutil.copy(log_path, tmp_path / "early")
    first.admin.revoke_client(name, "a")
    late_path = log_path.rename(tmp_path / "late")
    resume(second, name, "--change-log", early_path)
    assert get_token_hashes(second, name)["a"]
    assert "revoked: a" in resume(second, name, "--change-log", late_path)
    assert get_token_hashes(second, name) == get_token_hashes(first, name)


@settings(derandomize=True, deadline=None, max_examples=12)
@given(
    actions=st.lists(
        st.tuples(
            st.sampled_from(["rotate", "revoke", "erase", "backup", "restore"]),
            st.sampled_from("abc"),
            st.booleans(),
        ),
        min_size=6,
        max_size=12,
    )
)
def test_any_history_of_two_administrators_is_restored_from_any_backup(first, tmp_path_factory, actions):
    directory = tmp_path_factory.mktemp("history")
    name, paths, erased_ids = directory.name, [directory / "0.backup"], set()
    create_history(first, name, "ab")
    run_command(first, "federation", "backup", name, paths[0])
    with open_admin(first, directory / "other") as other:
        for action, client_id, is_other in [*actions, ("restore", "a", False)]:
            admin, expected = other if is_other else first.admin, get_token_hashes(first, name)
            if action == "backup":
                paths.append(directory / f"{len(paths)}.backup")
                run_command(first, "federation", "backup", name, paths[-1])
            elif action == "restore":
                # By HTTP, so that the logs get no final state of the credentials.
                query = f"confirm={name}&history_id={admin.get_phase(name).history_id}&is_logged=1"
                RawClient(first, first.admin_token).send("DELETE", f"/v1/federations/{name}?{query}")
                run_command(first, "federation", "restore", paths["abc".index(client_id) % len(paths)])
                with pytest.raises(ConflictError, match="was deleted after its backup"):
                    admin.resume_federation(name, confirm=name)
                admin.resume_federation(name, confirm=name, undelete=True)
                assert get_token_hashes(first, name) == expected
                with_data = {each.client_id for each in admin.list_clients(name) if each.last_upload_time_s}
                assert with_data == {"a", "b"} - erased_ids
            elif action == "rotate":
                admin.rotate_client(name, client_id)
            elif action == "revoke" and client_id in expected:
                admin.revoke_client(name, client_id)
            elif client_id in expected:
                admin.erase_client(name, client_id, confirm=client_id)
                erased_ids.add(client_id)


def replace_files(source, destination):
    """Roll back as a snapshot of the file system does, which a node cannot tell from its disk marker."""
    for path in destination.iterdir():
        if not path.name.startswith("disk-marker"):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    shutil.copytree(source, destination, ignore=shutil.ignore_patterns("disk-marker*"), dirs_exist_ok=True)


def test_status_detects_a_rollback_and_resume_repairs_it(tmp_path):
    with LocalCluster(1) as cluster:
        clients = {name: create_history(cluster, name) for name in ("revoked", "deleted", "synced")}
        cluster.stop_node(0)
        shutil.copytree(cluster.get_data_directory(0), tmp_path / "snapshot")
        cluster.start_node(0)
        run_command(cluster, "client", "revoke", "revoked", "a")
        run_command(cluster, "federation", "delete", "deleted", "--confirm", "deleted")
        versions = [sync_client(clients["synced"]["a"], nonce).version for nonce in range(100, 300)]
        run_command(cluster, "federation", "backup", "synced", tmp_path / "backup")
        get_status(cluster)
        cluster.stop_node(0)
        replace_files(tmp_path / "snapshot", cluster.get_data_directory(0))
        cluster.start_node(0)

        assert get_status(cluster, exit_code=5).count("ROLLED BACK") == 3
        assert "is older" in run_command(
            cluster, "federation", "backup", "synced", tmp_path / "backup", exit_code=1
        )
        assert "--undelete" in resume(cluster, "deleted", exit_code=1)
        for name in ("revoked", "synced"):
            resume(cluster, name)
        get_status(cluster)
        with pytest.raises(AuthenticationError):
            clients["revoked"]["a"].get_model()
        assert sync_client(clients["synced"]["a"], 1).version > max(versions)


def test_moved_federation_is_backed_up_only_in_its_new_cluster_and_keeps_its_log(
    first, second, name, tmp_path
):
    path = tmp_path / "chain.backup"
    create_history(first, name)
    run_command(first, "federation", "backup", name, path)
    run_command(first, "client", "revoke", name, "a")
    run_command(first, "federation", "move", name, "--to", second.admin_path)
    run_command(second, "client", "revoke", name, "b")
    content = path.read_bytes()
    assert "has moved" in run_command(first, "federation", "backup", name, path, exit_code=1)
    assert RawClient(first, first.admin_token).send("GET", f"/v1/federations/{name}/export").status == 421
    assert path.read_bytes() == content

    run_command(first, "federation", "restore", path, "--replace")
    assert "has moved since" in resume(first, name, exit_code=1)
    run_command(second, "federation", "restore", path, "--replace")
    assert "revoked: a, b" in resume(second, name)
    run_command(second, "federation", "backup", name, path)


def test_clients_get_retryable_errors_throughout_a_restore(first, name, tmp_path):
    path = tmp_path / "chain.backup"
    create_history(first, name)
    run_command(first, "federation", "backup", name, path)
    run_command(first, "federation", "configure", name, "--neighbor-count", "7")
    with AdminClient.from_file(first.admin_path) as admin:
        token = admin.rotate_client(name, "a").token
    with LocalCluster(1, node_settings={"replaces_cluster": True}) as cluster:
        client = RawClient(cluster, token, f"/v1/federations/{name}/clients/a")
        client.send("GET", "/model").assert_error(503, UploadRefusedError.code, "restored")
        ImportStream(cluster.admin, transfer.verify_backup(path)[0])
        client.send("GET", "/model").assert_error(503, "overloaded", "imported")
        assert "neighbor_count was changed to 7" in run_command(cluster, "federation", "restore", path)
        client.send("GET", "/model").assert_error(503, UploadRefusedError.code, "suspended")
        resume(cluster, name)
        assert client.send("GET", "/model").status == 200


@pytest.mark.parametrize("end", ["move", "delete"])
def test_nothing_hides_the_end_of_a_federation_from_before_a_rollback(end, second, name, tmp_path):
    with LocalCluster(1) as cluster:
        create_history(cluster, name)
        cluster.stop_node(0)
        shutil.copytree(cluster.get_data_directory(0), tmp_path / "snapshot")
        cluster.start_node(0)
        if end == "move":
            transfer.move_federation(cluster.admin, second.admin, name, second.endpoints, None)
        else:
            cluster.admin.delete_federation(name, confirm=name)
        round_id = cluster.admin.get_cluster_status().nodes[0].applied_position
        cluster.stop_node(0)
        replace_files(tmp_path / "snapshot", cluster.get_data_directory(0))
        cluster.start_node(0)
        while cluster.admin.get_phase(name).round_id <= round_id + 10:
            cluster.admin.record_backup(name, 1.0)
        assert "ROLLED BACK" in get_status(cluster, exit_code=5)
        cluster.admin.revoke_client(name, "a")
        assert {"move": "has moved since", "delete": "--undelete"}[end] in resume(cluster, name, exit_code=1)


@pytest.mark.parametrize("read_name", ["get_phase", "list_clients"])
@pytest.mark.parametrize("command", ["status", "enroll"])
def test_command_that_overlaps_a_move_does_not_hide_it(
    command, read_name, first, second, replacement, name, tmp_path
):
    """The whole move passes before one of the two reads from which the command's entry is made."""
    create_history(first, name)
    transfer.back_up_federation(first.admin, name, tmp_path / "backup")
    with AdminClient.from_file(first.admin_path) as admin:
        read, call_numbers = getattr(admin, read_name), itertools.count(1)

        def move_and_read(*arguments, **options):
            if next(call_numbers) == ({"status": 2, "enroll": 3}[command] if read_name == "get_phase" else 1):
                transfer.move_federation(first.admin, second.admin, name, second.endpoints, None)
            return read(*arguments, **options)

        setattr(admin, read_name, move_and_read)
        if command == "status":
            admin.changes.check_federation(name)
        else:
            admin.enroll_clients(name, ["d"])
    assert first.admin.get_phase(name).phase == "moved"
    log_path = shutil.copy(first.admin.change_log_path, tmp_path / "source.jsonl")
    transfer.restore_federation(replacement.admin, tmp_path / "backup")
    assert "has moved since" in resume(replacement, name, "--change-log", log_path, exit_code=1)


def test_enrollment_after_a_rollback_readmits_no_revoked_client(tmp_path):
    with LocalCluster(1) as cluster:
        create_history(cluster, "chain")
        cluster.stop_node(0)
        shutil.copytree(cluster.get_data_directory(0), tmp_path / "snapshot")
        cluster.start_node(0)
        enrollment = "client", "enroll", "chain", "d", "--output-directory", tmp_path / "credentials"
        run_command(cluster, *enrollment)
        cluster.admin.revoke_client("chain", "d")
        cluster.stop_node(0)
        replace_files(tmp_path / "snapshot", cluster.get_data_directory(0))
        cluster.start_node(0)
        assert "is older than the change log" in run_command(cluster, *enrollment, exit_code=1)
        resume(cluster, "chain")
        assert get_token_hashes(cluster, "chain")["d"] is None


@pytest.mark.parametrize("end", ["move", "delete"])
def test_backup_from_a_host_with_a_fast_clock_hides_no_later_end(
    end, first, second, replacement, name, tmp_path, monkeypatch
):
    create_history(first, name)
    read_clock = time.time
    with monkeypatch.context() as patches, open_admin(first, tmp_path / "other") as other:
        patches.setattr("time.time", lambda: read_clock() + 3600)
        transfer.back_up_federation(other, name, tmp_path / "backup")
    if end == "move":
        transfer.move_federation(first.admin, second.admin, name, second.endpoints, None)
    else:
        first.admin.delete_federation(name, confirm=name)
    transfer.restore_federation(replacement.admin, tmp_path / "backup")
    expected = {"move": "has moved since", "delete": "--undelete"}[end]
    assert expected in resume(replacement, name, exit_code=1)
