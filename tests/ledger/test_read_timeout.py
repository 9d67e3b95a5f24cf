"""A read outlasts every stall of the log that a commit outlasts."""

import asyncio
from unittest.mock import Mock

import pytest

from fedkin.ledger.ledger import Ledger
from fedkin.ledger.log.appender import COMMIT_TIMEOUT_S
from fedkin.protocol.errors import UnavailableError
from tests.ledger.test_replica import open_replica


class ManualClockLoop(asyncio.SelectorEventLoop):
    clock_s = 0.0

    def time(self):
        return self.clock_s


def read_during_stall(path, stall_duration_s):
    async def get_committed_position(timeout_s):
        asyncio.get_running_loop().clock_s += stall_duration_s
        for _ in range(10):  # The timers that are due run first.
            await asyncio.sleep(0)
        return 0

    async def pass_barrier():
        log = Mock(get_committed_position=get_committed_position)
        ledger = Ledger(log, open_replica(path), Mock(), Mock())
        task = asyncio.create_task(ledger._barrier.run())
        await ledger.wait_until_current()
        task.cancel()

    with asyncio.Runner(loop_factory=ManualClockLoop) as runner:
        runner.run(pass_barrier())


def test_read_is_refused_only_after_the_timeout_of_a_commit(tmp_path):
    read_during_stall(tmp_path / "first", COMMIT_TIMEOUT_S - 0.01)
    with pytest.raises(UnavailableError, match="no quorum"):
        read_during_stall(tmp_path / "second", COMMIT_TIMEOUT_S + 0.01)
