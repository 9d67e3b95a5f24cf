"""No restore or move brings back a token, or gives a version out twice."""

from fedkin import Client
from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.client.transfer.page_streams import ImportStream
from fedkin.protocol.errors import UploadRefusedError
from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient
from tests.transfer.backups import WORKLOAD, create_history, sync_client
from tests.transfer.commands import (
    resume_federation,
    run_command,
)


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
        resume_federation(lost, name, "--undelete")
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
    # The federation has moved since its restore.
    assert sync_client(first.create_client(name, "new"), 11).version > 10**12


def test_moved_federation_is_backed_up_only_in_its_new_cluster_and_keeps_its_changes(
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
    assert "still serves it" in resume_federation(first, name, exit_code=1)
    run_command(second, "federation", "restore", path, "--replace")
    assert "revoked: a, b" in resume_federation(second, name)
    run_command(second, "federation", "backup", name, path)


def test_clients_get_retryable_errors_throughout_a_restore(archive, first, name, tmp_path):
    path = tmp_path / "chain.backup"
    create_history(first, name)
    run_command(first, "federation", "backup", name, path)
    run_command(first, "federation", "configure", name, "--neighbor-count", "7")
    with AdminClient.from_file(first.admin_path) as admin:
        token = admin.rotate_client(name, "a").token
    first.admin.suspend_federation(name)
    with LocalCluster(1, archive=archive, node_settings={"replaces_cluster": True}) as cluster:
        client = RawClient(cluster, token, f"/v1/federations/{name}/clients/a")
        client.send("GET", "/model").assert_error(503, UploadRefusedError.code, "restored")
        ImportStream(cluster.admin, transfer.verify_backup(path)[0])
        client.send("GET", "/model").assert_error(503, "overloaded", "imported")
        assert "set neighbor_count to: 7" in run_command(cluster, "federation", "restore", path)
        client.send("GET", "/model").assert_error(503, UploadRefusedError.code, "suspended")
        resume_federation(cluster, name)
        assert client.send("GET", "/model").status == 200
