"""A client replaces its own token, and no kill, lost reply, absence or restore locks it out."""

import asyncio
import json
import shutil
import time
from contextlib import closing, suppress

import pytest
from msgspec.structs import replace

from fedkin import AuthenticationError, Client, ConfigurationError, OutcomeUnknownError, UnavailableError
from fedkin.client import transfer
from fedkin.client.credentials import load_credentials, save_credentials
from fedkin.client.http.transport import Transport
from fedkin.client.sync.token_file import TokenFile
from fedkin.cluster.local.node_process import wait_until
from fedkin.ledger import records
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.rules.renewals import ARCHIVE_BURST_COUNT, ARCHIVE_INTERVAL_S
from fedkin.protocol.file_lock import FileLock
from fedkin.protocol.names import hash_token
from fedkin.protocol.renewal import generate_renewed_token
from fedkin.testing import LocalCluster
from tests.archive import clusters
from tests.archive.test_continuous_backup import SETTINGS, restore_archive, wait_for_backup
from tests.http.raw_client import RawClient, create_name, create_parameters
from tests.ledger.records import LedgerDriver
from tests.server.test_slow_blends import create_patched_command
from tests.transfer.commands import resume_federation, run_command

MONTH_S = 30 * 86_400


class Store:
    """One client with a credentials file. Each sync is a new `Client`, as in a new process."""

    def __init__(self, cluster, directory, federation=None, lifetime_s=MONTH_S):
        self.cluster, self.federation = cluster, federation or create_name("chain")
        cluster.create_federation(self.federation, create_parameters(size=4), token_lifetime_s=lifetime_s)
        (self.credentials,) = cluster.admin.enroll_clients(self.federation, ["store"])
        self.path, self.state_directory = directory / "store.toml", directory / "state"
        save_credentials(self.credentials, self.path)

    def open_client(self):
        return Client.from_credentials(self.path, self.state_directory, timeout_s=60)

    def sync(self):
        with self.open_client() as client:
            return client.sync(create_parameters(time.monotonic() % 1000, size=4))

    def renew_token(self):
        """The renewal after a response can time out on a busy machine."""
        token_hash = self.get_token_hash()
        wait_until(lambda: self.sync() and self.get_token_hash() != token_hash, "the token is renewed")

    def use_cluster(self, cluster):
        self.cluster = cluster
        save_credentials(replace(self.credentials, endpoints=cluster.endpoints), self.path)

    def load_tokens(self):
        return TokenFile(self.state_directory, self.credentials.token, None).load_tokens()

    def get_token_hash(self):
        return self.cluster.admin.find_client(self.federation, "store").token_hash

    def send(self, token, method="GET", path="", body=None):
        client = RawClient(self.cluster, token, f"/v1/federations/{self.federation}/clients/store")
        return client.send(method, path, b"" if body is None else json.dumps(body).encode())


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(1, node_settings={"client_rate_per_s": 10_000}) as cluster:
        yield cluster


def test_mailed_file_is_worthless_after_its_first_use(cluster, tmp_path):
    store = Store(cluster, tmp_path)
    shutil.copy(store.path, mailed_path := tmp_path / "mailed.toml")
    store.renew_token()
    with (
        Client.from_credentials(mailed_path, tmp_path / "other") as other,
        pytest.raises(AuthenticationError),
    ):
        other.get_model()
    token_hash, version = store.get_token_hash(), store.sync().version
    shutil.rmtree(store.state_directory)
    assert store.sync().version == version + 1, "the copy beside the credentials file has the token"
    assert store.get_token_hash() == token_hash
    assert {path.stat().st_mode & 0o777 for path in tmp_path.rglob("*tokens*")} == {0o600}


