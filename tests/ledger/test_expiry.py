"""An expiry that spans several records keeps what the retention promises, and nothing else."""

import asyncio
import tempfile
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedkin.ledger.records import CredentialChange, CredentialRecord, SettingsRecord
from fedkin.ledger.rules import retention
from fedkin.ledger.state import create_state
from fedkin.ledger.state_machine import StateMachine
from tests.ledger.records import CLIENT_IDS, LedgerDriver
from tests.ledger.test_replica import list_retained_ids, open_replica

RETENTION_S = 4
_client_ids = st.sampled_from(CLIENT_IDS)
OPERATIONS = st.lists(
    st.one_of(
        st.tuples(st.just("sync"), _client_ids, st.lists(_client_ids, max_size=2)),
        st.tuples(st.just("sync_with_any_inputs"), _client_ids, st.lists(st.integers(1, 12), max_size=2)),
        st.tuples(st.just("report_clock"), st.integers(1, 4)),
        st.tuples(st.just("restart")),
    ),
    min_size=20,
    max_size=80,
)


@pytest.fixture
def scan_one_client_per_step(monkeypatch):
    monkeypatch.setattr(retention, "CLIENTS_PER_STEP", 1)


def apply_sync(driver, client_id, neighbor_upload_ids):
    return driver.apply(driver.create_upload(client_id, len(driver.log), neighbor_upload_ids))


def apply_step(driver, elapsed_s=2):
    driver.clock_s += elapsed_s
    driver.report_clock(0, driver.clock_s)


def advance_to_scan(driver, next_client_index):
    """Apply steps until a scan of all uploads so far has reached `next_client_index`."""
    for _ in range(100):
        apply_step(driver)
        scan = driver.cluster.expiry_scans.get("f")
        expected = (driver.cluster.last_upload_id, next_client_index)
        if scan and (scan.upload_horizon, scan.next_client_index) == expected:
            return
    pytest.fail(f"no scan reached client index {next_client_index}")


def list_referenced_ids(federation):
    models = [client.model for client in federation.clients_by_index if client.model]
    return sorted({upload_id for model in models for upload_id in model.get_upload_ids()})


def list_retained_in_state(driver):
    upload_ids = range(1, driver.cluster.last_upload_id + 1)
    return list(filter(driver.federation.retention.is_retained, upload_ids))


async def check_operations(path, operations):
    replica = open_replica(path, 1)
    driver = LedgerDriver(1, replica.machine, upload_retention_s=RETENTION_S)
    committed_at_s, expired_ids = {}, set()
    for name, *arguments in operations:
        if name == "report_clock":
            apply_step(driver, *arguments)
        elif name == "restart":
            await replica.write_checkpoint()
            replica.database.close()
            replica = open_replica(path, 1)
            driver.machine = replica.machine
        else:
            client_id, inputs = arguments
            if name == "sync":
                uploads = [driver.federation.clients[neighbor_id].upload for neighbor_id in inputs]
                inputs = [upload.upload_id for upload in uploads if upload]
            outcome = apply_sync(driver, client_id, inputs)
            committed_at_s[outcome.upload.upload_id] = driver.clock_s
            assert bool(outcome.model) == (set(inputs) <= committed_at_s.keys() - expired_ids)
        retained_ids = set(list_retained_in_state(driver))
        assert retained_ids.isdisjoint(expired_ids)
        expired_ids = committed_at_s.keys() - retained_ids
        latest_ids = {
            client.upload.upload_id for client in driver.federation.clients_by_index if client.upload
        }
        required_ids = latest_ids.union(list_referenced_ids(driver.federation))
        assert retained_ids >= required_ids
        assert all(driver.clock_s - committed_at_s[upload_id] >= RETENTION_S for upload_id in expired_ids)

    uninterrupted = StateMachine(create_state(1))
    for position, record in enumerate(driver.log, 1):
        uninterrupted.apply(position, record)
    assert uninterrupted.state == replica.state
    driver.advance_time(40)
    await replica.write_checkpoint()
    assert await list_retained_ids(replica) == list_retained_in_state(driver) == sorted(required_ids)
    replica.database.close()


@settings(derandomize=True, deadline=None, max_examples=150)
@given(OPERATIONS, st.integers(1, 3))
def test_scan_is_exact_and_deterministic_across_syncs_and_restarts(operations, clients_per_step):
    with (
        tempfile.TemporaryDirectory() as directory,
        patch.object(retention, "CLIENTS_PER_STEP", clients_per_step),
        patch("fedkin.ledger.replica.ROWS_PER_PAGE", clients_per_step),
    ):
        asyncio.run(check_operations(Path(directory) / "ledger", operations))


@pytest.mark.usefixtures("scan_one_client_per_step")
def test_input_of_a_scanned_client_stays_when_an_unscanned_client_displaces_it():
    driver = LedgerDriver(1, upload_retention_s=RETENTION_S)
    upload_id = apply_sync(driver, "d", []).upload.upload_id
    advance_to_scan(driver, next_client_index=1)
    assert apply_sync(driver, "a", [upload_id]).model
    apply_sync(driver, "d", [])
    driver.advance_time(40)
    assert driver.federation.retention.is_retained(upload_id)


@pytest.mark.usefixtures("scan_one_client_per_step")
def test_longer_retention_applies_to_a_running_scan():
    driver = LedgerDriver(1, upload_retention_s=RETENTION_S)
    upload_id = apply_sync(driver, "d", []).upload.upload_id
    advance_to_scan(driver, next_client_index=1)
    driver.apply(SettingsRecord("f", 1, replace(driver.federation.settings, upload_retention_s=100)))
    apply_sync(driver, "d", [])
    driver.advance_time(40)
    assert driver.federation.retention.is_retained(upload_id)


def test_large_fleet_is_scanned_in_bounded_steps():
    driver = LedgerDriver(1, upload_retention_s=RETENTION_S)
    client_ids = [str(index) for index in range(2 * retention.CLIENTS_PER_STEP)]
    driver.apply(CredentialRecord("f", [CredentialChange(client_id, 0, "hash") for client_id in client_ids]))
    generator = np.random.default_rng(0)
    for client_id in 2 * client_ids:
        apply_sync(driver, client_id, generator.integers(1, driver.cluster.last_upload_id + 2, 2).tolist())
    advance_to_scan(driver, retention.CLIENTS_PER_STEP)
    apply_step(driver)
    assert driver.cluster.expiry_scans["f"].next_client_index == 2 * retention.CLIENTS_PER_STEP
    apply_step(driver)
    assert list_retained_in_state(driver) == list_referenced_ids(driver.federation)
