"""The audit log has every change and download, survives failures, and cannot be filled by others."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedkin.client.admin import AdminClient
from fedkin.cluster.local.node_process import wait_until
from fedkin.ledger import audit_log
from fedkin.ledger.records import AuditRecord
from fedkin.ledger.replica import open_replica
from fedkin.protocol.audit_log import AuditEntry
from fedkin.server.operations.audit_log import PAGE_SIZE
from fedkin.testing import LocalCluster
from tests.access.test_roles import list_operations, send_request
from tests.archive import clusters
from tests.http.raw_client import RawClient, create_parameters, read_response
from tests.ledger.records import LedgerDriver
from tests.server.test_slow_blends import create_patched_command
from tests.transfer.commands import run_command, suspend_federation


def read_entries(cluster, **fields):
    entries = cluster.admin.iterate_audit_log()
    return [each for each in entries if all(getattr(each, name) == fields[name] for name in fields)]


def test_log_says_who_did_what_when_and_from_where(tmp_path):
    with LocalCluster(1) as cluster:
        start_time_s = time.time()
        client, _ = clusters.create_federation(cluster)
        cluster.create_federation("other", create_parameters(size=4))
        token, info = cluster.admin.create_token("alice", "owner", federation="chain")
        entry_count = len(read_entries(cluster))
        assert clusters.sync_client(client, 2).status == client.send("GET", "/model").status == 200
        with AdminClient(cluster.endpoints, token) as alice:
            alice.list_clients("chain")
            assert len(read_entries(cluster)) == entry_count
            alice.update_settings("chain", {"neighbor_count": 7})
            new_token = alice.rotate_client("chain", "b").token
            for _ in range(3):
                alice.get_upload("chain", "a", 1)
            RawClient(cluster, token).send("DELETE", "/v1/federations/chain/clients/x%0Ay/credential")
            assert {each.federation for each in alice.iterate_audit_log()} == {"chain"}
        run_command(cluster, "federation", "backup", "chain", tmp_path / "backup")
        cluster.admin.revoke_token("alice")

        output = run_command(cluster, "audit", "log", "--json", "--actor", "alice", "--since", "1h")
        entries = json.loads(output)
        fields = "operation", "client_ids", "details", "outcome", "request_count"
        assert [tuple(each[name] for name in fields) for each in entries] == [
            ("update_settings", [], '{"neighbor_count":7}', "ok", 1),
            ("set_credentials", ["b"], '{"replace":true}', "ok", 1),
            ("get_upload", ["a"], '{"sequence":"1"}', "ok", 3),
            ("revoke_client", ["x\ny"], "", "invalid_request", 1),
        ]
        for entry in entries:
            assert (entry["address"], entry["token_id"]) == ("127.0.0.1", info.token_id)
            assert start_time_s <= entry["time_s"] <= time.time()
        assert read_entries(cluster, operation="read_export_payloads", actor="admin", kind="download")
        assert '"alice"' in read_entries(cluster, operation="revoke_token", federation="chain")[0].details
        table = run_command(cluster, "audit", "log")
        assert len(table.splitlines()) == len(read_entries(cluster)) + 1
        assert not any(each in table + cluster.get_log_path(0).read_text() for each in (token, new_token))


def test_every_change_and_every_download_of_the_route_table_is_logged():
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        clusters.sync_client(RawClient.enroll(cluster, "chain", "store"), 1)
        owner, expected = RawClient(cluster, cluster.admin.create_token("alice", "owner")[0]), set()
        for name, method, template, _ in list_operations(cluster):
            response = send_request(owner, method, template, "chain")
            if response.status != 401 and (
                method != "GET" or response.headers["content-type"] != "application/json"
            ):
                expected.add(name)
        assert {"get_upload", "get_model", "erase_client", "read_export_page"} < expected
        assert expected <= {each.operation for each in read_entries(cluster, actor="alice")}


def test_refusals_are_counted_and_long_logs_are_paged():
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        viewer = RawClient(cluster, cluster.admin.create_token("helpdesk", "viewer")[0])
        for index in range(100):
            path = f"/v1/federations/f{index}"
            RawClient(cluster, f"wrong-{index}").send("GET", f"{path}/clients/c{index}/model")
            RawClient(cluster, f"fkt1_{index}").send("DELETE", path, headers={"X-Forwarded-For": index})
            viewer.send("GET", f"{path}/parameters")
        assert [
            (each.actor, each.outcome, each.request_count) for each in read_entries(cluster, kind="refusal")
        ] == [
            (None, "authentication_failed", 200),
            ("helpdesk", "permission_denied", 100),
        ]
        admin = RawClient(cluster, cluster.admin_token)
        for index in range(PAGE_SIZE + 1):
            admin.send("DELETE", f"/v1/tokens/{index}")
        details = [each.details for each in read_entries(cluster, operation="revoke_token")]
        assert details == [f'{{"token_id":"{index}"}}' for index in range(PAGE_SIZE + 1)]


def test_token_that_is_revoked_before_the_end_of_its_body_changes_nothing():
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        operator = RawClient(cluster, cluster.admin.create_token("alice", "operator")[0])
        body = json.dumps({"token_hashes": {"store": "0" * 64}}).encode()
        headers = {"Content-Length": len(body), "Expect": "100-continue"}
        with operator.connect() as connection:
            connection.sendall(operator.create_head("POST", "/v1/federations/chain/credentials", headers))
            assert connection.recv(4096).startswith(b"HTTP/1.1 100")
            cluster.admin.revoke_token("alice")
            connection.sendall(body)
            read_response(connection).assert_error(401, "authentication_failed", "revoked")
        assert not cluster.admin.list_clients("chain")


def test_token_cannot_displace_its_own_audit_entry():
    command = create_patched_command("from fedkin.ledger import audit_log\naudit_log.MAX_LOG_BYTES = 40_000")
    with LocalCluster(1, node_command=command) as cluster:
        clusters.create_federation(cluster)
        alice, bob = (RawClient(cluster, cluster.admin.create_token(each, "operator")[0]) for each in "ab")
        path = "/v1/federations/chain/clients/{}/credential"
        assert alice.send("DELETE", path.format("a")).status in (202, 204)
        responses = [alice.send("DELETE", path.format("missing")) for _ in range(300)]
        assert {bob.send("DELETE", path.format("missing")).status for _ in range(10)} == {404}
        assert read_entries(cluster, actor="a", client_ids=["a"])
        responses[-1].assert_error(403, "permission_denied", "audit log")
        cluster.admin.revoke_token("a")


def test_concurrent_requests_cannot_pass_the_check_for_a_flood_together():
    statements = """