def test_running_client_that_loses_its_token_files_renews_the_token_in_its_memory(cluster, tmp_path):
    (store := Store(cluster, tmp_path)).renew_token()
    token_hash = store.get_token_hash()
    with store.open_client() as client:
        for path in list(tmp_path.rglob("*tokens*")):
            path.unlink()
        cluster.admin.update_settings(store.federation, {"token_lifetime_s": 1})
        wait_until(lambda: client.get_status() and store.get_token_hash() != token_hash, "it is renewed")
    cluster.admin.update_settings(store.federation, {"token_lifetime_s": MONTH_S})
    assert store.sync().lineage


def test_nothing_is_renewed_until_a_lifetime_is_set(cluster, tmp_path):
    store = Store(cluster, tmp_path, lifetime_s=None)
    store.sync()
    body = {"token": generate_renewed_token(0)}
    store.send(store.credentials.token, "PUT", "/token", body).assert_error(409, "conflict")
    assert not list(tmp_path.rglob("*tokens*"))
    run_command(cluster, "federation", "configure", store.federation, "--token-lifetime", "30d")
    store.renew_token()
    run_command(cluster, "federation", "configure", store.federation, "--token-lifetime", "none")
    assert cluster.admin.get_federation(store.federation).settings.token_lifetime_s is None
    store.sync()


def test_expired_token_permits_only_its_renewal(cluster, tmp_path):
    store = Store(cluster, tmp_path)
    token = generate_renewed_token(int(1000 * (time.time() - 3 * MONTH_S)))
    TokenFile(tmp_path, store.credentials.token, store.path).save_tokens(
        replace(store.load_tokens(), current=token)
    )
    for _ in range(2):
        assert (
            store.send(f"{store.credentials.token} {token}", "PUT", "/token", {"token": token}).status == 204
        )
    store.send(token, path="/model").assert_error(401, "token_expired")
    for invalid in ("fk1_chosen", generate_renewed_token(10**14), 7):
        store.send(token, "PUT", "/token", {"token": invalid}).assert_error(400, "invalid_request")
    store.send("x " * 65, path="/token").assert_error(400, "invalid_request")
    assert store.sync().version == 1
    store.send(token, path="/token").assert_error(401, "authentication_failed")


def test_holder_of_a_copy_cannot_renew_back_to_the_copied_token(cluster, tmp_path):
    (store := Store(cluster, tmp_path)).renew_token()
    copied = store.load_tokens().current
    own = generate_renewed_token(store.send(copied, path="/token").json["time_ms"])
    assert store.send(copied, "PUT", "/token", {"token": own}).status == 204
    store.send(own, "PUT", "/token", {"token": copied}).assert_error(400, "invalid_request")
    with pytest.raises(AuthenticationError):
        store.sync()


def test_token_that_has_expired_over_a_year_ago_cannot_be_renewed(tmp_path):
    (offset_path := tmp_path / "offset").write_text("0")
    statements = f"""
import pathlib, time
from fedkin.server.state import authentication
offset_path = pathlib.Path({str(offset_path)!r})
authentication.get_time_ms = lambda: time.time_ns() // 10**6 + 86_400_000 * int(offset_path.read_text())
"""
    with LocalCluster(1, node_command=create_patched_command(statements)) as cluster:
        store = Store(cluster, tmp_path)
        old = generate_renewed_token(1)  # As after a restore, its client was active later.
        assert store.send(store.credentials.token, "PUT", "/token", {"token": old}).status == 204
        offset_path.write_text("394")
        assert store.send(old, path="/token").status == 200
        offset_path.write_text("396")
        body = {"token": generate_renewed_token(2)}
        store.send(old, "PUT", "/token", body).assert_error(401, "authentication_failed", "rotate")


