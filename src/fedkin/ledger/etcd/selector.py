"""Chooses the etcd member for a node's requests, and finds out which requests are lost.

Raft drops a proposal without an error when its leader fails, and no timeout tells that from a slow disk. So
a late request is followed by probes that pass through the log too. It is lost if one of them overtakes it.
"""

import asyncio
import contextlib
import itertools
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Protocol, TypeVar

import structlog

from fedkin.ledger.etcd.connection import EtcdConnection, EtcdError
from fedkin.protocol.supervision import start_supervised_task

T = TypeVar("T")

_LATENCY_SMOOTHING_COUNT = 8

_logger = structlog.get_logger()


class LeaderReplacement(Protocol):
    def __call__(self, min_silence_s: float, /, *, is_disconnected: bool = False) -> Awaitable[None]: ...


class MemberSelector:
    """Selects the local member while it works, otherwise another.

    After a failure, or `commit_s` without a commit, none is selected until a probe succeeds.
    Requests then are not sent to a frozen member or into a cluster without a quorum, where their outcome
    would be unknown. `replace_leader` is called with a least silence in seconds while no probe succeeds,
    and at once when a member closes its connection.
    """

    def __init__(
        self,
        connections: Sequence[EtcdConnection],
        local_index: int,
        on_change: Callable[[], None],
        replace_leader: LeaderReplacement,
        is_partitioned: Callable[[int], bool] = lambda node_index: False,
    ) -> None:
        self._connections = connections
        self._current = self._local = connections[local_index]
        self._rotation = itertools.cycle([*connections[local_index:], *connections[:local_index]])
        self._timeouts = self._local.timeouts
        self._on_change = on_change
        self._replace_leader = replace_leader
        self._is_partitioned = is_partitioned
        self._is_selected = asyncio.Event()
        self._needs_check = asyncio.Event()
        self._has_activity = False
        self._is_disconnected = False
        self._latency_s = 0.0
        self._request_times: dict[asyncio.Timeout, float] = {}
        self._exclusion_end_times: dict[EtcdConnection, float] = {}
        for connection in connections:
            connection.on_disconnect = self._handle_disconnect
        self._task = start_supervised_task(self._select_members())

    async def get_connection(self, timeout_s: float | None) -> EtcdConnection:
        """Return the selected member's connection. Raises `TimeoutError` if none is selected in time."""
        if not self._is_selected.is_set():
            async with asyncio.timeout(timeout_s):
                while not self._is_selected.is_set():
                    await self._is_selected.wait()
        return self._current

    async def send_request(
        self, send: Callable[[EtcdConnection, float], Awaitable[T]], timeout_s: float
    ) -> T:
        """Call `send` with the selected member and the rest of `timeout_s`. Raises `EtcdError`."""
        loop, deadline = asyncio.get_running_loop(), time.monotonic() + timeout_s
        try:
            # Half of the timeout stays for the request, because one that expires has an unknown outcome.
            connection = await self.get_connection(timeout_s / 2)
        except TimeoutError:
            raise EtcdError("any member", "request", "no quorum is reachable", was_sent=False) from None
        started_at, abort = time.monotonic(), asyncio.timeout(None)
        timer = loop.call_later(self._get_late_time_s(), self._needs_check.set)
        try:
            async with abort:
                self._request_times[abort] = started_at
                result = await send(connection, deadline - started_at)
        except TimeoutError:
            raise EtcdError(connection.target, "request", "a later one overtook it", was_sent=True) from None
        except EtcdError:
            self.report_failure(connection)
            raise
        finally:
            timer.cancel()
            self._request_times.pop(abort, None)
        self._latency_s += (time.monotonic() - started_at - self._latency_s) / _LATENCY_SMOOTHING_COUNT
        return result

    def report_activity(self) -> None:
        """Record that the selected member delivered an entry, which makes the next idle probe unnecessary."""
        self._has_activity = True

    def report_failure(self, connection: EtcdConnection) -> None:
        if connection is self._current:
            self._is_selected.clear()
            self._needs_check.set()

    def exclude_member(self, connection: EtcdConnection) -> None:
        """Avoid a member that answers but holds corrupt entries, so that they are read from another."""
        self._exclusion_end_times[connection] = time.monotonic() + self._timeouts.silence_s
        self.report_failure(connection)

    async def close(self) -> None:
        self._task.cancel()
        await asyncio.wait([self._task])

    def _handle_disconnect(self) -> None:
        self._is_disconnected = True
        self._needs_check.set()

    def _get_late_time_s(self) -> float:
        return max(self._timeouts.late_s, 2 * self._latency_s)

    async def _select_members(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            self._needs_check.clear()
            timer = loop.call_later(self._timeouts.commit_s, self._is_selected.clear)
            connection, probed_at = await self._find_working_member()
            timer.cancel()
            for abort, started_at in list(self._request_times.items()):
                if started_at < probed_at or connection is not self._current:
                    del self._request_times[abort]
                    abort.reschedule(loop.time())
            self._select_member(connection)
            async with asyncio.TaskGroup() as group:
                monitors = self._probe_while_idle(), self._return_to_local_member(), self._keep_connected()
                tasks = list(map(group.create_task, monitors))
                await self._needs_check.wait()
                for task in tasks:
                    task.cancel()

    def _select_member(self, connection: EtcdConnection) -> None:
        if connection is not self._current:
            _logger.info("etcd_member_selected", target=connection.target)
            self._current = connection
            self._on_change()
        self._is_selected.set()

    async def _find_working_member(self) -> tuple[EtcdConnection, float]:
        """Return a member that commits, and the time at which the probe was sent that shows it.

        It probes the current member, then all members, and then at each step the current one and one more.
        Another member is selected only by a probe that has just ended, as it may have failed since.
        """
        current, late_s = self._current, self._get_late_time_s()
        working_members: list[EtcdConnection] = []
        choice: asyncio.Future[tuple[EtcdConnection, float]] = asyncio.Future()
        election: asyncio.Task[None] | None = None
        targets: set[EtcdConnection] = set()
        started_at, step_s, deadline = time.monotonic(), late_s / 2, math.inf

        async def probe_member(connection: EtcdConnection) -> None:
            nonlocal deadline
            probed_at = time.monotonic()
            if await self._probe_member(connection, self._timeouts.commit_s):
                working_members.append(connection)
                # A change of member delays the watch, so the current one may be somewhat slower.
                deadline = min(deadline, time.monotonic() + self._get_comparable_time_s(probed_at))
                if election:
                    election.cancel()
                if (connection is current or time.monotonic() > deadline) and not choice.done():
                    choice.set_result((connection, probed_at))

        tasks = {asyncio.create_task(probe_member(current))}
        if self._is_disconnected:
            self._is_disconnected = False
            tasks.add(election := asyncio.ensure_future(self._replace_leader(late_s, is_disconnected=True)))
        try:
            while not (await asyncio.wait([choice], timeout=step_s))[0]:
                # Probes keep a slow disk busy, so they become rarer.
                step_s = max(step_s, (time.monotonic() - started_at) / 8)
                tasks = {task for task in tasks if not task.done()}
                targets = {current, next(self._rotation)} if targets else set(self._connections)
                targets.update(working_members[:1])
                tasks.update(asyncio.create_task(probe_member(target)) for target in targets)
                if not election or (election.done() and not working_members):
                    tasks.add(election := asyncio.ensure_future(self._replace_leader(late_s)))
            return choice.result()
        finally:
            for task in tasks:
                task.cancel()

    async def _probe_while_idle(self) -> None:
        """Detect a frozen member, whose watch stays open and silent."""
        while True:
            self._has_activity = False
            await asyncio.sleep(self._timeouts.idle_s)
            try:
                if not self._has_activity:
                    await self._current.probe(self._timeouts.idle_s, is_local_read=True)
            except EtcdError:
                self._needs_check.set()

    async def _return_to_local_member(self) -> None:
        while self._current is not self._local:
            await asyncio.sleep(self._timeouts.response_s)
            probed_at = time.monotonic()
            await self._probe_member(self._current, self._timeouts.commit_s)
            is_working = await self._probe_member(self._local, self._get_comparable_time_s(probed_at))
            if is_working and self._is_selected.is_set():
                self._select_member(self._local)

    async def _keep_connected(self) -> None:
        """Otherwise a failover would begin with a TLS handshake between every node and every member."""
        while True:
            await asyncio.sleep(self._timeouts.election_s)
            with contextlib.suppress(EtcdError):
                await next(self._rotation).probe(self._timeouts.response_s, is_local_read=True)

    def _get_comparable_time_s(self, probed_at: float) -> float:
        """Return a timeout relative to a probe that has just ended, since load delays every member's."""
        return self._timeouts.late_s + 2 * (time.monotonic() - probed_at)

    async def _probe_member(self, connection: EtcdConnection, timeout_s: float) -> bool:
        # The member of a node that opens no connections commits until its streams stall.
        if connection is not self._local and self._is_partitioned(self._connections.index(connection)):
            return False
        if time.monotonic() >= self._exclusion_end_times.get(connection, 0.0):
            with contextlib.suppress(EtcdError):
                await connection.get_committed_revision(timeout_s)
                return True
        return False
