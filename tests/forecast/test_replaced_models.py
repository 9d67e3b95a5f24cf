"""The agent after head office has replaced or erased its cloud model."""

import datetime
import json
import shutil
from unittest.mock import patch

import numpy as np
import polars as pl
import pytest

from fedkin.client.client import Client
from fedkin.client.credentials import save_credentials
from fedkin.client.transfer.backup import back_up_federation, restore_federation
from fedkin.forecast.agent_state import load_or_create_secret, record_secret
from fedkin.forecast.model import CALENDAR_NAME, SECOND_HIDDEN_NAME, recreate_initial_parameters
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.schema import compute_digest
from tests.client.fixtures import create_federation, single_node
from tests.forecast.test_agent import PRODUCTS, create_sales, extend_catalog, store, write_catalog
from tests.forecast.test_opening import DAY, NEW_STORE, VOLUME, enroll_new_store, write_plan

__all__ = ["create_federation", "single_node", "store"]


def upload_noise(store, name, deviation):
    """Add noise to the tensor `name` in an upload of the store, and return the noise."""
    with Client.from_credentials("a.toml", store.directory / "a.state") as client:
        parameters = client.get_model().parameters
        noise = np.random.default_rng(0).normal(0, deviation, parameters[name].shape).astype(np.float32)
        client.sync(parameters | {name: parameters[name] + noise})
    return noise


@pytest.mark.parametrize("sale_day_count", [0, 3])
def test_store_that_does_not_sync_yet_forecasts_without_its_replaced_model(store, sale_day_count):
    admin, name, today = store.federation.cluster.admin, store.federation.name, datetime.date.today()
    store.run_command()
    round_id = admin.get_phase(name).round_id
    upload_noise(store, CALENDAR_NAME, 1)
    enroll_new_store(store, like="a")
    write_plan(today + DAY)
    if sale_day_count:
        create_sales(sale_day_count, last_date=today - DAY).write_csv("plan.csv")
    store.run_command(*NEW_STORE, *VOLUME)
    replaced = store.read_forecast()
    admin.rollback_federation(name, confirm=name, to_round=round_id)
    store.run_command(*NEW_STORE, *VOLUME)
    forecast = store.read_forecast()
    assert any("has replaced the models" in warning for warning in store.read_report()["warnings"])
    store.run_command(*NEW_STORE, *VOLUME, "--state-directory", "empty")
    assert forecast.equals(store.read_forecast()) and not forecast.equals(replaced)


def test_readmitted_store_uploads_nothing_of_its_erased_model(store):
    federation, admin = store.federation, store.federation.cluster.admin
    store.run_command()
    first_tensor = federation.get_upload(1)[SECOND_HIDDEN_NAME]
    noise = upload_noise(store, SECOND_HIDDEN_NAME, 0.03)

    def measure_noise_share():
        tensor = federation.get_upload(federation.get_status().highest_sequence)[SECOND_HIDDEN_NAME]
        return ((tensor - first_tensor) * noise).sum() / np.square(noise).sum()

    for path in store.directory.glob("a.state/*_model.msgpack"):
        path.unlink()
    store.run_command()
    assert measure_noise_share() > 0.3
    admin.erase_client(federation.name, "a", confirm="a")
    save_credentials(admin.rotate_client(federation.name, "a"), store.directory / "a.toml")
    assert "synced to version" in store.run_command()
    assert abs(measure_noise_share()) < 0.1
    assert "previous" not in store.read_report()["holdout_wapes"]


@pytest.mark.parametrize("catalog_path", ["catalog.csv", "first.csv"])
def test_store_with_the_previous_catalog_syncs_from_a_copied_model_with_the_next(store, catalog_path):
    write_catalog([*PRODUCTS, "x"], "first.csv")
    write_catalog([*PRODUCTS, "x", "y"], "second.csv")
    for path in ("first.csv", "second.csv"):
        extend_catalog(store.federation, path)
    store.run_command("--catalog", "second.csv")
    enroll_new_store(store, like="a")
    write_catalog([*PRODUCTS, "x", "z"], "wrong.csv")
    options = "--credentials", "new.toml", "--catalog"
    assert "does not begin with the 14 products" in store.run_command(*options, "wrong.csv", exit_code=1)
    assert "synced to version 2" in store.run_command(*options, catalog_path)


def test_damaged_secret_is_taken_from_its_copy_or_prevents_the_upload(store):
    store.run_command()
    path, copy_path = store.directory / "a.state" / "secret.msgpack", store.directory / "a.secret"
    path.write_bytes(b"")
    assert "synced to version 2" in store.run_command()
    assert path.read_bytes() == copy_path.read_bytes() != b""
    path.write_bytes(b"")
    shutil.copy(path, copy_path)
    assert "cannot read" in store.run_command("--horizon-days", "7", exit_code=1)
    assert store.federation.get_status().highest_sequence == 2
    assert store.read_forecast().select(pl.n_unique("date")).item() == 7


def test_opening_store_forecasts_without_the_model_of_its_erased_source(store):
    store.run_command()
    upload_noise(store, CALENDAR_NAME, 1)
    enroll_new_store(store, like="a")
    write_plan(datetime.date.today() + DAY)
    store.run_command(*NEW_STORE, *VOLUME)
    copied = store.read_forecast()
    store.federation.cluster.admin.erase_client(store.federation.name, "a", confirm="a")
    store.run_command(*NEW_STORE, *VOLUME)
    forecast = store.read_forecast()
    store.run_command(*NEW_STORE, *VOLUME, "--state-directory", "empty")
    assert forecast.equals(store.read_forecast()) and not forecast.equals(copied)


