"""`fedkin store run` against a real node."""

import datetime
import errno
import io
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import polars as pl
import pytest
from click.testing import CliRunner

from fedkin.cli import main
from fedkin.client.client import Client
from fedkin.client.credentials import save_credentials
from fedkin.client.transfer.backup import back_up_federation, restore_federation
from fedkin.forecast.agent import AgentSettings, Cycle
from fedkin.forecast.agent_state import load_model, load_or_create_secret, lock_agent, record_secret
from fedkin.forecast.catalog import FINGERPRINT_NAME, Catalog, read_catalog
from fedkin.forecast.model import create_initial_parameters
from fedkin.forecast.sales import read_sales
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import Schema
from fedkin.testing.node_process import wait_until
from tests.client.fixtures import create_federation, single_node
from tests.compatibility.write_store_fixture import FIXTURE_PATH

__all__ = ["create_federation", "single_node"]

PRODUCTS = ["00731", "secret-product", "=1+1", *(f"item-{index}" for index in range(9))]
LAST_DATE = datetime.date(2024, 6, 30)
ARGUMENTS = ["store", "run", "--credentials", "a.toml", "--sales", "sales.csv", "--catalog", "catalog.csv"]


def create_sales(day_count=120, period_days=1, last_date=LAST_DATE):
    generator = np.random.default_rng(0)
    dates = np.datetime64(last_date) - period_days * np.arange(day_count)[::-1]
    promotions = generator.random((day_count, len(PRODUCTS))) < 0.15
    weekday_factors = 1 + 0.8 * (dates.astype(int) % 7 == 2)
    means = np.linspace(5, 40, len(PRODUCTS)) * weekday_factors[:, None] * (1 + promotions)
    columns = {"units": generator.poisson(means).ravel(), "promotion": promotions.ravel()}
    return pl.DataFrame({"date": dates.repeat(len(PRODUCTS)), "product": PRODUCTS * day_count, **columns})


class Store:
    def __init__(self, federation, directory):
        self.federation = federation
        self.directory = directory
        self.proxy = federation.create_proxy()
        save_credentials(federation.get_credentials("a", [self.proxy.endpoint]), directory / "a.toml")
        create_sales().write_csv(directory / "sales.csv")
        pl.DataFrame({"product": PRODUCTS}).write_csv(directory / "catalog.csv")

    def run_command(self, *options, exit_code=0):
        os.utime(self.directory / "sales.csv", (time.time() - 5,) * 2)  # Saves the wait for its writer.
        result = CliRunner().invoke(main, [*ARGUMENTS, "--once", *options], catch_exceptions=False)
        assert result.exit_code == exit_code, result.output
        return result.output

    def run_offline_cycle(self):
        self.proxy.is_refusing = True
        settings = AgentSettings(self.directory / "a.state", self.directory / "forecast.csv")
        with Client.from_credentials("a.toml", settings.state_directory, timeout_s=0.1) as client:
            cycle = Cycle(client, read_sales("sales.csv"), read_catalog("catalog.csv"), settings)
            report = cycle.run()
        self.proxy.is_refusing = False
        assert report.cloud_version is None and cycle.permanent_error is None
        return report

    def read_forecast(self):
        return pl.read_csv(self.directory / "forecast.csv", try_parse_dates=True)

    def read_report(self):
        return json.loads((self.directory / "forecast.report.json").read_text())


def create_federation_parameters():
    return create_initial_parameters(len(PRODUCTS)) | {
        FINGERPRINT_NAME: Catalog(PRODUCTS).create_fingerprint()
    }


