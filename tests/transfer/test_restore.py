"""Restoring a backup file that is older than the clients' state."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import safetensors.numpy

from faults.workload import Workload
from fedkin import Client
from fedkin.client.admin import AdminClient
from fedkin.client.admin.audit import audit_model, audit_uploads
from fedkin.client.transfer import back_up_federation, restore_federation
from fedkin.protocol.errors import AuthenticationError, ExpiredError, FedkinError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_body, create_parameters, read_metrics, read_response
from tests.transfer.commands import replace_by_empty_cluster, run_command

WORKLOAD = Workload(2000)


def sync(client, nonce):
    return client.sync(WORKLOAD.create_parameters("same-group", nonce))


def is_expired(cluster, client_id, sequence):
    try:
        cluster.admin.get_upload("chain", client_id, sequence)
    except ExpiredError:
        return True
    return False


def test_clients_continue_after_each_restore_of_an_old_backup(tmp_path):
    path = tmp_path / "chain.backup"
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", WORKLOAD.initial_parameters, upload_retention_s=0, encoding="int8")
        clients = {name: cluster.create_client("chain", name, timeout_s=1) for name in ("a", "b", "c", "new")}
        sync(clients["a"], 0)
        for nonce, name in enumerate("abcabc", 1):
            saved_model = sync(clients[name], nonce)
        wait_until(lambda: is_expired(cluster, "a", 1), "the first upload has expired")
        first_lineage = cluster.admin.get_lineage("chain", "a", 1)
        assert "4 clients after 7 uploads" in run_command(cluster, "federation", "backup", "chain", path)
        assert "is intact" in run_command(None, "federation", "verify-backup", path)

        content, damaged_path = path.read_bytes(), tmp_path / "damaged"
        flipped = content[:9000] + bytes([content[9000] ^ 1]) + content[9001:]
        for damaged in (b"", content[:16], content[:-1], content + b"\0", flipped):
            damaged_path.write_bytes(damaged)
            output = run_command(cluster, "federation", "restore", damaged_path, exit_code=1)
            assert "cannot read the backup" in output
        assert "already exists" in run_command(cluster, "federation", "restore", path, exit_code=1)

        versions = {
            name: sync(clients[name], nonce).version for nonce, name in enumerate(["a", "a", "new"], 10)
        }
        for missing_text in ("4 to 5", "4 to 6"):
            if missing_text == "4 to 5":
                run_command(cluster, "client", "revoke", "chain", "b")
            replace_by_empty_cluster(cluster)
            for _ in range(2):
                assert "4 tokens are valid" in run_command(cluster, "federation", "restore", path)
            with pytest.raises(FedkinError, match="suspended"):
                clients["b"].get_model()
            assert "SUSPENDED: chain" in run_command(cluster, "cluster", "status")
            assert read_metrics(cluster)["fedkin_suspended_federations"] == 1
            run_command(
                cluster, "federation", "resume", "chain", "--take-over", input_text="no\n", exit_code=1
            )
            assert "revoked: b" in run_command(
                cluster, "federation", "resume", "chain", "--take-over", "--confirm", "chain"
            )
            assert "SUSPENDED" not in run_command(cluster, "cluster", "status")
            assert read_metrics(cluster)["fedkin_suspended_federations"] == 0
            with pytest.raises(AuthenticationError):
                clients["b"].get_model()

            (credentials,) = cluster.create_credentials("chain", ["a"])
            raw_client = RawClient(cluster, credentials.token, "/v1/federations/chain/clients/a")
            assert raw_client.send("GET").json["version"] > versions["a"]
            assert clients["c"].get_model().digest == saved_model.digest
            for name in versions:
                restarted = cluster.create_client("chain", name)
                assert versions[name] < restarted.get_model().version < sync(restarted, 20).version
                versions[name] = clients[name].get_model().version
            report = run_command(cluster, "federation", "restore-report", "chain").splitlines()
            assert report[2].split()[:4] == ["a", "valid", "3", "3"] and report[2].endswith(missing_text)
            assert report[4].endswith("any from 3; it has not uploaded since")
            assert cluster.admin.get_lineage("chain", "a", 1) == first_lineage
            assert is_expired(cluster, "a", 1)
            assert (
                audit_model(cluster.admin, "chain", "c").problems
                == audit_uploads(cluster.admin).failures
                == []
            )

        # Without its state, a client skips every sequence that the backup may lack.
        with Client(cluster.create_credentials("chain", ["c"])[0], tmp_path / "empty") as client:
            assert sync(client, 30).receipt.sequence > 10**12


def test_restore_report_lists_a_skipped_sequence_that_was_used_after_the_backup(tmp_path):
    path, body = tmp_path / "chain.backup", safetensors.numpy.save(initial := {"w": np.zeros(4, np.float32)})
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", initial)
        (credentials,) = cluster.create_credentials("chain", ["a"])
        client = RawClient(cluster, credentials.token, "/v1/federations/chain/clients/a")

        def send_uploads(*sequences):
            assert all(client.send("PUT", f"/uploads/{each}", body).status == 200 for each in sequences)

        send_uploads(1, 3)
        run_command(cluster, "federation", "backup", "chain", path)
        send_uploads(2, 4, 5)
        run_command(cluster, "federation", "restore", path, "--replace", input_text="chain\n")
        run_command(
            cluster, "federation", "resume", "chain", "--take-over", "--keep-training", "--confirm", "chain"
        )
        send_uploads(6)
        assert run_command(cluster, "federation", "restore-report", "chain").endswith(" 2, 4 to 5\n")


def test_restore_after_a_deletion_repeats_the_archived_changes(tmp_path):
    path, resume = (
        tmp_path / "chain.backup",
        ("federation", "resume", "chain", "--take-over", "--confirm", "chain"),
    )
    with LocalCluster(3, tls=True) as cluster, AdminClient.from_file(cluster.admin_path) as admin:
        admin.create_federation("chain", WORKLOAD.initial_parameters)
        credentials = {
            each.client_id: each for each in admin.enroll_clients("chain", ["a", "erased", "rotated"])
        }

        def sync_once(client_id, nonce):
            with Client(credentials[client_id], tmp_path / client_id) as client:
                return sync(client, nonce)

        for nonce, client_id in enumerate(["erased", "rotated", "a"] * 2):
            model = sync_once(client_id, nonce)
        assert "erased" in [entry.client_id for entry in model.lineage]
        credentials["a"] = cluster.admin.rotate_client("chain", "a")
        run_command(cluster, "federation", "backup", "chain", path)
        sync_once("a", 10)
        admin.erase_client("chain", "erased", confirm="erased")
        credentials["rotated"] = admin.rotate_client("chain", "rotated")
        (credentials["late"],) = admin.enroll_clients("chain", ["late"])
        admin.delete_federation("chain", confirm="chain")

        assert "DELETED" in run_command(cluster, "federation", "restore", path)
        assert "--undelete" in run_command(cluster, *resume, exit_code=1)
        run_command(cluster, *resume, "--undelete")
        assert is_expired(cluster, "erased", 2)
        audit = audit_model(admin, "chain", "a")
        assert audit.problems == [] and "erased" not in [entry.client_id for entry in audit.model.lineage]
        with pytest.raises(AuthenticationError):
            sync_once("erased", 11)
        assert [sync_once(each, 12).receipt.sequence for each in ("a", "rotated")] == [4, 3]
        # Without a state directory, it may have used any sequence after the backup.
        assert sync_once("late", 12).receipt.sequence > 10**12
        audit = audit_uploads(admin)
        assert (audit.upload_count, audit.failures) == (7, [])

        replacement = tmp_path / "replacement"
        run_command(
            None, "cluster", "init", "localhost", "--directory", replacement, "--replaces", cluster.directory
        )
        assert "replaces_cluster = true" in (replacement / "node-0/node.toml").read_text()
        assert f'archive = "{cluster.archive}"' in (replacement / "node-0/node.toml").read_text()
        assert (replacement / "node-0/ca.pem").read_bytes() == (
            cluster.directory / "node-0/ca.pem"
        ).read_bytes()


def test_backup_under_load_holds_every_input_although_uploads_expire_during_it(tmp_path, monkeypatch):
    path, client_ids = tmp_path / "chain.backup", [f"store-{index}" for index in range(6)]
    with LocalCluster(1) as cluster, ThreadPoolExecutor() as executor:
        admin = cluster.admin
        cluster.create_federation("chain", WORKLOAD.initial_parameters, upload_retention_s=0)
        clients = [cluster.create_client("chain", client_id) for client_id in client_ids]
        for nonce, client in enumerate(clients):
            sync(client, nonce)
        stop_event, send_message = threading.Event(), admin.send_transfer_message

        def sync_until_stopped():
            for nonce, client in enumerate(itertools.cycle(clients), len(clients)):
                if stop_event.wait(0.02):
                    return
                sync(client, nonce)

        def send_after_expiry(method, name, route, *arguments):
            """The first page is complete, but its uploads expire before their bytes are read."""
            if route == "export/payloads" and not loads:
                loads.append(executor.submit(sync_until_stopped))
                wait_until(lambda: is_expired(cluster, client_ids[-1], 1), "the page's uploads have expired")
            return send_message(method, name, route, *arguments)

        loads = []
        monkeypatch.setattr(admin, "send_transfer_message", send_after_expiry)
        try:
            summary = back_up_federation(admin, "chain", path)
        finally:
            stop_event.set()
        loads[0].result()
        admin.delete_federation("chain", confirm="chain")
        restore_federation(admin, path)
        assert (
            sum(each.sequence for each in admin.list_clients("chain")) == summary.upload_count > len(clients)
        )
        assert [audit_model(admin, "chain", client_id).problems for client_id in client_ids] == [[]] * 6


def test_upload_that_began_before_a_deletion_does_not_enter_the_restored_federation(tmp_path):
    path, body = tmp_path / "chain.backup", create_body(1.0, size=4)
    with LocalCluster(1) as cluster, LocalCluster(1) as other:
        for each in (other, cluster):
            each.create_federation("chain", create_parameters(size=4))
            client = RawClient.enroll(each, "chain", "store")
        run_command(other, "federation", "backup", "chain", path)
        with client.start_upload(1, len(body)) as connection:
            cluster.admin.delete_federation("chain", confirm="chain")
            run_command(cluster, "federation", "restore", path)
            run_command(
                cluster,
                "federation",
                "resume",
                "chain",
                "--take-over",
                "--keep-training",
                "--trust-credentials",
                input_text="chain\n",
            )
            connection.sendall(body)
            read_response(connection).assert_error(401, "authentication_failed", "was deleted")
