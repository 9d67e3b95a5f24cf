"""Chooses the etcd member for a node's requests: the local one while it works, otherwise another."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Callable, Sequence

import structlog

from fedkin.ledger.etcd_connection import EtcdConnection, EtcdError

_IDLE_PROBE_INTERVAL_S = 0.2
_IDLE_PROBE_TIMEOUT_S = 0.25
_SELECTION_INTERVAL_S = 0.025
_SELECTION_PROBE_TIMEOUT_S = 2.0
_LOCAL_PROBE_INTERVAL_S = 1.0
_LOCAL_PROBE_MARGIN_S = 0.1
_EXCLUSION_S = 10.0

_logger = structlog.get_logger()


class MemberSelector:
    """After any failure no member is selected until one completes a linearizable read.

    Requests therefore are not sent to a frozen member or into a cluster without a quorum, where their
    outcome would be unknown.
    """

    def __init__(
        self, connections: Sequence[EtcdConnection], local_index: int, on_change: Callable[[], None]
    ) -> None:
        self._local = connections[local_index]
        self._remotes = itertools.cycle([*connections[local_index + 1 :], *connections[:local_index]])
        self._on_change = on_change
        self._current = self._local
        self._is_selected = asyncio.Event()
        self._has_failed = asyncio.Event()
        self._has_activity = False
        self._exclusion_end_times: dict[EtcdConnection, float] = {}
        self._task = asyncio.create_task(self._run())

    async def get_connection(self, timeout_s: float | None) -> EtcdConnection:
        """Return the selected member's connection. Raises `TimeoutError` if none is selected in time."""
        if not self._is_selected.is_set():
            async with asyncio.timeout(timeout_s):
                while not self._is_selected.is_set():
                    await self._is_selected.wait()
        return self._current

    def report_activity(self) -> None:
        """Record that the selected member delivered an entry, which makes the next idle probe unnecessary."""
        self._has_activity = True

    def report_failure(self, connection: EtcdConnection) -> None:
        if connection is self._current and self._is_selected.is_set():
            self._is_selected.clear()
            self._has_failed.set()

    def exclude_member(self, connection: EtcdConnection) -> None:
        """Avoid a member that answers but holds corrupt entries, so that they are read from another."""
        self._exclusion_end_times[connection] = time.monotonic() + _EXCLUSION_S
        self.report_failure(connection)

    async def close(self) -> None:
        self._task.cancel()
        await asyncio.wait([self._task])

    async def _run(self) -> None:
        while True:
            self._select(await self._find_working_member())
            monitors = [self._probe_while_idle(), self._return_to_local_member()]
            async with asyncio.TaskGroup() as group:
                tasks = [group.create_task(monitor) for monitor in monitors]
                await self._has_failed.wait()
                for task in tasks:
                    task.cancel()
            self._has_failed.clear()

    def _select(self, connection: EtcdConnection) -> None:
        if connection is not self._current:
            _logger.info("etcd_member_selected", target=connection.target)
            self._current = connection
            self._on_change()
        self._is_selected.set()

    async def _find_working_member(self) -> EtcdConnection:
        """Probe the local member, and from the second interval on one more remote member per interval."""
        probes: dict[EtcdConnection, asyncio.Task[bool]] = {}
        found: asyncio.Future[EtcdConnection] = asyncio.get_running_loop().create_future()

        async def probe_member(connection: EtcdConnection) -> bool:
            is_working = await self._probe(connection, _SELECTION_PROBE_TIMEOUT_S)
            if is_working and not found.done():
                found.set_result(connection)
            return is_working

        candidates = [self._local]
        try:
            while not found.done():
                for connection in candidates:
                    if connection not in probes or probes[connection].done():
                        probes[connection] = asyncio.create_task(probe_member(connection))
                await asyncio.wait([found], timeout=_SELECTION_INTERVAL_S)
                candidates = [self._local, next(self._remotes, self._local)]
            return found.result()
        finally:
            for task in probes.values():
                task.cancel()

    async def _probe_while_idle(self) -> None:
        """Detect a frozen member, whose watch stays open and silent."""
        while True:
            self._has_activity = False
            await asyncio.sleep(_IDLE_PROBE_INTERVAL_S)
            if self._has_activity:
                continue
            connection = self._current
            if not await self._probe(connection, _IDLE_PROBE_TIMEOUT_S, is_local_read=True):
                self.report_failure(connection)

    async def _return_to_local_member(self) -> None:
        while self._current is not self._local:
            await asyncio.sleep(_LOCAL_PROBE_INTERVAL_S)
            # The bound is relative to the remote member, since an overloaded node delays both probes.
            start_time = time.monotonic()
            await self._probe(self._current, _SELECTION_PROBE_TIMEOUT_S)
            timeout_s = _LOCAL_PROBE_MARGIN_S + 2 * (time.monotonic() - start_time)
            if await self._probe(self._local, timeout_s) and self._is_selected.is_set():
                self._select(self._local)

    async def _probe(
        self, connection: EtcdConnection, timeout_s: float, *, is_local_read: bool = False
    ) -> bool:
        if time.monotonic() >= self._exclusion_end_times.get(connection, 0.0):
            with contextlib.suppress(EtcdError):
                await connection.probe(timeout_s, is_local_read=is_local_read)
                return True
        return False