@pytest.mark.parametrize("has_read_failed", [False, True])
def test_first_upload_of_a_new_store_has_nothing_of_its_erased_source(store, has_read_failed):
    store.run_command()
    noise = upload_noise(store, SECOND_HIDDEN_NAME, 0.03)
    enroll_new_store(store, like="a")
    write_plan(datetime.date.today() + DAY)
    store.run_command(*NEW_STORE, *VOLUME)
    store.federation.cluster.admin.erase_client(store.federation.name, "a", confirm="a")
    if has_read_failed:
        with patch.object(Client, "get_model", side_effect=UnavailableError("no node answers")):
            store.run_command("--credentials", "new.toml")
    store.run_command("--credentials", "new.toml")
    with Client.from_credentials("new.toml", store.directory / "reader") as client:
        parameters = client.get_model().parameters
    change = parameters[SECOND_HIDDEN_NAME] - recreate_initial_parameters(parameters)[SECOND_HIDDEN_NAME]
    share = (change * noise).sum() / np.square(noise).sum()
    assert abs(share) < 0.2, f"the model has {share:.2f} of the erased upload's noise"


def test_first_upload_after_a_restore_has_nothing_of_the_erased_source(store):
    admin, name = store.federation.cluster.admin, store.federation.name
    store.run_command()
    noise = upload_noise(store, SECOND_HIDDEN_NAME, 0.03)
    enroll_new_store(store, like="a")
    back_up_federation(admin, name, store.directory / "backup")
    restore_federation(admin, store.directory / "backup", replaces=True)
    admin.resume_federation(name, confirm=name, take_over=True, trust_credentials=True, keep_training=True)
    write_plan(datetime.date.today() + DAY)
    store.run_command(*NEW_STORE, *VOLUME)
    admin.erase_client(name, "a", confirm="a")
    assert "synced to version" in store.run_command("--credentials", "new.toml")
    with Client.from_credentials("new.toml", store.directory / "reader") as client:
        parameters = client.get_model().parameters
    change = parameters[SECOND_HIDDEN_NAME] - recreate_initial_parameters(parameters)[SECOND_HIDDEN_NAME]
    assert abs((change * noise).sum() / np.square(noise).sum()) < 0.2
    assert any("has replaced the models" in warning for warning in store.read_report()["warnings"])


def damage_secret_files(store):
    paths = [store.directory / "a.state" / "secret.msgpack", store.directory / "a.secret"]
    for path in paths:
        path.write_bytes(b"")
    return paths


def test_store_with_an_unreadable_secret_forecasts_without_its_replaced_model(store):
    admin, name = store.federation.cluster.admin, store.federation.name
    store.run_command()
    round_id = admin.get_phase(name).round_id
    store.run_command()
    damage_secret_files(store)
    admin.rollback_federation(name, confirm=name, to_round=round_id)
    store.run_command(exit_code=1)
    assert any("has replaced the models" in warning for warning in store.read_report()["warnings"])


@pytest.mark.parametrize("earlier_loss", [None, "marker", "state directory", "secret"])
def test_store_that_has_deleted_its_damaged_secret_shares_no_further_products(store, earlier_loss):
    def list_shared_rows(sequence):
        return set(np.flatnonzero(store.federation.get_upload(sequence)["demand2.relative_levels"][:, 1]))

    store.run_command()
    if earlier_loss == "marker":  # As after an upgrade.
        (store.directory / "a.state" / "secret.created").unlink()
    elif earlier_loss:
        shutil.rmtree("a.state")
        (store.directory / "a.secret").write_bytes(b"")
        if earlier_loss == "secret":
            (store.directory / "a.secret").unlink()
        store.run_command(exit_code=int(earlier_loss != "secret"))
    for _ in range(2):
        paths = damage_secret_files(store)
        if earlier_loss == "marker":
            store.run_command(exit_code=1)
        for path in paths:
            path.unlink()
        store.run_command()
        sequence = store.federation.get_status().highest_sequence
        assert any("is lost" in warning for warning in store.read_report()["warnings"])
        assert list_shared_rows(sequence) <= list_shared_rows(1)


@pytest.mark.parametrize("like", ["a", None])
def test_only_a_copied_first_model_excuses_the_lost_secret_of_an_earlier_agent(store, like):
    """The files are those that release 0.4.0 has after its first cycle with a copied model."""
    store.run_command()
    enroll_new_store(store, like=like)
    store.run_command("--credentials", "new.toml")
    for path in [*store.directory.glob("new.state/secret.*"), store.directory / "new.secret"]:
        path.unlink()
    paths = store.directory / "new.state" / "secret.msgpack", store.directory / "new.secret"
    record_secret(paths[0])
    load_or_create_secret(*paths)
    paths[0].with_suffix(".created").unlink()
    for path in store.directory.glob("new.state/state.[01]"):
        content = json.dumps(
            json.loads(path.read_bytes().partition(b"\n")[2]) | {"format_version": 3}
        ).encode()
        path.write_bytes(compute_digest(content).encode() + b"\n" + content)
    store.run_command("--credentials", "new.toml")
    assert load_or_create_secret(*paths).is_replacement == (like is None)
