"""No new model has a revoked or erased input, and no erased lineage returns."""

import random
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from fedkin.ledger import records
from fedkin.ledger.history.rows import MODELS
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.rules.export_checks import list_required_ids
from fedkin.migrations.server.erased_inputs import mark_erased_inputs
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import TensorSpec, compute_digest
from fedkin.server.sync.plan import plan_repeat
from tests.ledger.records import CLIENT_IDS, PROFILE, LedgerDriver
from tests.ledger.stored_history import copy_history, read_stored_rows, run_maintenance
from tests.ledger.test_replica import add_syncs, open_replica


def change_token(driver, client_id, token_hash):
    generation = driver.federation.clients[client_id].credential_generation
    driver.apply(records.CredentialRecord("f", [records.CredentialChange(client_id, generation, token_hash)]))


def erase_client(driver, client_id):
    """The record lists no upload, as if the client had made hundreds since any that a plan has."""
    generation = driver.federation.clients[client_id].credential_generation
    assert driver.apply(records.ErasureRecord("f", client_id, generation, [], 1)).verdict is Verdict.APPLIED


def create_next_upload(driver, client_id, **fields):
    client = driver.federation.clients[client_id]
    return driver.create_upload(
        client_id, client.highest_sequence + 1, credential_generation=client.credential_generation, **fields
    )


def list_stored_versions(path, client_id):
    rows = read_stored_rows(path, MODELS)
    return sorted(set(rows["version"][rows["client_id"] == client_id.encode()].tolist()))


@pytest.mark.parametrize("seed", range(5))
def test_model_of_a_lagging_coordinator_commits_exactly_if_its_neighbors_and_settings_are_valid(seed):
    generator, driver, results = random.Random(seed), LedgerDriver(1), set()
    federation, (own_id, *other_ids) = driver.federation, CLIENT_IDS
    for _ in range(200):
        neighbors = []
        for client_id in generator.sample(other_ids, 2):
            change_token(driver, client_id, "hash")
            neighbors.append(driver.apply(create_next_upload(driver, client_id)).upload)
        plan = plan_repeat(federation, [neighbors[0], *neighbors], [1 / 3] * 3)
        blend, basis = plan.create_blend("ab" * 32), plan.create_basis(federation.settings_generation)

        revoked_ids, erased_ids, has_new_settings = set(), set(), False
        for action in generator.choices(["revoke", "erase", "readmit", "settings"], [3, 2, 6, 1], k=3):
            client_id = generator.choice(other_ids)
            if action == "revoke":
                change_token(driver, client_id, None)
                revoked_ids.add(client_id)
            elif action == "erase":
                erase_client(driver, client_id)
                erased_ids.add(client_id)
            elif action == "readmit":
                change_token(driver, client_id, "other hash")
                driver.apply(create_next_upload(driver, client_id))
                revoked_ids.discard(client_id)
            else:
                driver.apply(
                    records.SettingsRecord("f", federation.settings_generation, FederationSettings())
                )
                has_new_settings = True

        if generator.random() < 0.5:
            outcome = driver.apply(create_next_upload(driver, own_id, blend=blend, basis=basis))
            assert outcome.upload
        else:
            upload_id = driver.apply(create_next_upload(driver, own_id)).upload.upload_id
            version = federation.clients[own_id].version
            outcome = driver.apply(
                records.ModelRecord("f", own_id, version, upload_id, PROFILE, blend, basis)
            )
        has_valid_neighbors = (revoked_ids | erased_ids).isdisjoint(each.client_id for each in neighbors)
        assert bool(outcome.model) == (has_valid_neighbors and not has_new_settings)
        results.add(bool(outcome.model))
    assert results == {False, True}


async def test_start_of_a_node_marks_the_models_that_an_earlier_release_gave_an_erased_input(tmp_path):
    replica = open_replica(tmp_path / "ledger")
    driver = LedgerDriver(3, replica.machine)
    erased, kept = (driver.apply(driver.create_upload(client_id, 1)).upload for client_id in "ad")
    erase_client(driver, "a")
    assert driver.apply(driver.create_upload("b", 1, [erased.upload_id, kept.upload_id])).model
    assert driver.apply(driver.create_upload("c", 1, [kept.upload_id])).model
    clients = driver.federation.clients_by_index
    assert erased.upload_id in list_required_ids(clients)

    async def commit_record(record):
        return driver.apply(record)

    ledger = SimpleNamespace(commit=commit_record)
    await mark_erased_inputs(SimpleNamespace(state=replica.state, replica=replica, ledger=ledger))
    assert [client.client_id for client in clients if client.has_erased_input] == ["b"]
    assert erased.upload_id not in list_required_ids(clients)


