"""An agent whose sales are unchanged neither trains nor uploads in most cycles."""

import datetime
import os
import time

import pytest

from fedkin.forecast import idle_cycles
from fedkin.forecast.idle_cycles import compute_input_digest, count_idle_cycles
from fedkin.forecast.sales.options import SalesOptions
from tests.client.fixtures import create_federation, single_node
from tests.forecast.test_agent import create_sales, store

__all__ = ["create_federation", "single_node", "store"]


@pytest.fixture
def settled_store(store, monkeypatch):
    """A store with version 1, which then syncs in every third cycle. No test crosses a business day."""
    monkeypatch.setattr(idle_cycles, "SETTLING_CYCLE_COUNT", 1)
    monkeypatch.setattr(idle_cycles, "REFRESH_INTERVAL_CYCLE_COUNT", 3)
    today = datetime.date.today()
    monkeypatch.setattr(idle_cycles.SalesTable, "get_business_date", lambda self, time: today)
    assert "synced to version 1" in store.run_command()
    return store


def test_a_day_with_one_export_has_19_syncs():
    cycles = [count + 1 for count in range(96) if count_idle_cycles(count) == 0]
    assert cycles == [*range(1, 9), *range(16, 97, 8)]


def test_idle_cycles_send_little_and_a_refresh_brings_in_a_new_neighbor(settled_store):
    store = settled_store
    forecast = (store.directory / "forecast.csv").read_bytes()
    equal_weights = {"weighting_rule": "fedamp", "rule_parameters": {"sigma": 1e9, "alpha": 5e8}}
    store.federation.cluster.admin.update_settings(store.federation.name, equal_weights)
    store.federation.create_client("b").sync(store.federation.get_upload(1))
    store.proxy.connections.clear()
    create_sales().write_csv("sales.csv")
    assert "kept forecast.csv" in store.run_command()
    assert "Idle cycles before the next sync: 0" in store.run_command()
    assert sum(len(connection.sent) for connection in store.proxy.connections) < 2000
    assert (store.directory / "forecast.csv").read_bytes() == forecast
    assert "synced to version 2" in store.run_command()
    lineage = store.federation.create_client(state_name="reader").get_lineage(2)
    assert [entry.client_id for entry in lineage] == ["a", "b"]


def test_changed_sales_options_outputs_versions_or_tokens_end_the_idle_cycles(settled_store):
    store = settled_store
    create_sales(121).write_csv("sales.csv")
    assert "synced to version 2" in store.run_command()
    options = "--horizon-days", "7"
    assert "synced to version 3" in store.run_command(*options)
    os.remove("forecast.lead-time.csv")
    assert "synced to version 4" in store.run_command(*options)
    store.federation.create_client(state_name="other").sync(store.federation.get_upload(1))
    assert "synced to version 6" in store.run_command(*options)
    store.federation.cluster.admin.revoke_client(store.federation.name, "a")
    assert "not synced" in store.run_command(*options, exit_code=1)


def test_model_of_a_rollback_settles_before_the_next_idle_cycle(settled_store, monkeypatch):
    store, admin = settled_store, settled_store.federation.cluster.admin
    monkeypatch.setattr(idle_cycles, "SETTLING_CYCLE_COUNT", 2)
    monkeypatch.setattr(idle_cycles, "REFRESH_INTERVAL_CYCLE_COUNT", 8)
    assert "synced to version 2" in store.run_command()
    assert "kept forecast.csv" in store.run_command()
    name = store.federation.name
    admin.rollback_federation(
        name, to_round=admin.get_lineage(name, "a", 1).lineage[0].round_id, confirm=name
    )
    for expected in ("synced to version 4", "synced to version 5", "kept forecast.csv"):
        assert expected in store.run_command()


def test_input_digest_follows_the_day_of_the_export_and_never_drains_a_pipe(tmp_path):
    path = tmp_path / "sales.csv"
    path.write_text("sales")
    digests = []
    for offset_s in (0, 60, 86_400):
        os.utime(path, (time.mktime((2025, 1, 1, 12, 0, 0, 0, 0, -1)) + offset_s,) * 2)
        digests.append(compute_input_digest(path, [], SalesOptions(), None))
    assert digests[0] == digests[1] != digests[2]
    os.mkfifo(pipe := tmp_path / "pipe")
    assert len({compute_input_digest(pipe, [], SalesOptions(), None) for _ in range(2)}) == 2