@pytest.mark.parametrize("is_applied", [False, True])
@pytest.mark.parametrize("is_late", [False, True])
def test_lost_request_or_reply_locks_no_client_out(cluster, tmp_path, monkeypatch, is_applied, is_late):
    store, send, lost_requests = Store(cluster, tmp_path), Transport.send, []

    async def lose_renewal(self, request, parse, **options):
        if (request.method, request.path[-6:]) != ("PUT", "/token"):
            return await send(self, request, parse, **options)
        lost_requests.append(request)
        if is_applied:
            await send(self, request, parse, **options)
        raise OutcomeUnknownError("no response")

    with monkeypatch.context() as patches:
        patches.setattr(Transport, "send", lose_renewal)
        wait_until(lambda: store.sync() and lost_requests, "a renewal is sent")
        store.sync()
    if is_late:
        assert (
            store.send(lost_requests[0].token, "PUT", "/token", json.loads(lost_requests[0].body[0])).status
            == 204
        )
    wait_until(lambda: store.sync() and store.load_tokens().current, "the client has a renewed token")
    assert store.get_token_hash() == hash_token(store.load_tokens().current)


def test_pending_token_from_a_clock_that_was_ahead_is_given_up(cluster, tmp_path):
    store = Store(cluster, tmp_path, lifetime_s=1)
    tokens = replace(store.load_tokens(), pending=generate_renewed_token(10**14))
    TokenFile(tmp_path, store.credentials.token, store.path).save_tokens(tokens)
    wait_until(lambda: store.send(store.credentials.token).status == 401, "the token has expired")
    with pytest.raises(UnavailableError, match="needs a renewed token"):
        store.sync()
    cluster.admin.update_settings(store.federation, {"token_lifetime_s": MONTH_S})
    store.renew_token()
    assert tokens.pending in store.load_tokens().previous


def test_tokens_that_expire_before_their_use_are_renewed_until_one_works(cluster, tmp_path, monkeypatch):
    store, times_ms = Store(cluster, tmp_path), [1, 2, 3, 4]
    monkeypatch.setattr(
        "fedkin.client.sync.renewal.generate_renewed_token",
        lambda time_ms: generate_renewed_token(times_ms.pop(0) if times_ms else time_ms),
    )
    wait_until(lambda: store.sync() and not times_ms, "the outdated tokens are used up")
    store.sync()


def test_token_that_cannot_be_saved_is_never_sent(cluster, tmp_path):
    store = Store(cluster, tmp_path)
    TokenFile(store.state_directory, store.credentials.token, None).path.mkdir(parents=True)
    store.sync()
    assert store.get_token_hash() == hash_token(store.credentials.token)
    cluster.admin.update_settings(store.federation, {"token_lifetime_s": 1})
    wait_until(lambda: store.send(store.credentials.token).status == 401, "the token has expired")
    with pytest.raises(ConfigurationError, match="cannot save"):
        store.sync()


def test_two_clients_of_one_file_follow_each_other(cluster, tmp_path):
    store = Store(cluster, tmp_path)
    with store.open_client() as same_state, Client.from_credentials(store.path, tmp_path / "other") as other:
        store.renew_token()
        token_hash = store.get_token_hash()
        assert same_state.get_status() == other.get_status()
        assert store.get_token_hash() == token_hash


def test_renewal_does_not_obstruct_a_revocation_and_a_running_client_reads_its_new_file(cluster, tmp_path):
    store = Store(cluster, tmp_path)
    admin, name = cluster.admin, store.federation
    generation = admin.find_client(name, "store").credential_generation
    with store.open_client() as client:
        store.renew_token()
        path = f"/credential?generation={generation}&history_id={admin.get_phase(name).history_id}"
        assert store.send(cluster.admin_token, "DELETE", path).status in (202, 204)
        with pytest.raises(AuthenticationError):
            client.sync(create_parameters(1, size=4))
        store.path.write_text("half written")
        with pytest.raises(AuthenticationError):
            client.get_status()
        save_credentials(admin.rotate_client(name, "store"), store.path)
        assert client.sync(create_parameters(2, size=4)).version > 1


