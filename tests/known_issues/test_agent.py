"""Open bugs of the store agent. Each test asserts the right behavior, and is expected to fail."""

import pytest

from tests.forecast.test_periods import add_days, create_rows, load_store

__all__ = ["load_store"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Six days of a running week can sell as much")
def test_week_that_ended_five_days_before_its_export_keeps_its_days(load_store):
    store = load_store(create_rows(map(add_days, range(-75, 0, 7)), 140))
    assert store.history.start_date == add_days(-81)