async def test_erased_lineages_are_unreadable_before_the_next_checkpoint(tmp_path):
    replica = open_replica(tmp_path / "ledger")
    driver = LedgerDriver(3, replica.machine)
    add_syncs(driver, [1, 2])
    await replica.write_checkpoint()
    add_syncs(driver, [3])
    erase_client(driver, "b")
    client = driver.federation.clients["b"]
    assert [replica.list_models("f", client, version, limit=1) for version in (1, 3)] == [[], []]
    change_token(driver, "b", "hash")
    model = driver.apply(create_next_upload(driver, "b", neighbor_upload_ids=[])).model
    assert replica.list_models("f", client, model.version, limit=100) == [model]


async def test_history_from_before_an_erasure_brings_no_lineage_back(tmp_path):
    sender, receiver = open_replica(tmp_path / "sender"), open_replica(tmp_path / "receiver")
    driver = LedgerDriver(3, sender.machine)
    add_syncs(driver, [1, 2, 3])
    await sender.write_checkpoint()
    sender.database.export_snapshot(tmp_path / "snapshot")
    await receiver.install_snapshot(tmp_path / "snapshot")
    driver.machine = receiver.machine
    erase_client(driver, "b")
    await receiver.write_checkpoint()
    await copy_history(sender, receiver, tmp_path / "export")
    run_maintenance(receiver)
    assert [list_stored_versions(tmp_path / "receiver", each) for each in "ab"] == [[1, 2, 3], []]


async def test_start_removes_the_erased_lineages_that_an_earlier_release_brought_back(tmp_path):
    replica = open_replica(path := tmp_path / "ledger")
    driver = LedgerDriver(3, replica.machine)
    add_syncs(driver, [1, 2])
    erase_client(driver, "b")
    replica.machine.changes.erased_clients.clear()
    await replica.write_checkpoint()
    replica.database.close()
    assert list_stored_versions(path, "b") == [1, 2]
    run_maintenance(open_replica(path))
    assert [list_stored_versions(path, each) for each in "ab"] == [[1, 2], []]


async def test_repeated_page_of_an_import_brings_no_erased_lineage_back(tmp_path):
    source = LedgerDriver(3)
    add_syncs(source, [1, 2])
    models = [
        msgspec.msgpack.encode(replace(model, federation="g"))
        for client_id in "ab"
        for model in source.machine.changes.list_client_models(source.machine.state, "f", client_id)
    ]
    erase_client(source, "a")
    client = msgspec.msgpack.encode(source.federation.clients["a"].get_row())

    replica = open_replica(tmp_path / "ledger")
    driver = LedgerDriver(3, replica.machine)
    attempt_id, payload, tensors = records.create_attempt_id(0), bytes(8), [TensorSpec("w", "F32", (2,))]
    driver.apply(records.InitialChunkRecord(attempt_id, 0, payload))
    driver.apply(
        records.FederationRecord(
            attempt_id, "g", tensors, compute_digest(payload), FederationSettings(), source_id="source"
        )
    )
    for _ in range(2):
        for rows in (models, []), ([], [client]):
            assert driver.apply(records.ImportRowsRecord("g", *rows)).verdict is Verdict.APPLIED
        await replica.write_checkpoint()
        run_maintenance(replica)
    assert [list_stored_versions(tmp_path / "ledger", each) for each in "ab"] == [[], [1, 2]]


def test_delayed_read_of_an_erased_model_is_no_read_since_the_erasure():
    add_syncs(driver := LedgerDriver(1), [1])
    client = driver.federation.clients["a"]
    record = records.ModelReadRecord("f", driver.federation.lifecycle.history_key, "a", client.version)
    erase_client(driver, "a")
    change_token(driver, "a", "readmitted")
    assert driver.apply(record).verdict is Verdict.PREDECESSOR_CHANGED and client.has_unread_rollback
    assert driver.apply(replace(record, version=client.version)).verdict is Verdict.APPLIED
    assert not client.has_unread_rollback
