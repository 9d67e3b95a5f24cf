"""A named token ends with its expiry or revocation, on every node and after every kind of restore."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedkin import AuthenticationError, ConflictError, InvalidRequestError, NotFoundError
from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.client.admin.api import ChangePendingError
from fedkin.cluster.local.node_process import wait_until
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import AuditRecord, TokenRecord, TokenRevocationRecord
from fedkin.ledger.rules.tokens import MAX_FEDERATION_TOKEN_COUNT
from fedkin.ledger.tokens import Token
from fedkin.protocol.audit_log import AuditEntry
from fedkin.protocol.names import hash_token
from fedkin.protocol.tokens import TOKEN_ID_LENGTH
from fedkin.testing import LocalCluster
from tests.archive import clusters
from tests.http.raw_client import RawClient, create_parameters
from tests.ledger.records import LedgerDriver
from tests.server.test_slow_blends import create_patched_command
from tests.transfer.commands import copy_data_directory, run_command, suspend_federation


def get_status(cluster, token, node_index=0, path="/v1/federations"):
    return RawClient(cluster, token, node_index=node_index).send("GET", path).status


def test_commands_work_within_their_roles(tmp_path):
    with LocalCluster(1) as cluster:
        clusters.create_federation(cluster)

        def run_as(name, *arguments, exit_code=0):
            return run_command(
                None, *arguments, "--admin-file", tmp_path / f"{name}.toml", exit_code=exit_code
            )

        for role in ("viewer", "operator", "owner"):
            options = "--role", role, "--federation", "chain", "--output", tmp_path / f"{role}.toml"
            assert "fkt1_" not in run_command(cluster, "token", "create", role, *options)
            assert (tmp_path / f"{role}.toml").stat().st_mode & 0o777 == 0o600
        run_command(cluster, "token", "create", "second", *options, exit_code=1)
        for arguments in (
            ["cluster", "status"],
            ["client", "list", "chain"],
            ["client", "show", "chain", "a"],
        ):
            run_as("viewer", *arguments)
        assert "needs the role owner" in run_as("viewer", "audit", "model", "chain", "a", exit_code=1)
        assert "needs the role operator" in run_as("viewer", "client", "revoke", "chain", "a", exit_code=1)
        for verb in ("enroll", "rotate"):
            run_as("operator", "client", verb, "chain", "c", "--output-directory", tmp_path / "files")
        run_as("operator", "client", "revoke", "chain", "c")
        run_as("operator", "client", "erase", "chain", "a", "--confirm", "a", exit_code=1)
        run_as("owner", "audit", "model", "chain", "a")
        run_as("owner", "client", "erase", "chain", "a", "--confirm", "a")
        run_as("owner", "federation", "backup", "chain", tmp_path / "backup")
        run_as("owner", "token", "revoke", "viewer")
        assert "is revoked" in run_as("viewer", "client", "list", "chain", exit_code=1)
        tokens = json.loads(run_as("owner", "token", "list", "--json"))
        assert [each["state"] for each in tokens] == ["revoked", "valid", "valid"]
        assert round(tokens[0]["expires_at_s"] - tokens[0]["created_at_s"]) == 90 * 86_400
        run_as("owner", "federation", "delete", "chain", "--confirm", "chain")

        output = run_command(
            cluster, "token", "create", "x", "--role", "viewer", "--expires", "never", "--json"
        )
        assert json.loads(output)["expires_at_s"] is None
        assert get_status(cluster, json.loads(output)["token"]) == 200


def test_names_expiry_repetitions_and_limits():
    with LocalCluster(1) as cluster:
        admin, raw_admin = cluster.admin, RawClient(cluster, cluster.admin_token)
        cluster.create_federation("chain", create_parameters(size=4))
        token, _ = admin.create_token("short", "viewer", lifetime_s=0.5)
        wait_until(lambda: get_status(cluster, token) == 401, "the token has expired")
        admin.create_token("short", "viewer")
        for name, federation, error_type in [
            ("short", None, ConflictError),
            ("admin", None, InvalidRequestError),
            ("line\n", None, InvalidRequestError),
            ("typo", "absent", NotFoundError),
        ]:
            with pytest.raises(error_type):
                admin.create_token(name, "viewer", federation=federation)

        body = json.dumps({"name": "late", "role": "owner", "token_hash": hash_token("fkt1_late")}).encode()
        assert (
            raw_admin.send("POST", "/v1/tokens", body).json == raw_admin.send("POST", "/v1/tokens", body).json
        )
        admin.revoke_token("late")
        raw_admin.send("POST", "/v1/tokens", body).assert_error(409, "conflict")
        assert get_status(cluster, "fkt1_late") == 401

        for index in range(MAX_FEDERATION_TOKEN_COUNT):
            admin.create_token(f"t{index}", "viewer", federation="chain")
        with pytest.raises(InvalidRequestError, match="at most"):
            admin.create_token("excess", "viewer", federation="chain")
        admin.revoke_token("t7")
        admin.create_token("excess", "viewer", federation="chain")


def test_token_does_not_apply_to_another_federation_of_the_same_name(tmp_path):
    with LocalCluster(1) as cluster, LocalCluster(1) as other_cluster:
        for each in (cluster, other_cluster):
            clusters.create_federation(each)
        token, _ = cluster.admin.create_token("tenant", "owner", federation="chain")
        assert get_status(other_cluster, token) == 401
        transfer.back_up_federation(other_cluster.admin, "chain", tmp_path / "backup")
        cluster.admin.delete_federation("chain", confirm="chain")
        transfer.restore_federation(cluster.admin, tmp_path / "backup")
        assert get_status(cluster, token, path="/v1/federations/chain/clients") == 401


def test_node_without_a_quorum_accepts_a_token_only_for_status_and_only_until_its_revocation_ends():
    with LocalCluster(3, node_settings={"max_stale_read_s": 3600}) as cluster:
        tokens = [cluster.admin.create_token(name, "owner")[0] for name in ("kept", "revoked")]
        assert [get_status(cluster, token, index) for token in tokens for index in range(3)] == [200] * 6
        cluster.admin.revoke_token("revoked")
        assert [get_status(cluster, tokens[1], index) for index in range(3)] == [401] * 3
        wait_until(lambda: cluster.is_node_ready(0), "node 0 has a lease")
        for index in (1, 2):
            cluster.kill_node(index)
        wait_until(lambda: get_status(cluster, None, path="/servingz") == 503, "node 0 has no quorum")
        assert get_status(cluster, tokens[1], path="/v1/cluster") in (401, 503)
        assert get_status(cluster, tokens[0], path="/v1/tokens") == 503


def test_paused_node_does_not_accept_a_token_that_was_revoked_meanwhile():
    with LocalCluster(3, node_settings={"max_stale_read_s": 5}) as cluster:
        token, _ = cluster.admin.create_token("helpdesk", "viewer")
        assert get_status(cluster, token, 2) == 200
        cluster.pause_node(2)
        with AdminClient(cluster.endpoints[:2], cluster.admin_token) as admin:
            admin.revoke_token("helpdesk")
        for index in (0, 1):
            cluster.kill_node(index)
        cluster.resume_node(2)
        for path in ("/v1/cluster", "/v1/cluster/overview"):
            assert get_status(cluster, token, 2, path) in (401, 503)
        assert b"metrics_hidden 1" in RawClient(cluster, token, node_index=2).send("GET", "/metrics").body


@pytest.mark.parametrize("node_count", [1, 3])
def test_start_from_old_disks_repeats_the_archived_revocation_and_keeps_the_other_tokens(
    tmp_path, node_count
):
    with LocalCluster(node_count, archive=tmp_path / "archive") as cluster:
        clusters.create_federation(cluster)
        kept, revoked = (cluster.admin.create_token(name, "owner")[0] for name in ("kept", "revoked"))
        clusters.kill_nodes(cluster)
        clusters.snapshot_disks(cluster, tmp_path / "disks")
        clusters.start_nodes(cluster)
        cluster.admin.revoke_token("revoked")
        clusters.roll_back_disks(cluster, tmp_path / "disks")
        with clusters.unmount_archive(cluster):
            clusters.start_nodes(cluster, wait=False)
            wait_until(lambda: cluster.is_waiting_for_archive(0), "the start waits")
            assert get_status(cluster, revoked, path="/v1/cluster") == 503
            cluster.admin.skip_archive_check()
            wait_until(lambda: get_status(cluster, cluster.admin_token) == 200, "the cluster serves")
            assert get_status(cluster, revoked) == 503

        def is_kept_token_valid():
            assert get_status(cluster, revoked) != 200
            return get_status(cluster, kept) == 200 and clusters.get_phase(cluster)["phase"] == "suspended"

        wait_until(is_kept_token_valid, "the archive has confirmed the token")
        assert get_status(cluster, revoked) == 401


@pytest.mark.parametrize("has_mount_point", [False, True])
def test_disks_from_before_the_first_federation_accept_no_token_until_the_archive_is_checked(
    has_mount_point, tmp_path
):
    with LocalCluster(1, archive=tmp_path / "archive") as cluster:
        revoked, _ = cluster.admin.create_token("installer", "owner")
        if has_mount_point:
            wait_until(lambda: list(tmp_path.glob("archive/writers/*/progress")), "it uses the archive")
        clusters.kill_nodes(cluster)
        clusters.snapshot_disks(cluster, tmp_path / "disks")
        clusters.start_nodes(cluster)
        cluster.admin.revoke_token("installer")
        clusters.roll_back_disks(cluster, tmp_path / "disks")
        with clusters.unmount_archive(cluster):
            if has_mount_point:  # An empty directory must not pass for the archive.
                (tmp_path / "archive").mkdir()
            clusters.start_nodes(cluster)
            assert get_status(cluster, revoked) == 503
            shutil.rmtree(tmp_path / "archive", ignore_errors=True)
        wait_until(lambda: get_status(cluster, revoked) != 503, "the archive is checked")
        assert get_status(cluster, revoked) == 401


def test_revocation_is_pending_while_the_archive_is_unreachable(tmp_path):
    with LocalCluster(1, archive=tmp_path / "archive") as cluster:
        clusters.create_federation(cluster)
        token, info = cluster.admin.create_token("helpdesk", "viewer")
        path = f"/v1/tokens/{info.token_id}"
        with clusters.unmount_archive(cluster):
            response = clusters.send_admin_request(cluster, "DELETE", path)
            assert (response.status, response.json["archive_state"]) == (202, "pending")
            assert get_status(cluster, token) == 401
        wait_until(
            lambda: clusters.send_admin_request(cluster, "DELETE", path).status == 204, "it is archived"
        )
        shutil.rmtree(tmp_path / "archive" / "revoked-tokens")
        cluster.admin.reset_archive()
        wait_until(
            (tmp_path / "archive" / "revoked-tokens" / hash_token(token)).exists, "it is written again"
        )


def test_start_from_copies_without_an_archive_invalidates_every_named_token(tmp_path):
    with LocalCluster(1, archive=None) as cluster:
        token, _ = cluster.admin.create_token("helpdesk", "viewer")
        copy_data_directory(cluster, cluster.get_data_directory(0), tmp_path / "copy")
        assert get_status(cluster, token) == 200
        cluster.admin.revoke_token("helpdesk")
        copy_data_directory(cluster, tmp_path / "copy", cluster.get_data_directory(0))
        with (
            AdminClient(cluster.endpoints, token) as viewer,
            pytest.raises(AuthenticationError, match="old disks"),
        ):
            viewer.list_federations()
        assert [each.state for each in cluster.admin.list_tokens()] == ["unconfirmed"]


def test_token_id_of_an_earlier_token_is_refused():
    """A revocation names the token_id, so it would select the earlier token and leave the later one valid."""
    with LocalCluster(1) as cluster:
        raw_admin, token_hash = RawClient(cluster, cluster.admin_token), hash_token("fkt1_later")

        def create_token(name, token_hash):
            body = {"name": name, "role": "owner", "token_hash": token_hash}
            return raw_admin.send("POST", "/v1/tokens", json.dumps(body).encode())

        assert create_token("earlier", token_hash[:TOKEN_ID_LENGTH].ljust(64, "0")).status == 200
        cluster.admin.revoke_token("earlier")
        create_token("later", token_hash).assert_error(409, "conflict", "token_id")
        assert get_status(cluster, "fkt1_later") == 401


def test_revocation_by_name_does_not_report_success_for_an_ended_token_beside_a_valid_one():
    with LocalCluster(1) as cluster:
        admin = cluster.admin
        cluster.create_federation("chain", create_parameters(size=4))
        admin.create_token("lab", "viewer")
        token, _ = admin.create_token("lab", "owner", federation="chain")
        admin.revoke_token("lab")
        with pytest.raises(ConflictError, match="'chain'"):
            admin.revoke_token("lab")
        assert get_status(cluster, token) == 200
        admin.revoke_token("lab", federation="chain")
        assert get_status(cluster, token) == 401
        admin.revoke_token("lab")


def test_two_federations_of_one_name_share_no_token_and_no_audit_entry(tmp_path):
    with LocalCluster(1) as cluster, LocalCluster(1) as other_cluster:
        for each in (cluster, other_cluster):
            clusters.create_federation(each)
        earlier_token, _ = cluster.admin.create_token("earlier-tenant", "owner", federation="chain")
        cluster.admin.enroll_clients("chain", ["earlier-store"])
        transfer.back_up_federation(other_cluster.admin, "chain", tmp_path / "backup")
        cluster.admin.delete_federation("chain", confirm="chain")
        transfer.restore_federation(cluster.admin, tmp_path / "backup")
        later = RawClient(cluster, cluster.admin.create_token("later-tenant", "owner", federation="chain")[0])
        for path in ("/v1/audit-log", "/v1/tokens"):
            body = later.send("GET", path).body
            assert b"later-tenant" in body and b"earlier-" not in body, path
        cluster.admin.delete_federation("chain", confirm="chain")
        assert get_status(cluster, earlier_token, path="/v1/audit-log") == 401


def test_named_token_above_its_rate_is_refused_and_can_be_revoked_by_another():
    with LocalCluster(1, node_settings={"client_rate_per_s": 1}) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        viewer = RawClient(cluster, cluster.admin.create_token("script", "viewer", federation="chain")[0])
        owner, _ = cluster.admin.create_token("lab", "owner", federation="chain")
        responses = (viewer.send("GET", "/v1/federations") for _ in range(1000))
        next(each for each in responses if each.status != 200).assert_error(429, "rate_limited", "'script'")
        assert get_status(cluster, owner) == 200
        assert {get_status(cluster, cluster.admin_token) for _ in range(100)} == {200}
        with AdminClient(cluster.endpoints, owner) as lab:
            lab.revoke_token("script")
        assert viewer.send("GET", "/v1/federations").status == 401


def create_with_token(cluster, creator, name, **options):
    with AdminClient(cluster.endpoints, creator) as admin:
        return admin.create_token(name, "owner", **options)


def test_token_ends_with_the_expiry_or_revocation_of_its_creator():
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        creator, creator_info = cluster.admin.create_token("alice", "owner", lifetime_s=3600)
        child, child_info = create_with_token(cluster, creator, "job", lifetime_s=None)
        grandchild, _ = create_with_token(cluster, child, "step", federation="chain")
        assert child_info.expires_at_s == creator_info.expires_at_s
        namesake, _ = cluster.admin.create_token("alice", "owner", federation="chain")
        unrelated, _ = create_with_token(cluster, namesake, "report", federation="chain")
        clusters.kill_nodes(cluster)
        clusters.start_nodes(cluster)
        cluster.admin.revoke_token("alice")
        assert [get_status(cluster, each) for each in (creator, child, grandchild)] == [401] * 3
        assert [get_status(cluster, each) for each in (namesake, unrelated)] == [200] * 2


def test_revocation_names_the_client_tokens_that_it_has_issued_and_ends_them_on_request():
    with LocalCluster(1) as cluster:
        clusters.create_federation(cluster)
        cluster.create_federation("deleted", create_parameters(size=4))
        child, _ = create_with_token(cluster, cluster.admin.create_token("alice", "owner")[0], "job")
        with AdminClient(cluster.endpoints, child) as job:
            issued = [job.rotate_client("chain", "a"), *job.enroll_clients("chain", ["c", "d", "e"])]
            job.enroll_clients("deleted", ["x"])
            with pytest.raises(ConflictError):
                job.enroll_clients("chain", ["b"])
        rotated = cluster.admin.rotate_client("chain", "d")
        cluster.admin.revoke_client("chain", "e")
        cluster.admin.delete_federation("deleted", confirm="deleted")

        def list_statuses():
            return [
                get_status(cluster, each.token, path=f"/v1/federations/chain/clients/{each.client_id}")
                for each in (*issued[:2], rotated)
            ]

        output = run_command(cluster, "token", "revoke", "alice", exit_code=1)
        assert "Revoked job" in output and "issued: a c\n" in output and "--revoke-clients" in output
        assert get_status(cluster, child) == 401
        run_command(cluster, "token", "revoke", "alice", "--keep-clients")
        assert list_statuses() == [200, 200, 200]
        run_command(cluster, "token", "revoke", "alice", "--revoke-clients")
        assert list_statuses() == [401, 401, 200] and cluster.admin.find_client("chain", "b").token_hash
        run_command(cluster, "token", "revoke", "alice")
        entry = next(each for each in cluster.admin.iterate_audit_log() if each.operation == "revoke_token")
        assert json.loads(entry.details)["descendants"] == ["job"]


def test_revocation_by_http_names_the_client_tokens_that_stay_valid():
    with LocalCluster(1, archive=None) as cluster:
        clusters.create_federation(cluster)
        token, info = cluster.admin.create_token("helpdesk", "operator")
        with AdminClient(cluster.endpoints, token) as helpdesk:
            helpdesk.rotate_client("chain", "a")
            helpdesk.enroll_clients("chain", ["c"])
        admin, path = RawClient(cluster, cluster.admin_token), f"/v1/tokens/{info.token_id}"
        response = admin.send("DELETE", path)
        assert (response.status, get_status(cluster, token)) == (200, 401)
        assert (response.json["issued_client_ids"], response.json["is_complete"]) == (
            {"chain": ["a", "c"]},
            True,
        )
        cluster.admin.rotate_client("chain", "a")
        assert admin.send("DELETE", path).json["issued_client_ids"] == {"chain": ["c"]}
        cluster.admin.revoke_client("chain", "c")
        assert admin.send("DELETE", path).status == 204


@pytest.mark.parametrize("is_rotated", [False, True])
def test_revocation_fails_until_the_end_of_the_issued_tokens_is_archived(tmp_path, monkeypatch, is_rotated):
    with LocalCluster(1, archive=tmp_path / "archive") as cluster:
        clusters.create_federation(cluster)
        with AdminClient(
            cluster.endpoints, cluster.admin.create_token("helpdesk", "operator")[0]
        ) as helpdesk:
            helpdesk.rotate_client("chain", "a")
        cluster.admin.revoke_token("helpdesk")
        arguments = "token", "revoke", "helpdesk", *["--revoke-clients"] * (not is_rotated)
        with clusters.unmount_archive(cluster), monkeypatch.context() as patch:
            patch.setattr("fedkin.client.admin.api.ARCHIVE_TIMEOUT_S", 0)
            if is_rotated:
                with pytest.raises(ChangePendingError):
                    cluster.admin.rotate_client("chain", "a")
            for _ in range(2):
                assert "a restore would undo" in run_command(cluster, *arguments, exit_code=1)
        clusters.wait_until_archived(cluster)
        run_command(cluster, *arguments)


SKEWED_CLOCK = """
import pathlib
from fedkin.server.operations import audit_log
get_time_ms = audit_log.get_time_ms
audit_log.get_time_ms = lambda: get_time_ms() + int(pathlib.Path({path!r}).read_text())
"""


def test_revocation_orders_rotations_whatever_the_clocks_say(tmp_path):
    (offset_path := tmp_path / "offset_ms").write_text("300000")
    command = create_patched_command(SKEWED_CLOCK.format(path=str(offset_path)))
    with LocalCluster(1, node_command=command, archive=None) as cluster:
        clusters.create_federation(cluster)
        with AdminClient(
            cluster.endpoints, cluster.admin.create_token("helpdesk", "operator")[0]
        ) as helpdesk:
            cluster.admin.rotate_client("chain", "a")
            helpdesk.rotate_client("chain", "b")
            list(cluster.admin.iterate_audit_log())  # It commits their outcomes.
            clusters.kill_nodes(cluster)  # A process's own ids always rise.
            offset_path.write_text("0")
            clusters.start_nodes(cluster)
            helpdesk.rotate_client("chain", "a")
            cluster.admin.rotate_client("chain", "b")
        assert cluster.admin.revoke_token("helpdesk").issued_client_ids == {"chain": ["a"]}


@pytest.mark.parametrize("caller", ["alice", "job"])
@pytest.mark.parametrize("is_archive_failing", [True, False])
def test_token_can_revoke_itself_or_its_creator(tmp_path, caller, is_archive_failing):
    with LocalCluster(1, archive=tmp_path / "archive" if is_archive_failing else None) as cluster:
        clusters.create_federation(cluster)
        tokens = {"alice": cluster.admin.create_token("alice", "owner")[0]}
        with AdminClient(cluster.endpoints, tokens["alice"]) as alice:
            alice.rotate_client("chain", "a")
            tokens["job"] = alice.create_token("job", "owner")[0]
            if caller == "alice":
                alice.revoke_token("job")
        with AdminClient(cluster.endpoints, tokens[caller]) as admin:
            if not is_archive_failing:
                descendants, issued_ids, _ = admin.revoke_token("alice")
                assert ([each.name for each in descendants], issued_ids) == (["job"], {"chain": ["a"]})
            else:
                with (
                    clusters.unmount_archive(cluster),
                    pytest.raises(ChangePendingError, match="another token"),
                ):
                    admin.revoke_token("alice")
        assert [get_status(cluster, each) for each in tokens.values()] == [401, 401]


def test_revocation_names_the_clients_of_an_earlier_namesake_and_of_a_move_but_of_no_other_origin():
    with LocalCluster(1) as cluster, LocalCluster(1) as other:
        for name in ("kept", "moved", "trial"):
            cluster.create_federation(name, create_parameters(size=4))
        with AdminClient(
            cluster.endpoints, cluster.admin.create_token("helpdesk", "operator")[0]
        ) as helpdesk:
            for name in ("kept", "moved", "trial"):
                helpdesk.enroll_clients(name, ["a"])
        cluster.admin.revoke_token("helpdesk")
        cluster.admin.create_token("helpdesk", "operator")
        run_command(cluster, "federation", "move", "moved", "--to", other.admin_path)
        for name in ("moved", "trial"):
            cluster.admin.delete_federation(name, confirm=name)
        other.create_federation("trial", create_parameters(size=4))
        other.admin.enroll_clients("trial", ["a"])
        run_command(other, "federation", "move", "trial", "--to", cluster.admin_path)
        assert cluster.admin.revoke_token("helpdesk")[1:] == ({"kept": ["a"]}, {"moved": ["a"]})
        assert "new cluster" in run_command(
            cluster, "token", "revoke", "helpdesk", "--revoke-clients", exit_code=1
        )
        assert [bool(cluster.admin.find_client(name, "a").token_hash) for name in ("kept", "trial")] == [
            False,
            True,
        ]
        run_command(cluster, "token", "revoke", "helpdesk", "--keep-clients")


def test_nested_body_of_a_refused_creation_does_not_affect_a_revocation():
    driver = LedgerDriver(1)
    for letter, name, created_by in [("a", "alice", "admin"), ("b", "job", "alice")]:
        driver.apply(TokenRecord(Token(64 * letter, name, "owner", None, "", created_by, 1, None)))
    fields = {"kind": "change", "actor": "alice", "address": "", "node_index": 0, "operation": "create_token"}
    details = '{"name":"x","padding":' + 5000 * "[" + 5000 * "]" + "}"
    driver.apply(AuditRecord(AuditEntry(entry_id=1, time_s=0.0, details=details, **fields), 0, "/alice"))
    driver.apply(TokenRevocationRecord(64 * "a"))
    assert all(each.is_revoked for each in driver.cluster.tokens.values())


AT_LEVEL_1 = """
from fedkin.ledger import levels
levels.MAX_LEVEL = 1
"""
WITHOUT_DESCENDANTS = """
from fedkin.server.operations import tokens
tokens.find_descendants = lambda *arguments: []
"""
DELAY_REQUEST = """
import asyncio, pathlib
from fedkin.ledger.ledger import Ledger
commit = Ledger.commit

