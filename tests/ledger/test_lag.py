"""A busy node keeps up with the log, and one that does not reports its lag."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fedkin.ledger import ledger as ledger_module
from fedkin.ledger.lag import MAX_LAG_S, LagEstimator
from fedkin.ledger.ledger import Ledger
from fedkin.ledger.records import encode_entry
from fedkin.server.maintenance import ledger_tasks
from tests.ledger.test_replica import open_replica

ENTRY_DURATION_S = 0.002


def test_lag_is_the_age_of_the_first_unapplied_position():
    estimator = LagEstimator()
    applied_positions = [0, 5, 9, 10, 25, 60]
    lags_s = [
        estimator.update_lag_s(position, [position, 10 * time_s, 10 * time_s], time_s)
        for time_s, position in enumerate(applied_positions, 1)
    ]
    assert lags_s == [0, 1, 2, 2, 2, 0]
    assert estimator.update_lag_s(60, [70], 7) == 0
    assert estimator.update_lag_s(60, [70], 1000) == MAX_LAG_S


def test_position_of_a_minority_or_of_departed_nodes_is_no_lag():
    estimator = LagEstimator()
    assert [estimator.update_lag_s(5, [5, 5, 900], time_s) for time_s in (0, 1)] == [0, 0]
    assert [estimator.update_lag_s(5, [900], time_s) for time_s in (2, 3)] == [0, 1]
    assert estimator.update_lag_s(5, [], 4) == 0


@pytest.mark.parametrize(("iteration_s", "expected_count"), [(0.0, 3), (0.0105, 16), (9.0, 50)])
async def test_entries_of_one_iteration_grow_with_the_load_of_the_event_loop(
    tmp_path, monkeypatch, iteration_s, expected_count
):
    clock = SimpleNamespace(time_s=0.0)
    monkeypatch.setattr(ledger_module, "time", SimpleNamespace(monotonic=lambda: clock.time_s))

    async def subscribe(position):
        while True:
            yield (position := position + 1), encode_entry(b"%d" % position, [])

    def advance_clock():
        clock.time_s += ENTRY_DURATION_S

    listener = Mock(handle_entry_end=Mock(side_effect=advance_clock))
    ledger = Ledger(Mock(subscribe=subscribe), open_replica(tmp_path / "ledger"), listener, Mock())
    task, counts = asyncio.create_task(ledger._follow_log()), []
    for _ in range(4):
        clock.time_s += iteration_s
        await asyncio.sleep(0)
        counts.append(listener.handle_entry_end.call_count)
    task.cancel()
    assert counts[-1] - counts[-2] in (expected_count, expected_count + 1)


@pytest.mark.parametrize(("lag_s", "expected_count"), [(0.0, 8), (1.0, 2)])
async def test_lag_postpones_checkpoints_by_a_bounded_time(monkeypatch, lag_s, expected_count):
    sleep = AsyncMock(side_effect=[*[None] * 8, InterruptedError])
    monkeypatch.setattr(ledger_tasks, "asyncio", SimpleNamespace(sleep=sleep))
    context = Mock(ledger_lag_s=lag_s, replica=AsyncMock())
    with pytest.raises(InterruptedError):
        await ledger_tasks.write_checkpoints(context)
    assert context.replica.write_checkpoint.call_count == expected_count
