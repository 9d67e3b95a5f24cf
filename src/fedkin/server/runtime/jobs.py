"""The failure policy of a node's background work. See journal/job-runner.md.

Pending work advances while any node can do it, and an exception stays with its job. All serving nodes rank
themselves for each job. The first runs it, and the node of rank k joins after k timeouts without progress.
So a job must be safe on several nodes at once.
"""

import asyncio
import functools
import time
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Hashable, Iterable
from dataclasses import dataclass
from typing import NamedTuple

import structlog
import xxhash

from fedkin.cluster.network.peers import Peers, PeerStatus
from fedkin.protocol.errors import FedkinError

PROGRESS_TIMEOUT_S = 10.0
RETRY_DELAY_S = 1.0
_MAX_ERROR_LENGTH = 500
"""A heartbeat can carry an error."""

_logger = structlog.get_logger()


class JobKey(NamedTuple):
    kind: str
    federation: str = ""
    instance: Hashable = None
    """A job whose key changes is created again."""


class Job(ABC):
    """Every node creates it, so its constructor must be cheap. A node that loses its turn creates another."""

    progress_timeout_s = PROGRESS_TIMEOUT_S
    """It must exceed the usual time from `is_pending` to a change of `get_progress`."""
    retry_delay_s = RETRY_DELAY_S
    is_spread = False
    """Whether the ranking depends on the federation. Otherwise it is by node index."""
    has_turn = False
    """Set by the runner, which cancels no step. A long step returns once it is False."""
    due_time = 0.0
    """The monotonic time of the next step. The runner sets it after each step, and a job may lower it."""

    @staticmethod
    def is_preferred(status: PeerStatus) -> bool:
        """The other nodes come last in the ranking. That only saves their timeouts: it excludes none."""
        return status.has_quorum

    @abstractmethod
    def get_progress(self) -> object:
        """Return an immutable part of the replicated state that changes when any node advances the job."""

    def is_pending(self) -> bool:
        """Whether progress is expected now. It must be computable on a node that does not run the job."""
        return True

    @abstractmethod
    async def run_step(self) -> float:
        """Return the delay of the next step, in seconds. It is also called while the job is not pending."""


@dataclass
class _Schedule:
    job: Job | None = None
    progress: object = None
    waiting_since: float = 0.0
    has_taken_over: bool = False
    is_running: bool = False


