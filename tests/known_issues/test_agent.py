"""Open bugs of the store agent. Each test asserts the right behavior, and is expected to fail."""

import pytest

from tests.forecast.answers import inspect_file, read_total
from tests.forecast.test_periods import add_days, create_rows, load_store
from tests.forecast.test_row_meaning import write_export

__all__ = ["load_store", "write_export"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Six days of a running week can sell as much")
def test_week_that_ended_five_days_before_its_export_keeps_its_days(load_store):
    store = load_store(create_rows(map(add_days, range(-75, 0, 7)), 140))
    assert store.history.start_date == add_days(-81)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the next report's header looks like the section's"
)
def test_report_below_an_empty_section_of_voids_counts(write_export):
    path = write_export("Date,SKU,Qty|18,A,5|19,A,5|Voids|Date,SKU,Qty|20,A,5")
    assert read_total(path, "--where 'section title!=Voids'") == 15


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing marks the end of the section")
@pytest.mark.parametrize(
    ("title", "text"),
    [
        ("Voids", "20,A,5"),
        ("Voids", "Date,SKU,Qty|19,B,2|20,A,3"),
        ("Peruutukset", "Date,SKU,Qty|20,A,5"),
    ],
)
def test_days_appended_below_an_excluded_section_count(write_export, title, text):
    path = write_export(f"Date,SKU,Qty|18,A,5|19,A,5|{title}|Date,SKU,Qty|19,A,1|{text}")
    assert read_total(path, f"--where 'section title!={title}'") == 15


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a status alternates within a product too")
def test_product_that_returns_to_its_group_needs_no_question(write_export):
    lines = (
        f"{day},P{index},{'Dairy' if index == 0 and day == 20 else group},2"
        for day in range(10, 30)
        for index, group in enumerate(["Bakery", "Dairy", "Frozen"] * 4)
    )
    assert read_total(write_export("|".join(["Date,SKU,Product Group,Qty", *lines]))) == 480


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="this store may have been closed on that day")
def test_single_day_appended_below_an_excluded_store_is_not_dropped(write_export):
    path = write_export("Date,SKU,Qty|18,A,5|19,A,5|Store: South|18,A,30|19,A,30|20,A,5")
    result = inspect_file(path, "--where 'section title!=Store: South'")
    assert result.exit_code == 1 or "total units: 15\n" in result.output