def test_rotation_of_a_list_enrolls_and_readmits_no_client(cluster, tmp_path):
    name, directory = Store(cluster, tmp_path).federation, tmp_path / "files"
    cluster.admin.enroll_clients(name, ["second", "closed"])
    cluster.admin.revoke_client(name, "closed")
    (list_path := tmp_path / "stores.csv").write_text("client_id\nstore\nsecond\nclosed\n")
    arguments = "client", "rotate", name, "--list", list_path, "--output-directory", directory
    before = cluster.admin.list_clients(name)
    assert "mistyped" in run_command(cluster, *arguments, "mistyped", exit_code=1)
    assert cluster.admin.list_clients(name) == before
    assert "Left revoked" in run_command(cluster, *arguments)
    expected = {path.stem: hash_token(load_credentials(path).token) for path in directory.iterdir()}
    assert {each.client_id: each.token_hash for each in cluster.admin.list_clients(name)} == {
        **expected,
        "closed": None,
    }


def test_replaced_file_of_another_federation_of_the_same_name_is_refused(cluster, tmp_path):
    store = Store(cluster, tmp_path, lifetime_s=None)
    with store.open_client() as client, LocalCluster(1) as other_cluster:
        client.sync(create_parameters(1, size=4))
        other_cluster.create_federation(store.federation, create_parameters(5, size=4))
        save_credentials(other_cluster.admin.enroll_clients(store.federation, ["store"])[0], store.path)
        with pytest.raises(ConfigurationError):
            client.sync(create_parameters(2, size=4))
        assert other_cluster.admin.get_client_status(store.federation, "store").highest_sequence == 0


@pytest.mark.parametrize("has_archive", [False, True])
@pytest.mark.parametrize("earlier_renewal_count", [0, 1])
def test_restore_of_a_backup_from_before_the_renewals(tmp_path, has_archive, earlier_renewal_count):
    archive = tmp_path / "archive" if has_archive else None
    with LocalCluster(1, archive=archive, node_settings=SETTINGS) as lost:
        store = Store(lost, tmp_path, "chain", lifetime_s=1)
        for _ in range(earlier_renewal_count):
            store.renew_token()
        lost.admin.update_settings("chain", {"token_lifetime_s": MONTH_S})
        for _ in range(earlier_renewal_count):
            store.sync()  # It learns the outcome of a renewal that has timed out.
        transfer.back_up_federation(lost.admin, "chain", tmp_path / "backup")
        old_token = store.load_tokens().current or store.credentials.token
        lost.admin.update_settings("chain", {"token_lifetime_s": 1})
        for _ in range(2):
            store.renew_token()
        lost.admin.update_settings("chain", {"token_lifetime_s": MONTH_S})
    with clusters.restore_backup(tmp_path / "backup", archive, node_settings=SETTINGS) as restored:
        resume_federation(restored, "chain", *["--trust-credentials"] * (not has_archive))
        store.use_cluster(restored)
        assert store.send(old_token, path="/token").status == (401 if has_archive else 200)
        store.sync()
        assert store.send(old_token, path="/token").status == 401


@pytest.mark.parametrize("source", ["file", "archive"])
def test_restore_revives_no_token_whose_renewal_only_the_continuous_backup_has(source, tmp_path):
    options = {"archive": tmp_path / "archive", "node_settings": SETTINGS}
    with LocalCluster(1, **options) as lost, LocalCluster(1, **options) as restored:
        store = Store(lost, tmp_path, "chain", lifetime_s=1)
        transfer.back_up_federation(lost.admin, "chain", tmp_path / "backup")
        if source == "file":
            transfer.restore_federation(restored.admin, tmp_path / "backup")
        else:
            wait_for_backup(lost)
            transfer.restore_from_archive(restored.admin, "chain")
        tokens = [store.credentials.token]

        def renew_token():
            status = store.send(tokens[-1], path="/token").json
            token = generate_renewed_token(status.get("time_ms", 0))
            if (
                status.get("is_renewal_due")
                and store.send(tokens[-1], "PUT", "/token", {"token": token}).status < 300
            ):
                tokens.append(token)
            return len(tokens) > ARCHIVE_BURST_COUNT + 4

        wait_until(renew_token, "the chain defers renewals", timeout_s=120)
        wait_for_backup(lost)
        lost.kill_node(0)
        resume_federation(restored, "chain", "--take-over")
        store.use_cluster(restored)
        assert [each for each in tokens if store.send(each, path="/token").status != 401] == tokens[-1:]


