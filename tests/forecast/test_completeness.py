"""Unfinished periods and unfinished exports."""

import datetime
import sys
from pathlib import Path

import polars as pl
import pytest

from fedkin import ConfigurationError
from fedkin.forecast import completeness
from fedkin.forecast.completeness import (
    ExportRecord,
    ExportSummary,
    read_unchanged_file,
)
from fedkin.forecast.order_plan import OrderPlan
from fedkin.forecast.sales import SalesTable, read_sales

MONDAY = datetime.date(2024, 7, 1)


def add_days(day_count):
    return MONDAY + datetime.timedelta(days=day_count)


@pytest.mark.parametrize(
    ("header", "last_units", "export_day", "current_day", "is_running"),
    [
        ("Week start", 60, 3, 3, True),
        ("Week start", 140, 6, 6, True),
        ("Week start", 140, 7, 7, False),
        ("Week start", 60, 3, 9, True),
        ("Week start", 135, 5, 7, True),
        ("Week start", 60, 8, 8, False),
        ("Week ending", 60, 1, 1, False),
        ("Week ending", 60, 0, 0, True),
        ("Week ending", 60, -4, 1, True),
        ("Date", 60, 3, 3, True),
        ("Week", 126, 5, 5, True),
        ("Date", 135, 1, 1, False),
    ],
)
def test_week_counts_once_it_is_complete(header, last_units, export_day, current_day, is_running):
    rows = pl.DataFrame(
        {"date": [add_days(7 * week) for week in range(-5, 1)], "units": [140] * 5 + [last_units]}
    ).with_columns(in_stock=True, product=pl.lit("a"), price=3.0, promotion=0)
    week_date = "last" if header == "Date" and not is_running else None
    sales = SalesTable(rows, headers={"date": header}, exported_on=add_days(export_day), week_date=week_date)
    units = OrderPlan(today=add_days(current_day)).prepare_sales(sales).rows["units"]
    assert units.drop_nulls().to_list() == [140] * 5 + [last_units] * (not is_running)


def summarize_export(days, product_count=40):
    rows = [(add_days(day), f"p{index}", 1) for day in days for index in range(product_count)]
    return ExportSummary.from_sales(
        SalesTable(pl.DataFrame(rows, ["date", "product", "units"], orient="row"))
    )


@pytest.mark.parametrize(
    ("days", "product_count", "is_refused"),
    [
        (range(1, 61), 40, False),
        (range(30, 90), 39, False),
        (range(61), 36, True),
        (range(55), 40, True),
        (range(59), 40, True),
        (range(30, 61), 40, True),
    ],
)
def test_export_that_lacks_earlier_sales_is_refused(days, product_count, is_refused):
    record = ExportRecord(summarize_export(range(60)))
    assert (record.find_loss(summarize_export(days, product_count)) is not None) == is_refused


def test_smaller_range_is_accepted_when_a_later_export_repeats_it():
    record = ExportRecord(summarize_export(range(60)), refused=summarize_export(range(61), 20))
    assert record.find_loss(summarize_export(range(61), 20))
    assert record.find_loss(summarize_export(range(62), 30))
    assert record.find_loss(summarize_export(range(62), 20)) is None


def test_file_is_read_again_while_it_grows(tmp_path, monkeypatch):
    monkeypatch.setattr(completeness, "QUIET_INTERVAL_S", 0.01)
    path = tmp_path / "export"
    path.write_text("a")

    def read_while_writing(path):
        text = path.read_text()
        if len(text) != 3:
            path.write_text(text + "a")
        return text

    assert read_unchanged_file(path, read_while_writing) == "aaa"
    path.write_text("aaaa")
    with pytest.raises(ConfigurationError, match="still being written"):
        read_unchanged_file(path, read_while_writing, timeout_s=0.05)


@pytest.mark.skipif(sys.platform != "linux", reason="Only Linux has leases.")
def test_file_is_not_read_while_its_writer_pauses(tmp_path, monkeypatch):
    monkeypatch.setattr(completeness, "QUIET_INTERVAL_S", 0.01)
    with (path := tmp_path / "export").open("w") as file:
        print("first batch", file=file, flush=True)
        with pytest.raises(ConfigurationError, match="still being written"):
            read_unchanged_file(path, Path.read_text, timeout_s=0.2)
    assert read_unchanged_file(path, Path.read_text) == "first batch\n"


def test_export_that_is_cut_in_its_last_number_is_refused(tmp_path):
    path, summaries = tmp_path / "sales.csv", []
    for last_cell in ("12.99\n", "1"):
        path.write_text(f"date,product,units,price\n2024-07-01,a,3,12.99\n2024-07-02,a,4,{last_cell}")
        summaries.append(ExportSummary.from_sales(read_sales(path)))
    assert ExportRecord(summaries[0]).find_loss(summaries[1]) == "the final line break"
    assert ExportRecord(summaries[1]).find_loss(summaries[1]) is None


def test_voided_sales_of_the_running_day_are_no_loss():
    record = ExportRecord(summarize_export(range(60)))
    assert record.find_loss(summarize_export(range(59)), first_running_date=add_days(59)) is None
