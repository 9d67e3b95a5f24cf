"""Seeded histories of three ledgers on one archive, with failed writes, replays, rollbacks and take-overs."""

import os
import random
from collections import Counter
from contextlib import suppress
from types import SimpleNamespace

import pytest

from fedkin.ledger import records
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.state import ClientRow
from fedkin.ledger.state_machine import StateMachine
from fedkin.object_store import ObjectStoreError
from fedkin.protocol.archive import ArchivedCredential
from fedkin.server.archive.chains import Chains
from fedkin.server.archive.objects import ArchiveObjects
from fedkin.server.transfer.take_over import convert_credential
from tests.ledger.records import CLIENT_IDS, LedgerDriver, copy_state

SEED_COUNT = int(os.environ.get("FEDKIN_FUZZ_SEED_COUNT", "100"))
ARCHIVE_ID = "a" * 32


class FailingStore:
    """A write can fail before or after it takes effect."""

    url = "memory"

    def __init__(self, generator):
        self.objects, self._generator = {}, generator

    async def create_object(self, key, content):
        self._fail_sometimes()
        is_created = self.objects.setdefault(key, content) is content
        self._fail_sometimes()
        return is_created

    async def read_object(self, key):
        return self.objects.get(key)

    async def list_names(self, prefix):
        return [key.rpartition("/")[2] for key in self.objects if key.startswith(prefix)]

    def _fail_sometimes(self):
        if self._generator.random() < 0.1:
            raise ObjectStoreError("injected")


class Cluster:
    def __init__(self, history, state, log=()):
        self.history, self.machine, self.log = history, StateMachine(copy_state(state)), list(log)
        self.state = self.machine.state
        self.federation = self.state.federations["f"]
        self.lifecycle = self.federation.lifecycle
        context = SimpleNamespace(state=self.state, ledger=self, config=SimpleNamespace(cluster_id="cluster"))
        self.chains = Chains(context, history.objects)
        self.ended_tokens = []
        """The tokens that a request has ended, and whose response is outstanding."""

    async def commit(self, record):
        self.log.append(record)
        outcome = self.machine.apply(self.state.cluster.position + 1, record)
        self.state.cluster.digest = self.history.generator.randbytes(16)
        return outcome

    async def attach_archive(self):
        if not (archive := self.state.cluster.archive).archive_id:
            writer_id = self.history.generator.randbytes(16).hex()
            await self.commit(records.ArchiveRecord(archive.generation, ARCHIVE_ID, "cluster", writer_id))

    async def set_token(self, client_id, token_hash, logged_time_ms=None):
        generation = self.federation.get_credential(client_id).generation
        change = records.CredentialChange(client_id, generation, token_hash, logged_time_ms)
        time_ms, history_key = self.history.advance_time(), self.lifecycle.history_key
        await self.commit(records.CredentialRecord("f", [change], None, time_ms, 0, history_key))

    async def change_phase(self, phase, **fields):
        lifecycle, time_ms = self.lifecycle, self.history.advance_time()
        record = records.PhaseRecord(
            "f", lifecycle.generation, phase, None, time_ms, history=lifecycle.history_key, **fields
        )
        return (await self.commit(record)).verdict is Verdict.APPLIED

    def get_tokens(self):
        return {client_id: client.token_hash for client_id, client in self.federation.clients.items()}