def test_continuous_backup_and_a_move_keep_the_renewed_token(tmp_path):
    with LocalCluster(1, archive=tmp_path / "archive", node_settings=SETTINGS) as lost:
        store = Store(lost, tmp_path, "chain")
        store.renew_token()
        token_hash = store.get_token_hash()
        wait_for_backup(lost)
    with restore_archive(tmp_path / "archive") as restored, LocalCluster(1) as destination:
        store.use_cluster(restored)
        store.sync()
        transfer.move_federation(restored.admin, destination.admin, "chain", destination.endpoints, None)
        store.sync()
        assert destination.admin.find_client("chain", "store").token_hash == token_hash


def test_client_that_has_renewed_in_a_lost_destination_returns_to_the_source(tmp_path):
    with LocalCluster(1) as source:
        store = Store(source, tmp_path, "chain")
        with LocalCluster(1) as destination:
            transfer.move_federation(source.admin, destination.admin, "chain", destination.endpoints, None)
            store.sync()
            assert destination.admin.find_client("chain", "store").token_hash != store.get_token_hash()
        source.admin.suspend_federation("chain")
        resume_federation(source, "chain", "--trust-credentials")
        with Client.from_credentials(store.path, store.state_directory, timeout_s=10) as client:
            assert client.get_model().version


def test_lost_reply_before_a_move_whose_source_is_removed_locks_no_client_out(tmp_path):
    def read_status():
        client = Client.from_credentials(store.path, store.state_directory, timeout_s=3)
        with client, suppress(UnavailableError):
            return client.get_status()

    with LocalCluster(1) as destination:
        with LocalCluster(1) as source:
            store = Store(source, tmp_path, "chain")
            store.renew_token()
            tokens = replace(store.load_tokens(), pending=generate_renewed_token(int(1000 * time.time())))
            TokenFile(store.state_directory, store.credentials.token, store.path).save_tokens(tokens)
            assert store.send(tokens.current, "PUT", "/token", {"token": tokens.pending}).status == 204
            transfer.move_federation(source.admin, destination.admin, "chain", destination.endpoints, None)
            destination.kill_node(0)
            endpoints_path = store.state_directory / "endpoints.json"
            wait_until(
                lambda: (
                    not read_status()
                    and endpoints_path.exists()
                    and destination.endpoints[0] in endpoints_path.read_text()
                ),
                "the client has learned the destination",
            )
        destination.start_node(0)
        wait_until(read_status, "the destination accepts the client", timeout_s=60)


def test_lifetime_that_is_removed_during_a_renewal_fails_no_upload(cluster, tmp_path, monkeypatch):
    store, send = Store(cluster, tmp_path, lifetime_s=None), Transport.send
    store.sync()

    async def remove_lifetime(self, request, parse, **options):
        if (request.method, request.path[-6:]) == ("PUT", "/token"):
            await asyncio.to_thread(change_lifetime, None)
        return await send(self, request, parse, **options)

    def change_lifetime(lifetime_s):
        body = json.dumps({"token_lifetime_s": lifetime_s}).encode()
        admin = RawClient(cluster, cluster.admin_token)
        assert admin.send("PATCH", f"/v1/federations/{store.federation}/settings", body).status == 200

    with store.open_client() as client:
        client.get_model()
        change_lifetime(1)
        wait_until(lambda: store.send(store.credentials.token).status == 401, "the token has expired")
        monkeypatch.setattr(Transport, "send", remove_lifetime)
        assert client.sync(create_parameters(2, size=4)).version == 2