class JobRunner:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._errors: dict[JobKey, str] = {}

    def get_errors(self, *kinds: str) -> dict[JobKey, str]:
        """Return the jobs and tasks of `kinds`, by default all, whose last attempt on this node failed."""
        return {key: error for key, error in self._errors.copy().items() if not kinds or key.kind in kinds}

    async def run_task(self, kind: str, run: Callable[[], Awaitable[None]]) -> None:
        """Run work of this node alone, and start it again after each exception, until it returns.

        Any event loop may call it.
        """
        key = JobKey(kind)
        while True:
            # An attempt that lasts this long has recovered.
            timer = asyncio.get_running_loop().call_later(PROGRESS_TIMEOUT_S, self._errors.pop, key, None)
            try:
                await run()
            except Exception as error:
                self._record_error(key, error)
            else:
                self._errors.pop(key, None)
                return
            finally:
                timer.cancel()
            await asyncio.sleep(RETRY_DELAY_S)

    async def run_jobs(
        self,
        kind: str,
        list_keys: Callable[[], Iterable[JobKey]],
        create_job: Callable[[JobKey], Job],
        poll_interval_s: float,
    ) -> None:
        """Take part in the cluster's jobs until cancelled. An exception of `list_keys` is kept by `kind`."""
        schedules: dict[JobKey, _Schedule] = {}

        async def poll_repeatedly() -> None:
            while True:
                await asyncio.sleep(poll_interval_s)
                self._poll_jobs(tasks, schedules, set(list_keys()), create_job)

        async with asyncio.TaskGroup() as tasks:
            await self.run_task(kind, poll_repeatedly)

    def _poll_jobs(
        self,
        tasks: asyncio.TaskGroup,
        schedules: dict[JobKey, _Schedule],
        keys: set[JobKey],
        create_job: Callable[[JobKey], Job],
    ) -> None:
        for key in schedules.keys() - keys:
            if job := schedules[key].job:
                job.has_turn = False
            if not schedules[key].is_running:
                del schedules[key]
                self._errors.pop(key, None)
        statuses = self._peers.get_serving_nodes()

        @functools.cache
        def list_nodes(is_preferred: Callable[[PeerStatus], bool]) -> tuple[tuple[int, bool], ...]:
            return tuple((index, is_preferred(status)) for index, status in statuses.items())

        for key in keys:
            schedule = schedules.get(key) or schedules.setdefault(key, _Schedule())
            try:
                if not (job := schedule.job):
                    job = schedule.job = create_job(key)
                    schedule.waiting_since = time.monotonic()
                ranking = rank_nodes(list_nodes(job.is_preferred), key.federation if job.is_spread else None)
                had_turn, job.has_turn = job.has_turn, self._update_turn(key, schedule, job, ranking)
            except Exception as error:
                self._record_error(key, error)
                continue
            if schedule.is_running:
                continue
            if not job.has_turn:
                self._errors.pop(key, None)
                schedule.job = None if had_turn else job
            elif time.monotonic() >= job.due_time:
                schedule.is_running = True
                tasks.create_task(self._run_step(key, schedule, job))

    def _update_turn(self, key: JobKey, schedule: _Schedule, job: Job, ranking: tuple[int, ...]) -> bool:
        """A node that has taken a job over keeps it until another one advances it between its steps."""
        now, progress = time.monotonic(), job.get_progress()
        if progress != schedule.progress:
            schedule.progress, schedule.waiting_since = progress, now
            schedule.has_taken_over &= schedule.is_running
        if self._peers.node_index not in ranking:
            schedule.waiting_since, schedule.has_taken_over = now, False
            return False
        if not (rank := ranking.index(self._peers.node_index)):
            schedule.waiting_since = now
            return True
        if not job.is_pending():
            schedule.waiting_since = now
        elif not schedule.has_taken_over and now > schedule.waiting_since + rank * job.progress_timeout_s:
            schedule.has_taken_over = True
            _logger.warning("job_taken_over", kind=key.kind, federation=key.federation or None, rank=rank)
        return schedule.has_taken_over

    async def _run_step(self, key: JobKey, schedule: _Schedule, job: Job) -> None:
        try:
            job.due_time = await job.run_step() + time.monotonic()
            if (progress := job.get_progress()) != schedule.progress:
                schedule.progress, schedule.waiting_since = progress, time.monotonic()
            self._errors.pop(key, None)
        except Exception as error:
            job.due_time = time.monotonic() + job.retry_delay_s
            self._record_error(key, error)
        schedule.is_running = False
        if not job.has_turn:
            schedule.job = None

    def _record_error(self, key: JobKey, error: Exception) -> None:
        first_error: BaseException = error
        while isinstance(first_error, BaseExceptionGroup):
            first_error = first_error.exceptions[0]
        is_expected = isinstance(first_error, FedkinError)
        cause = str(first_error) if is_expected else f"{type(first_error).__name__}: {first_error}"
        if self._errors.get(key) != (cause := cause[:_MAX_ERROR_LENGTH]):
            fields = {"kind": key.kind, "federation": key.federation or None, "cause": cause}
            if is_expected:
                _logger.warning("job_delayed", **fields)
            else:
                _logger.error("job_failed", **fields, exc_info=error)
        self._errors[key] = cause


@functools.lru_cache(maxsize=8192)
def rank_nodes(nodes: tuple[tuple[int, bool], ...], federation: str | None) -> tuple[int, ...]:
    """`nodes` has each index with `Job.is_preferred`.

    With `federation`, rendezvous hashing moves only the jobs of a node that fails or returns.
    """

    def get_sort_key(node: tuple[int, bool]) -> tuple[bool, int]:
        index, is_preferred = node
        if federation is None:
            return not is_preferred, index
        return not is_preferred, -xxhash.xxh3_64_intdigest(f"{federation}/{index}".encode())

    return tuple(index for index, _ in sorted(nodes, key=get_sort_key))