async def delay_commit(self, record, *arguments, **options):
    if {condition}:
        pathlib.Path({marker!r}).touch()
        while pathlib.Path({marker!r}).exists():
            await asyncio.sleep(0.01)
    return await commit(self, record, *arguments, **options)

Ledger.commit = delay_commit
"""


@pytest.mark.parametrize("statements", [AT_LEVEL_1, AT_LEVEL_1 + WITHOUT_DESCENDANTS], ids=["new", "0.5.0"])
def test_revocation_before_level_2_ends_the_descendants_but_not_those_of_a_namesake(statements):
    with LocalCluster(1, node_command=create_patched_command(statements)) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        namesake, _ = cluster.admin.create_token("ci", "owner")
        creator, _ = cluster.admin.create_token("ci", "owner", federation="chain")
        unrelated, _ = create_with_token(cluster, namesake, "report", federation="chain")
        child, _ = create_with_token(cluster, creator, "job", federation="chain")
        grandchild, _ = create_with_token(cluster, child, "step", federation="chain")
        cluster.admin.revoke_token("ci", federation="chain")
        assert [get_status(cluster, each) for each in (child, grandchild, unrelated)] == [401, 401, 200]


@pytest.mark.parametrize(
    "condition",
    [
        "getattr(record, 'token', None) and record.token.name == 'late'",
        "getattr(record, 'entry', None) and record.entry.actor == 'alice' and not record.revision",
    ],
    ids=["creation", "audit entry"],
)
def test_request_that_is_delayed_beyond_the_revocation_of_its_token_has_no_effect(tmp_path, condition):
    marker = tmp_path / "delayed"
    statements = AT_LEVEL_1 + DELAY_REQUEST.format(condition=condition, marker=str(marker))
    with LocalCluster(1, node_command=create_patched_command(statements)) as cluster:
        clusters.create_federation(cluster)
        alice = RawClient(cluster, cluster.admin.create_token("alice", "owner")[0])
        body = json.dumps({"name": "late", "role": "owner", "token_hash": hash_token("fkt1_late")}).encode()
        request = "DELETE", "/v1/federations/chain/clients/a/credential"
        if "late" in condition:
            request = "POST", "/v1/tokens", body
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(alice.send, *request)
            wait_until(marker.exists, "the request is delayed")
            cluster.admin.revoke_token("alice")
            marker.unlink()
            future.result().assert_error(401, "authentication_failed")
        assert get_status(cluster, "fkt1_late") == 401 and cluster.admin.find_client("chain", "a").token_hash


def test_limit_evicts_no_token_that_links_an_older_token_to_its_ancestor():
    driver = LedgerDriver(1)

    def create_token(index, name, created_by, expires_at_ms=None):
        token = Token(32 * f"{index:02x}", name, "owner", "chain", "", created_by, 2, expires_at_ms)
        assert driver.apply(TokenRecord(token)).verdict is Verdict.APPLIED

    create_token(0, "alice", "admin")
    create_token(1, "middle", "alice", expires_at_ms=1)
    create_token(2, "job", "middle")
    for index in range(3, 2 * MAX_FEDERATION_TOKEN_COUNT):
        create_token(index, "short", "admin", expires_at_ms=1)
    driver.apply(TokenRevocationRecord(32 * "00"))
    assert driver.cluster.tokens[32 * "02"].is_revoked


def test_start_from_old_disks_revokes_the_tokens_that_a_revoked_one_has_created(tmp_path):
    with LocalCluster(1, archive=tmp_path / "archive") as cluster:
        clusters.create_federation(cluster)
        child, _ = create_with_token(cluster, cluster.admin.create_token("alice", "owner")[0], "job")
        clusters.kill_nodes(cluster)
        clusters.snapshot_disks(cluster, tmp_path / "disks")
        clusters.start_nodes(cluster)
        cluster.admin.revoke_token("alice")
        clusters.roll_back_disks(cluster, tmp_path / "disks")
        clusters.start_nodes(cluster)
        wait_until(lambda: get_status(cluster, child) != 503, "the archive is checked")
        assert get_status(cluster, child) == 401


@pytest.mark.parametrize("level", [1, 2])
def test_ledger_revokes_descendants_from_level_2_also_if_they_are_older(level):
    driver = LedgerDriver(1)

    def create_token(letter, name, created_by, creator_id=""):
        token = Token(64 * letter, name, "owner", None, "", created_by, 1, None, creator_id=creator_id)
        return driver.apply(TokenRecord(token)).verdict

    driver.cluster.level = 1
    create_token("a", "alice", "admin")
    create_token("b", "earlier-job", "alice")
    driver.apply(TokenRevocationRecord(64 * "a"))
    create_token("c", "alice", "admin")
    create_token("d", "job", "alice")
    driver.cluster.level = level
    driver.apply(TokenRevocationRecord(64 * "c"))
    assert [each.is_revoked for each in driver.cluster.tokens.values()] == [True, False, True, level == 2]
    late_verdict = create_token("e", "late", "alice", TOKEN_ID_LENGTH * "c")
    assert late_verdict is (Verdict.UNKNOWN_TARGET if level == 2 else Verdict.APPLIED)


def test_owner_of_a_namesake_sees_no_earlier_entry_and_can_use_the_earlier_token_names(tmp_path):
    with LocalCluster(1) as cluster, LocalCluster(1) as other_cluster:
        for each in (cluster, other_cluster):
            clusters.create_federation(each)

        def list_operations(token):
            with AdminClient(cluster.endpoints, token) as owner:
                return {each.operation for each in owner.iterate_audit_log()}

        earlier_token, _ = cluster.admin.create_token("alice", "owner", federation="chain")
        assert "create_federation" in list_operations(earlier_token)
        transfer.back_up_federation(other_cluster.admin, "chain", tmp_path / "backup")
        cluster.admin.delete_federation("chain", confirm="chain")
        transfer.restore_federation(cluster.admin, tmp_path / "backup")
        token, _ = cluster.admin.create_token("bob", "owner", federation="chain")
        assert not {"create_federation", "delete_federation"} & list_operations(token)
        assert create_with_token(cluster, token, "alice", federation="chain")[1].state == "valid"


def test_federation_token_learns_neither_other_phases_nor_the_location_of_the_archive(tmp_path):
    with LocalCluster(1, archive=tmp_path / "archive") as cluster:
        clusters.create_federation(cluster)
        cluster.create_federation("other", create_parameters(size=4))
        suspend_federation(cluster, "other")
        token, _ = cluster.admin.create_token("alice", "owner", federation="chain")
        _, info = cluster.admin.create_token("bob", "viewer", federation="chain")
        for name in ("missing", "other"):
            assert get_status(cluster, token, path=f"/v1/federations/{name}/clients/x/token") == 401
        with clusters.unmount_archive(cluster):
            wait_until(lambda: cluster.admin.get_cluster_status().archive.errors, "the archive fails")
            for method, path in [
                ("DELETE", "/v1/federations/chain/clients/a/credential"),
                ("GET", "/v1/federations/chain/pending-changes"),
                ("DELETE", f"/v1/tokens/{info.token_id}"),
            ]:
                response = RawClient(cluster, token).send(method, path)
                assert response.json["archive_state"] == "pending"
                assert str(tmp_path).encode() not in response.body


def test_refused_deletion_does_not_show_the_archive_to_the_owner_of_one_federation(tmp_path):
    with LocalCluster(1, archive=tmp_path / "archive") as cluster:
        clusters.create_federation(cluster)
        owner = RawClient(cluster, cluster.admin.create_token("alice", "owner", federation="chain")[0])
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
        generation = cluster.admin.get_phase("chain").generation
        body = json.dumps({"expected_generation": generation, "discards_training": False}).encode()
        requests = [("DELETE", "?confirm=chain"), ("POST", "/take-over", body)]
        with clusters.unmount_archive(cluster):
            wait_until(lambda: cluster.admin.get_cluster_status().archive.errors, "the archive fails")
            for sender in (owner, RawClient(cluster, cluster.admin_token)):
                for method, path, *content in requests:
                    response = sender.send(method, f"/v1/federations/chain{path}", *content)
                    response.assert_error(503, "unavailable")
                    assert (str(tmp_path).encode() in response.body) == (sender is not owner)
