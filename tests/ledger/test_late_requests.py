"""A slow request is awaited, a lost one fails early, and readers share their requests."""

import asyncio
import contextlib

import pytest

from fedkin.ledger.etcd.connection import EtcdError
from fedkin.ledger.etcd.selector import MemberSelector
from fedkin.ledger.etcd.timeouts import EtcdTimeouts
from fedkin.ledger.log.barrier import ReadBarrier
from fedkin.ledger.log.interface import LogUnavailableError


class Member:
    """Answers in order while `is_answering` is set."""

    timeouts, target = EtcdTimeouts(0.1), "member"

    def __init__(self):
        self.is_answering = asyncio.Event()
        self.is_answering.set()

    async def get_committed_revision(self, timeout_s):
        await self.is_answering.wait()
        return self

    async def probe(self, timeout_s, is_local_read):
        pass


@contextlib.asynccontextmanager
async def open_selector():
    """Yield the selector, the members, and the states of the calls of `replace_leader`."""
    members, elections = [Member() for _ in range(3)], []

    async def replace_leader(min_silence_s):
        elections.append(asyncio.current_task())
        await asyncio.Future()

    selector = MemberSelector(members, 0, lambda: None, replace_leader)
    assert await selector.get_connection(60) is members[0]
    yield selector, members, elections
    await selector.close()


async def test_request_that_takes_many_times_the_late_time_succeeds():
    async with open_selector() as (selector, members, elections):
        for member in members:
            member.is_answering.clear()
        request = asyncio.create_task(selector.send_request(Member.get_committed_revision, 60))
        await asyncio.sleep(20 * Member.timeouts.late_s)
        for member in members:
            member.is_answering.set()
        assert await request is members[0]
        assert len(elections) == 1


async def test_request_that_a_probe_overtakes_fails_with_an_unknown_outcome():
    async with open_selector() as (selector, members, elections):
        with pytest.raises(EtcdError, match="overtook") as failure:
            await selector.send_request(lambda *_: asyncio.Future(), 3600)
        assert not failure.value.is_rejected
        assert (await selector.get_connection(60), elections) == (members[0], [])


async def test_member_that_is_cut_off_from_a_working_leader_is_left_without_an_election():
    async with open_selector() as (selector, members, elections):
        members[0].is_answering.clear()
        with pytest.raises(EtcdError, match="overtook"):
            await selector.send_request(Member.get_committed_revision, 3600)
        assert await selector.send_request(Member.get_committed_revision, 3600) in members[1:]
        assert all(election.cancelled() for election in elections)


async def test_member_that_fails_after_its_probe_is_not_selected():
    async with open_selector() as (selector, members, _):
        for member in members:
            member.is_answering.clear()

        async def answer_once(timeout_s):
            del members[1].get_committed_revision

        members[1].get_committed_revision = answer_once
        selector.report_failure(members[0])
        with pytest.raises(EtcdError, match="no quorum") as failure:
            await selector.send_request(lambda *_: asyncio.sleep(0), 1)
        assert failure.value.is_rejected
        members[2].is_answering.set()
        assert await selector.get_connection(60) is members[2]


async def test_readers_share_a_request_but_never_one_that_was_sent_before_they_came():
    requests = asyncio.Queue()

    class Log:
        async def get_committed_position(self, timeout_s):
            requests.put_nowait(reply := asyncio.Future())
            return await reply

    barrier = ReadBarrier(Log(), 60)
    task = asyncio.create_task(barrier.run())
    early = asyncio.gather(*(barrier.get_position() for _ in range(100)))
    first_reply = await requests.get()
    late = asyncio.gather(*(barrier.get_position() for _ in range(100)))
    (await requests.get()).set_exception(LogUnavailableError())
    first_reply.set_result(1)
    (await requests.get()).set_result(2)
    assert (await early, await late, requests.qsize()) == ([1] * 100, [2] * 100, 0)
    task.cancel()
