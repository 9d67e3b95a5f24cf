"""Each commit has its own deadline, and a refused one is in no later entry."""

import asyncio

import pytest

from fedkin.ledger.log import appender as appender_module
from fedkin.ledger.log.appender import Appender
from fedkin.ledger.log.interface import LogTimeoutError, LogUnavailableError
from fedkin.ledger.records import DeletionRecord, decode_entry
from fedkin.protocol.errors import OutcomeUnknownError, UnavailableError


class FailingLog:
    def __init__(self, error_type):
        self.error_type, self.applied_names = error_type, []

    async def append(self, data, timeout_s):
        if self.error_type:
            raise self.error_type
        entry = decode_entry(data)
        names = [record.federation for record in entry.records]
        self.applied_names += names
        self.appender.resolve_batch(entry.batch_id, names)


@pytest.mark.parametrize(
    ("log_error", "expected_error", "expected_names"),
    [
        (LogUnavailableError, UnavailableError, ["new"]),
        (LogTimeoutError, OutcomeUnknownError, ["old", "new"]),
    ],
)
async def test_new_record_does_not_inherit_the_deadline_of_an_old_one(
    monkeypatch, log_error, expected_error, expected_names
):
    log = FailingLog(log_error)
    appender = log.appender = Appender(log)
    commits = []
    for name, timeout_s in [("old", 0.1), ("new", 600)]:
        monkeypatch.setattr(appender_module, "COMMIT_TIMEOUT_S", timeout_s)
        commits.append(asyncio.create_task(appender.commit([DeletionRecord(name)])))
        await asyncio.sleep(0)
    task = asyncio.create_task(appender.run())
    with pytest.raises(expected_error):
        await commits[0]
    log.error_type = None
    assert await commits[1] == ["new"]
    assert log.applied_names == expected_names
    task.cancel()


async def test_commit_does_not_wait_for_a_slow_earlier_entry(monkeypatch):
    monkeypatch.setattr(appender_module, "COMMIT_TIMEOUT_S", 600)
    entries = asyncio.Queue()

    class SlowLog:
        async def append(self, data, timeout_s):
            entries.put_nowait(decode_entry(data))

    appender, commits, batch_ids = Appender(SlowLog(), 0.01), [], []
    task = asyncio.create_task(appender.run())
    for name in ("first", "second"):
        commits.append(asyncio.create_task(appender.commit([DeletionRecord(name)])))
        batch_ids.append((await asyncio.wait_for(entries.get(), 30)).batch_id)
    for index in (1, 0):
        assert not commits[index].done()
        appender.resolve_batch(batch_ids[index], [index])
        assert await commits[index] == [index]
    assert appender.get_stall_duration_s() == 0
    task.cancel()


@pytest.mark.parametrize("is_cancelled", [False, True])
async def test_entry_that_is_applied_after_its_caller_has_left_ends_the_stall(monkeypatch, is_cancelled):
    monkeypatch.setattr(appender_module, "COMMIT_TIMEOUT_S", 600 if is_cancelled else 0.5)
    entries = asyncio.Queue()

    class SlowLog:
        async def append(self, data, timeout_s):
            entries.put_nowait(decode_entry(data))

    appender = Appender(SlowLog(), 0.01)
    task = asyncio.create_task(appender.run())
    commit = asyncio.create_task(appender.commit([DeletionRecord("late")]))
    entry = await asyncio.wait_for(entries.get(), 30)
    if is_cancelled:
        commit.cancel()
    with pytest.raises(asyncio.CancelledError if is_cancelled else OutcomeUnknownError):
        await commit
    await asyncio.sleep(0.05)
    appender.resolve_batch(b"another node", ["other"])
    assert appender.get_stall_duration_s() > 0
    appender.resolve_batch(entry.batch_id, ["late"])
    assert appender.get_stall_duration_s() == 0
    task.cancel()
