"""Open bugs of tokens and the audit log."""

import tomllib
from contextlib import suppress

from msgspec.structs import replace

from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.ledger import audit_log
from fedkin.ledger.records import AuditRecord
from fedkin.ledger.replica import open_replica
from fedkin.protocol.audit_log import AuditEntry
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.renewal import generate_renewed_token
from fedkin.testing import LocalCluster
from tests.access.test_renewal import Store
from tests.archive.clusters import create_federation, restore_backup
from tests.http.raw_client import RawClient
from tests.known_issues.marks import check_behavior, mark_known_issue
from tests.transfer.commands import resume_federation, run_command


def rotate_as_operator(cluster, path):
    """Return client a, with a token that the named token helpdesk has issued."""
    create_federation(cluster)
    run_command(cluster, "token", "create", "helpdesk", "--role", "operator", "--output", path)
    with AdminClient(cluster.endpoints, tomllib.loads(path.read_text())["admin_token"]) as operator:
        return RawClient(
            cluster, operator.rotate_client("chain", "a").token, "/v1/federations/chain/clients/a"
        )


@mark_known_issue("a rotation gives the operator the client's new token")
def test_operator_cannot_read_parameters_through_a_rotation(tmp_path):
    with LocalCluster(1) as cluster:
        response = rotate_as_operator(cluster, tmp_path / "operator.toml").send("GET", "/model")
        check_behavior(response.status != 200, "an operator has downloaded a model")


@mark_known_issue("no saved state has the renewal")
def test_restore_without_an_archive_revives_no_renewed_token(tmp_path):
    with LocalCluster(1, archive=None) as cluster:
        store = Store(cluster, tmp_path, "chain")
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        store.renew_token()
        assert store.send(store.credentials.token, path="/model").status == 401
    with restore_backup(tmp_path / "backup", None) as restored:
        resume_federation(restored, "chain", "--trust-credentials")
        store.use_cluster(restored)
        response = store.send(store.credentials.token, path="/model")
        check_behavior(response.status != 200, "the replaced token reads its model")


@mark_known_issue("a token that is newer than the backup looks like any other string")
def test_caller_without_a_token_cannot_tell_a_suspended_federation_from_a_missing_one():
    with LocalCluster(1) as cluster:
        create_federation(cluster)
        cluster.admin.suspend_federation("chain")
        suspended, missing = (
            RawClient(cluster, "guess").send("GET", f"/v1/federations/{name}/clients/a").status
            for name in ("chain", "missing")
        )
        check_behavior(suspended == missing, f"the statuses {suspended} and {missing} differ")


@mark_known_issue("the full log drops the oldest entries of the token with the most")
def test_ledger_keeps_an_audit_entry_beside_a_flood_that_no_node_refuses(monkeypatch, tmp_path):
    monkeypatch.setattr(audit_log, "MAX_LOG_BYTES", 20_000)
    replica = open_replica(tmp_path / "ledger.sqlite", 1)
    for position in range(1, 1000):
        entry = AuditEntry(
            entry_id=position,
            time_s=0.0,
            kind="change",
            actor="alice",
            address="",
            node_index=0,
            operation="erase_client" if position == 1 else "update_settings",
        )
        replica.machine.apply(position, AuditRecord(entry, 0, "alice"))
        assert position in replica.state.audit_log.rows
    replica.database.close()
    check_behavior(1 in replica.state.audit_log.rows, "the entry of the erasure is gone")


@mark_known_issue("a renewal changes the credential_time_ms that the deletion names")
def test_renewals_do_not_block_a_deletion_without_an_archive(tmp_path, monkeypatch):
    with LocalCluster(1, archive=None) as cluster:
        store = Store(cluster, tmp_path, "chain")
        tokens, save_before_removal = [store.credentials.token], cluster.admin.local_files.save_before_removal

        def save_and_renew(*arguments):
            time_ms = save_before_removal(*arguments)
            tokens.append(generate_renewed_token(store.send(tokens[-1], path="/token").json["time_ms"]))
            assert store.send(tokens[-2], "PUT", "/token", {"token": tokens[-1]}).status == 204
            return time_ms

        monkeypatch.setattr(cluster.admin.local_files, "save_before_removal", save_and_renew)
        with suppress(ConflictError):
            cluster.admin.delete_federation("chain", confirm="chain")
        check_behavior(cluster.admin.find_phase("chain") is None, "a client has prevented the deletion")


@mark_known_issue("the audit entry does not say that the token was unchanged")
def test_registration_of_an_unchanged_token_hides_no_issued_client(tmp_path):
    with LocalCluster(1) as cluster:
        client = rotate_as_operator(cluster, tmp_path / "operator.toml")
        credentials = replace(cluster.admin.generate_credentials("chain", "a"), token=client.token)
        cluster.admin.register_credentials("chain", [credentials], replace=True)
        run_command(cluster, "token", "revoke", "helpdesk", "--revoke-clients")
        check_behavior(client.send("GET", "/model").status == 401, "the issued token is still valid")