def test_repeated_enrollment_does_not_advise_rotating_a_client_that_has_renewed(cluster, tmp_path):
    store = Store(cluster, tmp_path)
    store.renew_token()
    output = run_command(
        cluster, "client", "enroll", store.federation, "store", "--output-directory", tmp_path
    )
    assert "Already enrolled" in output and "rotate" not in output


def test_renewals_add_few_records_to_the_archive_and_never_outrank_a_later_revocation():
    driver = LedgerDriver(1)
    federation = driver.machine.state.federations["f"]
    driver.apply(records.ArchiveRecord(0, "a" * 32, "cluster", "b" * 32))
    lifecycle = federation.lifecycle
    driver.apply(records.ChainClaimRecord("f", "a" * 32, lifecycle.generation, 0, lifecycle.history_key))
    chain, archived_hashes = lifecycle.chain, {}

    def confirm_records():
        while intent := chain.intent:
            archived_hashes.update({key: each.token_hash for key, each in intent.credentials.items()})
            driver.apply(records.ChainConfirmationRecord("f", intent.nonce))

    start_time_ms = federation.clients["a"].credential_time_ms
    for index in range(400):
        confirm_records()
        client = federation.clients["abcd"[index % 4]]
        record = records.RenewalRecord(
            "f", client.client_id, client.credential_generation, client.token_hash, f"hash-{index}", False
        )
        assert [driver.apply(record).verdict for _ in range(2)] == [
            Verdict.APPLIED,
            Verdict.CREDENTIAL_CHANGED,
        ]
    assert chain.next_index == 1 + ARCHIVE_BURST_COUNT
    assert federation.clients["a"].credential_time_ms == start_time_ms + 100
    incarnation = driver.cluster.nodes[0].incarnation
    driver.apply(records.ProgressRecord(0, incarnation, 0, ARCHIVE_INTERVAL_S + 1, 0, 0))
    confirm_records()
    assert archived_hashes == {key: each.token_hash for key, each in federation.clients.items()}
    assert not driver.cluster.archive.deferred_renewal_names


def test_tokens_and_the_audit_log_survive_a_resize(tmp_path):
    with LocalCluster(1) as cluster:
        store = Store(cluster, tmp_path)
        store.renew_token()
        kept, revoked = (cluster.admin.create_token(name, "owner")[0] for name in ("kept", "revoked"))
        cluster.admin.revoke_token("revoked")
        cluster.resize(3)
        cluster.kill_node(0)
        store.use_cluster(cluster)
        store.sync()
        holder = RawClient(cluster, kept, node_index=2)
        wait_until(lambda: holder.send("GET", "/v1/tokens").status == 200, "node 2 accepts the token")
        assert "revoke_token" in [each.operation for each in cluster.admin.iterate_audit_log()]
        assert RawClient(cluster, revoked, node_index=2).send("GET", "/v1/tokens").status in (401, 503)


def test_renewal_in_one_state_directory_survives_a_concurrent_one_in_another(cluster, tmp_path):
    store = Store(cluster, tmp_path)
    other_file = TokenFile(tmp_path / "other", store.credentials.token, store.path)
    outdated = other_file.load_tokens()
    with closing(FileLock.acquire(tmp_path)):  # Another program may lock the directory of the credentials.
        store.renew_token()
    (tmp_path / "other").mkdir()
    other_file.save_tokens(replace(outdated, pending=generate_renewed_token(int(time.time() * 1000))))
    with Client.from_credentials(store.path, tmp_path / "other", timeout_s=60) as other:
        assert other.get_status().client_id == "store"


def test_lock_file_of_another_user_does_not_stop_the_copy_of_the_tokens(tmp_path, monkeypatch):
    def refuse_lock(path, timeout_s):
        raise PermissionError(f"{path} belongs to another user")

    monkeypatch.setattr(FileLock, "acquire", refuse_lock)
    file = TokenFile(tmp_path, "issued", tmp_path / "store.toml")
    file.save_tokens(file.load_tokens().select_token("renewed"))
    file.path.unlink()
    assert file.load_tokens().current == "renewed"