class History:
    def __init__(self, seed, counts):
        self.generator, self.counts, self.time_ms = random.Random(seed), counts, 0
        self.objects = ArchiveObjects(FailingStore(self.generator))
        self.ended_tokens = set()
        """The tokens whose end was reported as complete."""
        driver = LedgerDriver(1)
        for client in driver.federation.clients_by_index:
            client.token_hash = client.client_id
        driver.federation.lifecycle.origin_id = "origin"
        self.snapshots = [(driver.machine.state, [])]
        self.clusters = [Cluster(self, *self.snapshots[0])]

    def advance_time(self):
        self.time_ms += 10
        return self.time_ms

    async def run_step(self):
        cluster = self.generator.choice(self.clusters)
        steps = [self.change_token, self.write_record, self.claim_chain, self.activate_federation] * 4
        steps += [self.take_snapshot, self.start_snapshot, self.suspend_federation, self.replay_record]
        steps += [self.reset_archive, self.restart_cluster, *[self.write_record] * 8, *[self.take_over] * 2]
        with suppress(ObjectStoreError):
            await self.generator.choice(steps)(cluster)
        if (chain := cluster.lifecycle.chain) and not chain.intent:
            self.counts["completions"] += len(cluster.ended_tokens)
            self.ended_tokens.update(cluster.ended_tokens)
            cluster.ended_tokens.clear()
            content = await self.objects.read_chain("f", "origin")
            if content.record_count == chain.next_index:
                archived_tokens = {key: each.token_hash for key, each in content.credentials.items()}
                assert (archived_tokens, content.defect) == (cluster.get_tokens(), "")
        assert not (chain and cluster.lifecycle.is_rehearsal)

    async def change_token(self, cluster):
        client_id = self.generator.choice([*CLIENT_IDS, "e", "f"])
        cluster.ended_tokens += filter(None, [cluster.federation.get_credential(client_id).token_hash])
        await cluster.set_token(client_id, self.generator.choice([None, f"token-{self.advance_time():06}"]))

    async def write_record(self, cluster):
        await cluster.attach_archive()
        await cluster.chains.advance_chain("f")

    async def claim_chain(self, cluster):
        lifecycle = cluster.lifecycle
        if lifecycle.phase != "suspended" or (lifecycle.chain and lifecycle.chain.is_resuming):
            return
        await cluster.attach_archive()
        content = await self.objects.read_chain("f", "origin")
        history_id = lifecycle.get_history_id("cluster", cluster.state.cluster.restore_count)
        archived_ids = await self.objects.find_archived_overrides(cluster.federation, "origin", history_id)
        for client_id, credential in content.credentials.items():
            current = cluster.federation.get_credential(client_id)
            is_overriding = client_id in lifecycle.overriding_client_ids and client_id not in archived_ids
            latest = current.add_logged_state(convert_credential(credential, None), is_overriding)
            if (latest.token_hash, latest.time_ms) != (current.token_hash, current.time_ms):
                await cluster.set_token(client_id, latest.token_hash, latest.time_ms)
        generation, index = lifecycle.generation, content.record_count
        await cluster.commit(
            records.ChainClaimRecord("f", ARCHIVE_ID, generation, index, lifecycle.history_key)
        )

    async def activate_federation(self, cluster):
        if cluster.lifecycle.phase != "suspended":
            return
        if self.generator.random() < 0.03:
            await cluster.change_phase("active", rehearsal_origin_id="rehearsal")
            return
        await cluster.attach_archive()
        await cluster.chains.verify_chain("f")
        if await cluster.change_phase("active"):
            self.check_tokens(cluster, "take-overs")

    async def take_over(self, cluster):
        await self.claim_chain(cluster)
        await self.activate_federation(cluster)

    async def take_snapshot(self, cluster):
        self.snapshots.append((copy_state(cluster.state), list(cluster.log)))

    async def start_snapshot(self, _):
        cluster = Cluster(self, *self.generator.choice(self.snapshots[-4:]))
        if self.generator.random() < 0.3:
            count, time_ms = cluster.state.cluster.restore_count, self.advance_time()
            await cluster.commit(records.CopiedDiskRecord(0, count, time_ms, time_ms, str(time_ms)))
        await cluster.chains.verify_chain("f")
        self.clusters = [*self.clusters[-2:], cluster]
        self.counts["fences"] += cluster.lifecycle.is_fenced
        self.check_tokens(cluster, "starts")

    async def restart_cluster(self, cluster):
        await cluster.chains.verify_chain("f")
        self.check_tokens(cluster, "starts")

    async def suspend_federation(self, cluster):
        await cluster.change_phase("suspended")

    async def reset_archive(self, cluster):
        """The operator is wrong: the archive is intact."""
        if self.generator.random() < 0.3:
            generation, writer_id = (
                cluster.state.cluster.archive.generation,
                self.generator.randbytes(16).hex(),
            )
            await cluster.commit(records.ArchiveRecord(generation, "", "cluster", writer_id))

    async def replay_record(self, cluster):
        if cluster.log:
            await cluster.commit(self.generator.choice(cluster.log[-20:]))

    def check_tokens(self, cluster, event):
        if cluster.lifecycle.needs_chain:
            self.counts[event] += 1
            assert not self.ended_tokens.intersection(cluster.get_tokens().values())


async def test_no_cluster_begins_to_serve_a_token_whose_end_was_complete(monkeypatch):
    monkeypatch.setattr("fedkin.ledger.rules.chains.MAX_CREDENTIAL_COUNT", 2)
    counts = Counter()
    for seed in range(SEED_COUNT):
        history = History(seed, counts)
        try:
            for _ in range(300):
                await history.run_step()
        except Exception as error:
            error.add_note(f"seed {seed}")
            raise
    for name in ("completions", "take-overs", "fences", "starts"):
        assert counts[name] > SEED_COUNT / 2, counts


def test_backlog_holds_one_record_however_many_changes_wait():
    driver = LedgerDriver(1)
    driver.apply(records.ArchiveRecord(0, ARCHIVE_ID, "cluster", "b" * 32))
    driver.apply(records.ChainClaimRecord("f", ARCHIVE_ID, 0, 0, (0, 0)))
    for generation in range(1, 100):
        driver.apply(
            records.CredentialRecord("f", [records.CredentialChange("a", generation, str(generation))])
        )
    chain = driver.federation.lifecycle.chain
    driver.apply(records.ChainConfirmationRecord("f", chain.intent.nonce))
    assert {key: each.token_hash for key, each in chain.intent.credentials.items()} == {"a": "99"}
    driver.apply(records.ChainConfirmationRecord("f", chain.intent.nonce))
    assert (chain.intent, chain.next_index) == (None, 2)


@pytest.mark.parametrize(("record_size", "expected_base_index"), [(4, 0), (1, None)])
def test_last_record_declares_a_backlog_that_it_cannot_hold(record_size, expected_base_index, monkeypatch):
    monkeypatch.setattr("fedkin.ledger.rules.chains.MAX_CREDENTIAL_COUNT", record_size)
    driver = LedgerDriver(1)
    driver.apply(records.ArchiveRecord(0, ARCHIVE_ID, "cluster", "b" * 32))
    driver.apply(records.ChainClaimRecord("f", ARCHIVE_ID, 0, 0, (0, 0)))
    driver.apply(records.DeletionRecord("f"))
    first, last = driver.cluster.archive.final_records
    assert (first.index, last.index, last.phase, last.base_index) == (0, 1, "deleted", expected_base_index)


@pytest.mark.parametrize(("erased_sequence", "expected_time_ms"), [(0, 1), (5, 0)])
def test_erasure_without_a_time_is_repeated_only_if_the_backup_lacks_it(erased_sequence, expected_time_ms):
    client = ClientRow("a", 0, "hash", 1, erased_sequence=erased_sequence)
    assert convert_credential(ArchivedCredential(0, 3, None, 0, 5), client).erased_time_ms == expected_time_ms