import asyncio
from fedkin.ledger import audit_log
from fedkin.ledger.ledger import Ledger

async def commit(self, record, *arguments, original=Ledger.commit, **options):
    if len(getattr(getattr(record, "entry", None), "client_ids", ())) > 1:
        await asyncio.sleep(0.3)
    return await original(self, record, *arguments, **options)

audit_log.MAX_LOG_BYTES, Ledger.commit = 40_000, commit
"""
    with LocalCluster(1, node_command=create_patched_command(statements)) as cluster:
        clusters.create_federation(cluster)
        sender = RawClient(cluster, cluster.admin.create_token("x", "operator")[0], "/v1/federations/chain")
        assert sender.send("DELETE", "/clients/a/credential").status in (202, 204)
        body = json.dumps({"token_hashes": {f"{index:064}": "invalid" for index in range(60)}}).encode()
        with ThreadPoolExecutor(24) as executor:
            list(executor.map(lambda _: sender.send("POST", "/credentials", body), range(24)))
        assert read_entries(cluster, actor="x", client_ids=["a"])


def test_changes_that_are_mostly_old_do_not_count_as_a_flood(monkeypatch):
    monkeypatch.setattr(audit_log, "MAX_LOG_BYTES", 20_000)
    log = audit_log.AuditLog()
    fields = {"time_s": 0.0, "kind": "change", "actor": "a", "address": "", "node_index": 0, "operation": ""}
    for entry_id in range(1000):
        log.add_entry(AuditEntry(entry_id=entry_id, **fields), 0, "/a")
    assert log.is_flooded("/a", 0) and not log.is_flooded("/a", 990) and not log.is_flooded("/b", 0)


def test_entry_survives_the_loss_of_its_node_and_a_restart_of_all():
    with LocalCluster(3) as cluster:
        clusters.create_federation(cluster)
        assert clusters.send_admin_request(cluster, "GET", "/clients/a/uploads/1").status == 200
        cluster.wipe_node(0)
        (entry,) = read_entries(cluster, operation="get_upload")
        cluster.start_node(0)
        clusters.kill_nodes(cluster)
        clusters.start_nodes(cluster)
        for index in range(3):
            page = clusters.send_admin_request(cluster, "GET", "/v1/audit-log", node_index=index).json
            assert entry.entry_id in [each["entry_id"] for each in page["entries"]]
        for index in (1, 2):
            cluster.kill_node(index)
        wait_until(lambda: RawClient(cluster).send("GET", "/servingz").status == 503, "node 0 has no quorum")
        response = clusters.send_admin_request(cluster, "GET", "/clients/b/model?min_version=0")
        assert response.status == 503, "a download that cannot be logged is refused"


@pytest.mark.parametrize("seed", range(3))
async def test_full_log_keeps_the_entries_of_quiet_tokens_and_equals_its_checkpoint(
    tmp_path, monkeypatch, seed
):
    monkeypatch.setattr(audit_log, "MAX_LOG_BYTES", 20_000)
    monkeypatch.setattr(audit_log, "MAX_REFUSAL_BYTES", 2_000)
    generator, replica, quiet_ids = random.Random(seed), open_replica(tmp_path / "ledger.sqlite", 1), set()
    for position in range(1, 2000):
        is_quiet = position % 100 == 1
        actor, kind = (
            ("admin", "change")
            if is_quiet
            else generator.choice([("admin", "download"), ("noisy", "change"), ("noisy", "refusal")])
        )
        entry = AuditEntry(
            entry_id=position, time_s=0.0, kind=kind, actor=actor, address="", node_index=0, operation="x"
        )
        quiet_ids |= {position} if is_quiet else set()
        for revision in generator.sample(range(3), 3):
            replica.machine.apply(position, AuditRecord(entry, revision, actor))
        if generator.random() < 0.01:
            await replica.write_checkpoint()
            replica.state.audit_log = replica.database.load_state().audit_log
    await replica.write_checkpoint()
    rows = replica.state.audit_log.rows
    assert replica.database.load_state().audit_log.rows == rows
    replica.database.close()
    assert quiet_ids <= rows.keys() and {each.revision for each in rows.values()} == {2}
    assert 21_000 < sum(len(each.content) for each in rows.values()) <= 22_000


def test_owner_of_one_federation_cannot_displace_other_entries_with_many_token_names(monkeypatch):
    monkeypatch.setattr(audit_log, "MAX_LOG_BYTES", 20_000)
    log, scopes = audit_log.AuditLog(), ["/admin", "other/alice"] * 15
    scopes += [f"tenant/token-{index}" for index in range(1000)]
    for entry_id, scope in enumerate(scopes, 1000):  # These ids have one size.
        entry = AuditEntry(
            entry_id=entry_id, time_s=0.0, kind="change", actor="x", address="", node_index=0, operation="x"
        )
        log.add_entry(entry, 0, scope)
    assert log.rows.keys() >= {*range(1000, 1030), entry_id}
    assert 19_000 < sum(len(each.content) for each in log.rows.values()) <= 20_000


def test_download_after_a_failed_equal_request_has_its_own_entry():
    """An entry that they shared would still have the error if the node failed before its next flush."""
    with LocalCluster(1) as cluster:
        client, _ = clusters.create_federation(cluster)
        for _ in range(2):
            assert clusters.send_admin_request(cluster, "GET", "/clients/a/uploads/2").status == 404
        assert [each.outcome for each in read_entries(cluster, operation="get_upload")][-1] == "not_found"
        clusters.sync_client(client, 2)
        assert clusters.send_admin_request(cluster, "GET", "/clients/a/uploads/2").status == 200
        clusters.kill_nodes(cluster)
        clusters.start_nodes(cluster)
        first, *_, last = read_entries(cluster, operation="get_upload")
        assert first.outcome == "not_found" and last.outcome in ("ok", "unknown")


def test_repeated_download_is_refused_without_a_quorum():
    with LocalCluster(3) as cluster:
        clusters.create_federation(cluster)
        path = "/clients/a/model?min_version=0"
        assert clusters.send_admin_request(cluster, "GET", path).status == 200
        for index in (1, 2):
            cluster.kill_node(index)
        wait_until(lambda: RawClient(cluster).send("GET", "/servingz").status == 503, "node 0 has no quorum")
        assert clusters.send_admin_request(cluster, "GET", path).status == 503


def test_entries_name_the_clients_of_a_rollback_and_the_source_of_a_first_model(tmp_path):
    with LocalCluster(1) as cluster:
        clusters.create_federation(cluster)
        round_id = cluster.create_client("chain", "c").sync(create_parameters(1, size=4)).receipt.round_id
        run_command(
            cluster, "federation", "rollback", "chain", "c", "--to-round", round_id, "--confirm", "chain"
        )
        run_command(cluster, "client", "enroll", "chain", "d", "--like", "c", "--output-directory", tmp_path)
        entries = json.loads(run_command(cluster, "audit", "log", "--json", "--client", "c"))
        assert any("rollback" in each["operation"] for each in entries)
        assert ["d", "c"] in [each["client_ids"] for each in entries]


def test_body_that_the_entry_cannot_describe_is_not_applied():
    with LocalCluster(1) as cluster:
        clusters.create_federation(cluster)
        suspend_federation(cluster, "chain")
        time_ms = int(1000 * time.time()) + 1000
        body = b'{"states":{"a":[%d,1,null,%d,"",0,1e999]}}' % (time_ms, time_ms)
        sender = RawClient(cluster, cluster.admin_token)
        response = sender.send("POST", "/v1/federations/chain/logged-changes", body)
        response.assert_error(400, "invalid_request", "out of range")
        assert all(each.token_hash for each in cluster.admin.list_clients("chain"))


@pytest.mark.parametrize("level", [1, 2])
def test_refusals_of_one_federation_displace_no_others_from_level_2(monkeypatch, level):
    monkeypatch.setattr(audit_log, "MAX_REFUSAL_BYTES", 20_000)
    driver = LedgerDriver(1)
    driver.cluster.level = level
    for entry_id, federation in enumerate([None, "other", *["tenant"] * 1000], 1000):
        fields = {"actor": "x", "address": "", "node_index": 0, "operation": "x", "federation": federation}
        driver.apply(AuditRecord(AuditEntry(entry_id=entry_id, time_s=0.0, kind="refusal", **fields), 0, ""))
    rows = driver.machine.state.audit_log.rows
    assert entry_id in rows and (1000 in rows) == (1001 in rows) == (level == 2)
    assert 19_000 < sum(len(each.content) for each in rows.values()) <= 20_000