@pytest.fixture
def store(single_node, create_federation, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return Store(create_federation(single_node, create_federation_parameters()), tmp_path)


def test_cycle_syncs_and_beats_the_seasonal_naive_forecast(store):
    assert "synced to version 1" in store.run_command()
    store.proxy.connections.clear()
    assert re.search(r"a in federation \S+: synced to version 2", store.run_command("--horizon-days", "7"))
    assert not any(b"/model" in connection.sent for connection in store.proxy.connections)
    forecast, backtest = store.read_forecast(), store.read_report()["backtest"]
    assert forecast.height == 7 * len(PRODUCTS) and forecast["date"].min() == datetime.date(2024, 7, 1)
    assert set(forecast["product"]) == set(PRODUCTS) - {"=1+1"} | {"'=1+1"}
    assert forecast.filter(product="item-8")["units"].median() == pytest.approx(40, rel=0.25)
    assert backtest["wape"] < backtest["seasonal_naive_wape"]


def test_store_that_starts_with_a_sorted_catalog_forecasts_but_uploads_nothing(store):
    pl.DataFrame({"product": sorted(PRODUCTS)}).write_csv("catalog.csv")
    assert "does not begin with the 12 products of the federation" in store.run_command(exit_code=1)
    assert store.read_forecast().height == 14 * len(PRODUCTS)
    assert not any(b"PUT " in connection.sent for connection in store.proxy.connections)


def test_agent_trains_again_from_the_model_of_a_rollback(store, single_node):
    store.run_command()
    admin, name = single_node.admin, store.federation.name
    round_id = admin.get_phase(name).round_id
    store.run_command()
    admin.rollback_federation(name, confirm=name, to_round=round_id)
    assert "synced to version 4" in store.run_command()
    assert "a rollback has replaced the models before version 3" in store.read_report()["warnings"]
    assert "previous" not in store.read_report()["holdout_wapes"]
    assert load_model(store.directory / "a.state" / "adopted_model.msgpack").cloud_version >= 3


def test_workbook_keeps_product_codes_as_text(store):
    store.run_command("--output", "out/forecast.xlsx")
    forecast = pl.read_excel(store.directory / "out" / "forecast.xlsx")
    assert set(forecast["product"]) == set(PRODUCTS) and forecast["date"].dtype == pl.Date


def test_agent_sends_only_tensors_and_protocol_fields(store):
    """Every byte on every connection must belong to one of four request forms."""
    store.run_command()
    store.run_command()
    schema = Schema.from_parameters(create_federation_parameters())
    path = f"/v1/federations/{store.federation.name}/clients/a"
    probe_headers = {f"Host: {store.proxy.endpoint.removeprefix('http://')}"}
    read_headers = {
        *probe_headers,
        "Accept: */*",
        f"Authorization: Bearer {store.federation.get_credentials().token}",
    }
    upload_headers = {
        *read_headers,
        "Content-Type: application/octet-stream",
        f"Content-Length: {len(schema.header) + schema.size_bytes}",
    }
    sequences = set()
    for connection in store.proxy.connections:
        stream = io.BytesIO(connection.sent)
        while request_line := stream.readline().decode():
            headers = {line.decode().removesuffix("\r\n") for line in iter(stream.readline, b"\r\n")}
            headers -= {"Prefer: failover", "Prefer: failover, redirect"}
            if match := re.fullmatch(rf"PUT {path}/uploads/(\d)\?return=model HTTP/1.1\r\n", request_line):
                floor_header = f"Fedkin-Min-Version: {int(match[1]) - 1}"
                assert headers - {"Expect: 100-continue"} == {*upload_headers, floor_header}
                expected_body = (
                    schema.header + schema.pack(store.federation.get_upload(int(match[1]))).tobytes()
                )
                assert expected_body.startswith(stream.read(len(expected_body)))
                sequences.add(int(match[1]))
            elif request_line == "GET /servingz HTTP/1.1\r\n":
                assert headers == probe_headers
            else:
                assert re.fullmatch(rf"GET {path}(/model(\?min_version=\d)?)? HTTP/1.1\r\n", request_line)
                etag_pattern = r'If-None-Match: W/"\d-[0-9a-f]{64}"'
                assert {line for line in headers if not re.fullmatch(etag_pattern, line)} == read_headers
    assert sequences == {1, 2}


def test_offline_store_forecasts_before_and_after_its_first_contact(store):
    report = store.run_offline_cycle()
    assert report.adopted_model == "trained" and store.read_forecast().height == 14 * len(PRODUCTS)
    assert "synced to version 1" in store.run_command()
    online_wape = store.read_report()["backtest"]["wape"]
    assert store.run_offline_cycle().backtest.wape <= online_wape


def test_worse_cloud_model_is_neither_adopted_nor_trained_from(store):
    store.run_command()
    good_wape = store.read_report()["backtest"]["wape"]
    other_copy = store.federation.create_client(state_name="other")
    parameters = other_copy.get_model().parameters
    other_copy.sync({name: array + (name != FINGERPRINT_NAME) for name, array in parameters.items()})
    (store.directory / "a.state" / "cloud_model.msgpack").unlink()
    store.run_command()
    report = store.read_report()
    assert report["holdout_wapes"]["cloud"] > 2 * good_wape
    assert report["backtest"]["wape"] <= good_wape
    assert report["holdout_wapes"]["blended"] < 1.25 * good_wape


def test_young_store_forecasts_the_peak_that_mature_stores_have_seen(store):
    is_peak = pl.col("date").dt.month().eq(7) & pl.col("date").dt.day().le(10)
    create_sales(500).with_columns(units=pl.col("units") * (1 + is_peak)).write_csv("sales.csv")
    for client_id in "bc":
        save_credentials(store.federation.get_credentials(client_id), store.directory / f"{client_id}.toml")
        store.run_command("--credentials", f"{client_id}.toml")
    create_sales(500).tail(56 * len(PRODUCTS)).write_csv("sales.csv")
    for _ in range(2):
        store.run_command()
    totals = store.read_forecast().group_by("date").agg(pl.col("units").sum()).sort("date")["units"]
    # The last four days have the weekdays of the fourth to the seventh.
    # A peak that only one year has shown is shrunk.
    assert 1.25 < totals[3:7].sum() / totals[10:].sum() < 2.2


def test_held_out_days_reach_only_the_profile(store):
    store.run_command()
    is_held_out = pl.col("date") > LAST_DATE - datetime.timedelta(days=14)
    changed_sales = create_sales().with_columns(units=pl.col("units") * (1 + is_held_out))
    changed_sales.write_csv(store.directory / "sales.csv")
    save_credentials(store.federation.get_credentials("b"), store.directory / "b.toml")
    (store.directory / "b.state").mkdir()
    shutil.copy("a.state/secret.msgpack", "b.state")
    store.run_command("--credentials", "b.toml")
    changed, original = (store.federation.get_upload(1, client_id) for client_id in "ba")
    assert {name for name in original if not np.array_equal(changed[name], original[name])} == {
        "demand3.profile"
    }


def test_new_discontinued_and_planned_products(store):
    date, product = pl.col("date"), pl.col("product")
    sales = create_sales().filter((product != "item-7") | (date < datetime.date(2024, 5, 1)))
    sales = sales.with_columns(product.replace("00731", "731"))
    new_rows = sales.filter((product == "item-8") & (date > datetime.date(2024, 6, 24)))
    unlisted = [new_rows.with_columns(product=pl.lit(f"new-{index}")) for index in range(40)]
    plan = pl.DataFrame({"date": [datetime.date(2024, 7, 2)], "product": "item-8", "promotion": True})
    pl.concat([sales, *unlisted, plan], how="diagonal").write_csv(store.directory / "sales.csv")
    store.run_command()
    forecast = store.read_forecast()
    totals = dict(forecast.group_by("product").agg(pl.col("units").mean()).rows())
    assert totals["item-7"] == 0 and totals["00731"] > 0 and totals["new-39"] == pytest.approx(45, rel=0.4)
    monday, promoted_tuesday = forecast.filter(product="item-8")["units"][:2]
    assert promoted_tuesday > 1.1 * monday
    assert any("40 products are not in the catalog" in warning for warning in store.read_report()["warnings"])
    assert not store.federation.get_upload(1)["demand1.embedding"][len(PRODUCTS) :].any()


def test_weekly_sales_and_a_closed_weekday(store):
    create_sales(60, period_days=7).write_csv(store.directory / "sales.csv")
    store.run_command("--week-date", "first")
    assert set(store.read_forecast()["date"]) == {datetime.date(2024, 7, 7), datetime.date(2024, 7, 14)}
    create_sales().filter(pl.col("date").dt.weekday() != 7).write_csv(store.directory / "sales.csv")
    store.run_command("--accept-smaller-export")
    forecast = store.read_forecast()
    assert ((forecast["units"] == 0) == (forecast["date"].dt.weekday() == 7)).all()


def test_first_days_of_a_store_give_a_forecast_without_an_upload(store):
    create_sales(2).write_csv(store.directory / "sales.csv")
    store.run_command()
    assert store.read_forecast()["units"].min() > 0 and store.read_report()["backtest"] is None
    assert store.federation.get_status().highest_sequence == 0


def test_sales_of_today_count_only_on_request(store):
    today = datetime.date.today()
    create_sales(last_date=today).write_csv(store.directory / "sales.csv")
    store.run_command()
    assert today <= store.read_forecast()["date"].min() <= datetime.date.today()
    store.run_command("--include-today")
    assert store.read_forecast()["date"].min() == today + datetime.timedelta(days=1)


def test_revoked_store_still_gets_a_forecast_and_a_failure_status(store):
    store.federation.cluster.admin.revoke_client(store.federation.name, "a")
    assert "token" in store.run_command(exit_code=1)
    assert store.read_forecast().height == 14 * len(PRODUCTS)


def test_credentials_of_another_store_are_refused_with_an_existing_state_directory(store):
    store.run_command()
    forecast = store.read_forecast()
    save_credentials(store.federation.get_credentials("b"), store.directory / "b.toml")
    (store.directory / "b.toml").replace(store.directory / "a.toml")
    assert "belongs to client 'a'" in store.run_command(exit_code=1)
    assert store.read_forecast().equals(forecast)


def test_mistakes_leave_the_last_forecast_and_the_inputs_unchanged(store):
    store.run_command()
    forecast = store.read_forecast()
    assert "is an input file" in store.run_command("--output", "sales.csv", exit_code=2)
    with lock_agent(store.directory / "a.state"):
        assert "another agent is running" in store.run_command(exit_code=1)
    pl.DataFrame({"product": sorted(PRODUCTS)}).write_csv(store.directory / "catalog.csv")
    assert "may only grow at its end" in store.run_command(exit_code=1)
    pl.DataFrame({"product": ["other"]}).write_csv(store.directory / "catalog.csv")
    assert "no product of the sales file is in the catalog" in store.run_command(exit_code=1)
    create_sales().with_columns(store=pl.int_range(pl.len()) % 2).write_csv(store.directory / "sales.csv")
    assert "has 2 stores" in store.run_command(exit_code=1)
    assert store.read_forecast().equals(forecast) and store.federation.get_status().version == 1


def test_agent_repeats_outlives_a_bad_export_and_resumes_after_sigkill(store):
    command = [sys.executable, "-m", "fedkin", *ARGUMENTS, "--interval-minutes", "0.005"]
    (store.directory / "sales.csv").write_text("")
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("the file is empty" in line for line in process.stderr)
            create_sales().write_csv(store.directory / "sales.csv")
            wait_until(lambda: store.federation.get_status().version >= 2, "two cycles have synced", 180)
            store.proxy.upload_faults = ["hold_body"] * 100
            wait_until(lambda: len(store.proxy.upload_faults) < 100, "an upload is in flight")
        finally:
            process.send_signal(signal.SIGKILL)
    store.proxy.upload_faults = []
    sequence = store.federation.get_status().highest_sequence
    (store.directory / ".forecast.csv.0123abcd.tmp").write_text("left by a killed write")
    (store.directory / "a.state" / "adopted_model.msgpack").write_bytes(b"\x81torn")
    store.run_command()
    # The same start and sales give the same bytes, so the interrupted upload is retried and applied once.
    assert store.federation.get_status().highest_sequence == sequence + 1
    assert store.read_forecast().height == 14 * len(PRODUCTS) and not list(store.directory.glob(".*.tmp"))


def test_sigint_ends_the_agent_without_an_exception_that_jax_could_swallow(store):
    (store.directory / "sales.csv").write_text("")
    command = [sys.executable, "-m", "fedkin", *ARGUMENTS]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("the file is empty" in line for line in process.stderr)
            process.send_signal(signal.SIGINT)
            assert process.wait(timeout=60) == -signal.SIGINT
        finally:
            process.kill()


def write_catalog(products, path="catalog.csv"):
    pl.DataFrame({"product": products}).write_csv(path)


def extend_catalog(federation, path="catalog.csv", exit_code=0):
    admin_file = federation.cluster.directory / "admin.toml"
    arguments = ["federation", "extend-catalog", federation.name, path, "--admin-file", str(admin_file)]
    result = CliRunner().invoke(main, arguments, catch_exceptions=False)
    assert result.exit_code == exit_code, result.output
    return result.output


def get_uploaded_catalog_size(federation, sequence, client_id):
    upload = federation.get_upload(sequence, client_id)
    size = int.from_bytes(upload[FINGERPRINT_NAME][:8].tobytes(), "little")
    trained_rows = upload["demand2.relative_levels"].any(axis=1)
    assert trained_rows[size - 1] and not trained_rows[size:].any()
    return size


def test_appended_products_are_shared_only_as_head_office_registered_them(store, monkeypatch):
    monkeypatch.setattr(sys.modules[__name__], "ARGUMENTS", [*ARGUMENTS, "--shared-fraction", "1"])
    sales = create_sales()
    new_sales = [sales.filter(product="item-8").with_columns(product=pl.lit(code)) for code in ("x", "y")]
    pl.concat([sales, *new_sales]).write_csv("sales.csv")
    write_catalog([*PRODUCTS, "x", "y"])
    store.run_command()
    assert get_uploaded_catalog_size(store.federation, 1, "a") == 12
    assert any("2 products are not registered" in warning for warning in store.read_report()["warnings"])
    assert store.read_forecast().filter(product="y")["units"].min() > 10

    write_catalog([*PRODUCTS, "x"], "first.csv")
    assert "Registered 1 new" in extend_catalog(store.federation, "first.csv")
    assert "Registered 1 new" in extend_catalog(store.federation)
    assert "Registered 0 new" in extend_catalog(store.federation)
    store.run_command()
    assert get_uploaded_catalog_size(store.federation, 2, "a") == 14
    assert not any("catalog" in warning for warning in store.read_report()["warnings"])

    save_credentials(store.federation.get_credentials("b"), store.directory / "b.toml")
    write_catalog([*PRODUCTS, "y", "x"])
    assert "does not begin with the 14 products" in extend_catalog(store.federation, exit_code=1)
    store.run_command("--credentials", "b.toml")
    assert get_uploaded_catalog_size(store.federation, 1, "b") == 12
    store.run_command("--credentials", "b.toml", "--catalog", "first.csv")
    assert get_uploaded_catalog_size(store.federation, 2, "b") == 13


def test_second_extension_of_the_same_catalog_is_a_conflict(store):
    admin, name = store.federation.cluster.admin, store.federation.name
    admin.update_settings(name, {"catalog_fingerprints": ["a" * 80]})
    with pytest.raises(ConflictError):
        admin.update_settings(name, {"catalog_fingerprints": ["b" * 80]})
    admin.update_settings(name, FederationSettings(neighbor_count=3))
    assert store.federation.get_status().catalog_fingerprints == ("a" * 80,)


def test_incomplete_export_keeps_the_forecast_and_is_not_uploaded(store):
    store.run_command()
    forecast = store.read_forecast()
    create_sales().sort("product").head(120 * 6).write_csv("sales.csv")
    assert "lacks the latest sales of 6 of 12 products" in store.run_command(exit_code=1)
    assert "--accept-smaller-export" in store.run_command(exit_code=1)
    assert store.read_forecast().equals(forecast) and store.federation.get_status().version == 1
    store.run_command("--accept-smaller-export")
    assert store.read_forecast().height == 14 * 6


def test_first_export_that_is_cut_in_its_last_day_is_refused(store):
    create_sales().sort("date", "product").head(-9).write_csv("sales.csv")
    assert "for 9 of 12 products that always have one" in store.run_command(exit_code=1)
    assert store.federation.get_status().version == 0
    store.run_command("--accept-smaller-export")


def test_credentials_for_a_new_federation_start_its_own_state(store, single_node, create_federation):
    store.run_command()
    write_catalog(PRODUCTS[::-1], "new.csv")
    fingerprint = {FINGERPRINT_NAME: Catalog(PRODUCTS[::-1]).create_fingerprint()}
    new_federation = create_federation(single_node, create_federation_parameters() | fingerprint)
    save_credentials(new_federation.get_credentials("a"), store.directory / "new.toml")
    options = ("--credentials", "new.toml", "--catalog", "new.csv", "--state-directory", "a.state")
    assert f"federation {new_federation.name}: synced to version 1" in store.run_command(*options)
    assert f"federation {store.federation.name}: synced to version 2" in store.run_command()


@pytest.mark.parametrize("has_state", [False, True])
def test_full_state_disk_gives_a_forecast_and_a_failure_status(store, monkeypatch, has_state):
    def fail_in_state_directory(function):
        def call_function(path, *arguments, **options):
            if "a.state" in str(path) and not (has_state and str(path).endswith("lock")):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            return function(path, *arguments, **options)

        return call_function

    if has_state:
        store.run_command()
        (store.directory / "forecast.csv").unlink()
    else:
        monkeypatch.setattr(os, "mkdir", fail_in_state_directory(os.mkdir))
    monkeypatch.setattr(os, "open", fail_in_state_directory(os.open))
    assert "No space left on device" in store.run_command(exit_code=1)
    assert store.read_forecast().height == 14 * len(PRODUCTS)


@pytest.mark.parametrize("method", ["get_model", "sync"])
def test_forecast_is_written_while_a_request_is_unanswered(store, monkeypatch, method):
    send_request = getattr(Client, method)

    def send_after_the_forecast(*arguments, **options):
        wait_until((store.directory / "forecast.report.json").exists, "a forecast is written", 120)
        assert store.read_report()["adopted_model"] == "trained"
        return send_request(*arguments, **options)

    monkeypatch.setattr(Client, method, send_after_the_forecast)
    assert "synced to version 1" in store.run_command()
    assert store.read_report()["cloud_version"] == 1


def test_running_week_is_forecast_and_the_headers_are_printed(store):
    week_start = datetime.date.today() - datetime.timedelta(days=3)
    sales = create_sales(40, 7, week_start).rename({"date": "Week start"})
    is_running = pl.col("Week start") == week_start
    sales.with_columns(pl.col("units") // (1 + 2 * is_running)).write_csv("sales.csv")
    assert "date = 'Week start', product = 'product'" in store.run_command()
    assert store.read_forecast()["date"].min() == week_start


def test_second_location_is_refused_until_a_filter_selects_one(store):
    sales = [create_sales().with_columns(Location=pl.lit(name)) for name in ("North", "South")]
    pl.concat(sales).write_csv("sales.csv")
    assert "--where Location=North  (total units:" in store.run_command(exit_code=1)
    store.run_command("--where", "Location=North")
    assert store.read_forecast().filter(product="item-8")["units"].median() == pytest.approx(40, rel=0.25)


def test_missing_products_are_forecast_or_listed_and_the_lead_time_is_covered(store):
    date, product = pl.col("date"), pl.col("product")
    sales = create_sales().filter(
        (product != "item-8") | (date <= LAST_DATE - datetime.timedelta(days=14)),
        (product != "item-7") | (date < datetime.date(2024, 5, 1)),
    )
    is_sold_out = (product == "00731") & (date == LAST_DATE)
    sales.with_columns(in_stock=~is_sold_out, units=pl.col("units") * ~is_sold_out).write_csv("sales.csv")
    store.run_command("--lead-time-days", "10", "--service-level", "97.5", "--service-level", "60")
    report = store.read_report()
    assert report["out_of_stock_products"] == ["00731", "item-8"]
    assert report["discontinued_products"] == ["item-7"] and abs(report["backtest"]["bias"]) < 0.05
    assert sum("item-8" in warning or "item-7" in warning for warning in report["warnings"]) == 2
    assert store.read_forecast().filter(product="item-8")["units"].median() == pytest.approx(40, rel=0.1)
    rows = pl.read_csv("forecast.lead-time.csv", try_parse_dates=True).rows_by_key(
        "product", named=True, unique=True
    )
    row = rows["item-8"]
    assert (row["first_date"], row["last_date"]) == (datetime.date(2024, 7, 1), datetime.date(2024, 7, 10))
    assert row["mean_units"] == pytest.approx(40 * 10.8, rel=0.1) and row["state"] == "out_of_stock"
    assert row["units_60"] < row["units_97.5"] < 1.25 * row["mean_units"] < 1.25 * row["units_97.5"]
    assert rows["item-7"]["units_97.5"] == 0 and rows["item-7"]["state"] == "discontinued"


def test_uploads_change_the_same_quarter_of_the_product_rows(store):
    for _ in range(2):
        store.run_command()
    uploads = [store.federation.get_upload(sequence) for sequence in (1, 2)]
    names = ("demand2.relative_levels", "demand3.product_effects")
    tables = [upload[name].reshape(len(upload[name]), -1) for upload in uploads for name in names]
    changed_rows = {tuple(np.flatnonzero(table.any(axis=1))) for table in tables}
    assert not any(upload["demand1.embedding"].any() for upload in uploads)
    assert [len(rows) for rows in changed_rows] == [3]


def test_new_product_is_forecast_from_another_stores_sales(store, monkeypatch):
    monkeypatch.setattr(sys.modules[__name__], "ARGUMENTS", [*ARGUMENTS, "--shared-fraction", "1"])
    product, units = pl.col("product"), pl.col("units")
    create_sales().with_columns(units=units * (1 + 4 * (product == "item-8"))).write_csv("other.csv")
    create_sales().filter(product != "item-8").with_columns(units=2 * units).write_csv("sales.csv")
    save_credentials(store.federation.get_credentials("b"), store.directory / "b.toml")
    for _ in range(2):
        store.run_command("--credentials", "b.toml", "--sales", "other.csv")
        store.run_command("--new-product", "item-8")
    assert store.read_report()["new_products"] == ["item-8"]
    # This store sells twice as much as the other, which sells 200 a day. Its own mean is about 40.
    assert store.read_forecast().filter(product="item-8")["units"].median() == pytest.approx(400, rel=0.3)


def test_holiday_on_which_the_store_was_closed_is_forecast_as_zero(store):
    sales = create_sales(400, last_date=datetime.date(2024, 3, 24))
    sales.filter(pl.col("date") != datetime.date(2023, 4, 7)).write_csv("sales.csv")
    assert "no holiday calendar for region 'DE-XX'" in store.run_command("--holidays", "DE-XX", exit_code=1)
    store.run_command("--holidays", "de-by")
    assert set(store.read_forecast().filter(units=0)["date"]) == {datetime.date(2024, 3, 29)}


def test_federation_and_state_of_release_0_1_0_keep_working(
    single_node, create_federation, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    released = load_model(FIXTURE_PATH).parameters
    initial = {name: tensor for name, tensor in create_federation_parameters().items() if name in released}
    store = Store(create_federation(single_node, initial), tmp_path)
    with Client.from_credentials("a.toml", "a.state") as client:
        client.sync(released)
    for name in ("adopted_model", "cloud_model"):
        shutil.copy(FIXTURE_PATH, f"a.state/{name}.msgpack")
    assert "synced to version 2" in store.run_command()
    report, upload = store.read_report(), store.federation.get_upload(2)
    assert report["holdout_wapes"]["previous"] < 0.6 * report["backtest"]["seasonal_naive_wape"]
    assert (upload["demand1.embedding"] == released["demand1.embedding"]).all(axis=1).sum() == 28 - 3


def create_recent_sales(day_count, last_day=-1):
    return create_sales(day_count, last_date=add_days(last_day))


def add_days(day_count):
    return datetime.date.today() + datetime.timedelta(days=day_count)


def read_orders():
    orders = pl.read_csv("forecast.lead-time.csv", try_parse_dates=True)
    return orders.rows_by_key("product", named=True, unique=True)


def test_order_starts_today_after_closed_days_unless_the_store_states_its_dates(store):
    sales = create_recent_sales(120, -5)
    sales.filter((pl.col("product") != "item-8") | (pl.col("date") < add_days(-60))).write_csv("sales.csv")
    store.run_command("--lead-time-days", "3")
    assert [read_orders()["item-7"][name] for name in ("first_date", "last_date")] == [
        add_days(0),
        add_days(2),
    ]
    assert any("4 days are taken as closed" in warning for warning in store.read_report()["warnings"])
    store.run_command(
        *("--order-date", str(add_days(2)), "--on-sale-from", str(add_days(4)), "item-8"),
        *("--closed", f"{add_days(5)}..{add_days(7)}", "--closed", str(add_days(9)), "--horizon-days", "9"),
    )
    forecast = store.read_forecast().filter(pl.col("units") > 0, product="item-8")
    assert forecast["date"].to_list() == [add_days(day) for day in (4, 8, 10)]
    assert "ends before it starts" in store.run_command("--closed", "2027-01-09..2027-01-08", exit_code=2)
    assert "%Y-%m-%d" in store.run_command("--closed", "9.1.2027", exit_code=2)


def test_orders_for_a_returning_season_a_bulk_sale_and_a_low_first_day(store):
    day, product, units = (pl.col("date") - add_days(0)).dt.total_days(), pl.col("product"), pl.col("units")
    sales = create_recent_sales(800).filter(
        (product != "item-8") | ((day + 730) % 365 < 28), (product != "item-3") | (day == -1)
    )
    units = (
        pl.when(product == "item-3").then(2).when(product == "item-7", day == -2).then(900).otherwise(units)
    )
    sales.with_columns(units=units).write_csv("sales.csv")
    store.run_command()
    means = {code: order["mean_units"] for code, order in read_orders().items()}
    assert means["item-8"] == pytest.approx(40 * 7.8 * 1.15, rel=0.15)
    assert means["item-7"] == pytest.approx(37 * 7.8, rel=0.15) and means["item-3"] > 100
    report = store.read_report()
    assert report["returning_products"] == ["item-8"]
    assert [(sale["product"], sale["units"]) for sale in report["bulk_sales"]] == [("item-7", 900)]


@pytest.mark.parametrize(("last_day", "file_age_days"), [(-10, 10), (-40, 0)])
def test_export_that_is_out_of_date_is_refused_unless_the_store_was_closed(store, last_day, file_age_days):
    create_recent_sales(60, last_day).write_csv("sales.csv")
    os.utime("sales.csv", (time.time() - 5 - file_age_days * 86400,) * 2)
    result = CliRunner().invoke(main, [*ARGUMENTS, "--once"], catch_exceptions=False)
    assert result.exit_code == 1 and "the sales file is out of date" in result.output
    assert not os.path.exists("forecast.csv") and store.federation.get_status().highest_sequence == 0
    store.run_command("--closed", re.search(r"--closed (\S+)", result.output)[1])
    assert store.read_forecast()["date"].min() == add_days(0)


def test_export_with_sales_of_the_reopening_day_is_current(store):
    pl.concat([create_recent_sales(60, -40), create_recent_sales(1, 0)]).write_csv("sales.csv")
    store.run_command()
    assert store.read_forecast()["date"].min() == add_days(0)
    assert any("are taken as closed" in warning for warning in store.read_report()["warnings"])


def test_lost_state_directory_shows_no_further_products(store):
    def list_changed_rows(sequence):
        levels = store.federation.get_upload(sequence)["demand2.relative_levels"]
        return set(np.flatnonzero(levels[:, 1]))

    store.run_command()
    copy = (store.directory / "a.secret").read_bytes()
    for sequence in range(2, 6):
        shutil.rmtree("a.state")
        if sequence > 3:
            os.unlink("a.secret")
        store.run_command()
        assert len(list_changed_rows(1)) == 3 and list_changed_rows(sequence) <= list_changed_rows(1)
        assert any("is lost" in warning for warning in store.read_report()["warnings"]) == (sequence > 3)
    (store.directory / "a.secret").write_bytes(copy)
    store.run_command()
    assert not any("is lost" in warning for warning in store.read_report()["warnings"])


def test_first_cycle_after_a_restore_shares_products(store):
    federation, admin = store.federation, store.federation.cluster.admin
    back_up_federation(admin, federation.name, store.directory / "backup")
    restore_federation(admin, store.directory / "backup", replaces=True)
    admin.resume_federation(
        federation.name, confirm=federation.name, take_over=True, trust_credentials=True, keep_training=True
    )
    store.run_command()
    assert not any("is lost" in warning for warning in store.read_report()["warnings"])
    upload = federation.get_upload(federation.get_status().highest_sequence)
    assert np.count_nonzero(upload["demand2.relative_levels"][:, 1]) == 3


def test_secret_without_a_copy_is_reported(store):
    os.mkdir("a.secret")
    os.mkdir("a.state")
    load_or_create_secret(store.directory / "a.state" / "secret.msgpack")
    store.run_command()
    assert any("secret has no copy" in warning for warning in store.read_report()["warnings"])


def test_service_may_write_the_copy_of_the_secret():
    unit = (Path(__file__).parents[2] / "deploy" / "fedkin-store.service").read_text()
    directory = os.path.dirname(re.search(r"--credentials (\S+)", unit)[1])
    assert directory in re.search(r"^ReadWritePaths=(.*)", unit, re.MULTILINE)[1].split()


def test_store_that_returns_to_an_earlier_catalog_keeps_forecasting(store):
    write_catalog([*PRODUCTS, "x"], "first.csv")
    write_catalog([*PRODUCTS, "x", "y"], "second.csv")
    for path in ("first.csv", "second.csv"):
        extend_catalog(store.federation, path)
    store.run_command("--catalog", "second.csv")
    store.run_command("--catalog", "first.csv", "--horizon-days", "7")
    assert store.read_forecast().height == 7 * len(PRODUCTS)
    assert store.read_report()["cloud_version"] == 2


def test_forecast_follows_a_link_and_is_kept_if_the_order_cannot_be_written(store):
    os.symlink("target.csv", "forecast.csv")
    store.run_command()
    assert os.path.islink("forecast.csv") and store.read_forecast().height == 14 * len(PRODUCTS)
    os.unlink("forecast.lead-time.csv")
    os.mkdir("forecast.lead-time.csv")
    assert "forecast.lead-time.csv: Is a directory" in store.run_command("--horizon-days", "7", exit_code=1)
    assert store.read_forecast().height == 14 * len(PRODUCTS)


def test_deleting_a_wrongly_marked_secret_resumes_sharing(store):
    os.mkdir("a.state")
    paths = store.directory / "a.state" / "secret.msgpack", store.directory / "a.secret"
    record_secret(paths[0])
    load_or_create_secret(*paths)
    os.unlink("a.state/secret.created")  # The release that marked it wrongly had no such file.
    store.run_command()
    assert any("is lost" in warning for warning in store.read_report()["warnings"])
    for path in paths:
        path.unlink()
    store.run_command()
    upload = store.federation.get_upload(store.federation.get_status().highest_sequence)
    assert np.count_nonzero(upload["demand2.relative_levels"][:, 1]) == 3
