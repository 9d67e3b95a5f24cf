"""A node's periodic work on the archive. No sync waits for it."""

import asyncio
import math
import random
import secrets
import time
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress

import structlog

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S, PeerStatus
from fedkin.cluster.replica_check import ReplicaCheck
from fedkin.ledger.records import ArchiveRecord
from fedkin.object_store import ObjectStoreError, check_conditional_writes, open_store
from fedkin.protocol.archive import IDENTITY_KEY, ArchiveIdentity, encode_object
from fedkin.protocol.concurrency import start_calls
from fedkin.protocol.errors import ConfigurationError, OutcomeUnknownError, UnavailableError
from fedkin.server.archive.chains import Chains
from fedkin.server.archive.objects import (
    MAX_CONCURRENT_CALL_COUNT,
    RESET_ADVICE,
    ArchiveContentError,
    ArchiveObjects,
)
from fedkin.server.archive.revocations import TokenRevocations
from fedkin.server.archive.writer import UnconfirmedMoveError, Writer
from fedkin.server.runtime.jobs import Job, JobKey
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import list_unarchived_names
from fedkin.server.timeouts import FAILURE_TIMEOUT_S

ARCHIVE_ERRORS = (UnavailableError, OutcomeUnknownError, ConfigurationError)
"""What the store, its content and the ledger can raise."""
_CHECKS_PER_INTERVAL = 16
"""No cluster takes a federation over while this one writes its progress, so these checks can be rare."""
_MAX_CHAINS_PER_CYCLE = 256
_INTERVALS_PER_PROBE = 5
_TIMER_ERROR_S = 0.01
_MAX_ERROR_LENGTH = 500
"""Every heartbeat carries the error."""

_logger = structlog.get_logger()


class _WritingJob(Job):
    """Gives a node the turn to write. The cycles are separate, since a change must not wait for a poll."""

    def __init__(self, context: NodeContext, has_work: asyncio.Event) -> None:
        self._context, self._has_work = context, has_work

    @staticmethod
    def is_preferred(status: PeerStatus) -> bool:
        return status.has_quorum and bool(status.archive_id) and not status.archive_error

    def get_progress(self) -> object:
        state = self._context.state
        chains = (each.lifecycle.chain for each in state.federations.values())
        return sum(chain.next_index for chain in chains if chain), len(state.cluster.archive.final_records)

    def is_pending(self) -> bool:
        return bool(list_unarchived_names(self._context.state))

    async def run_step(self) -> float:
        self._has_work.set()
        return math.inf


class Archiver:
    """The node whose turn it is writes to the archive, and so does one with an error. The others probe it."""

    def __init__(self, context: NodeContext, url: str, replica_check: ReplicaCheck) -> None:
        self._context = context
        self.objects = ArchiveObjects(open_store(url))
        self.writer = Writer(context, self.objects, replica_check)
        self._chains = Chains(context, self.objects)
        self._revocations = TokenRevocations(context, self.objects)
        self.archive_id = ""
        """Of the archive that this node saw last."""
        self.error = ""
        self.has_work = asyncio.Event()
        self._is_store_verified = False
        self._probed_at = self._progress_written_at = -math.inf
        self._unchecked_names: list[str] = []
        """The rest of the present pass over all chains."""
        self._is_pass_urgent = False
        self._chain_errors: dict[str, str] = {}
        self._job = _WritingJob(context, self.has_work)

    async def run(self) -> None:
        jobs, key = self._context.jobs, JobKey("archive")
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(jobs.run_jobs(key.kind, lambda: [key], self._create_job, FAILURE_TIMEOUT_S))
            tasks.create_task(jobs.run_task("archive_cycle", self._run_cycles))

    def _create_job(self, key: JobKey) -> Job:
        self._job = _WritingJob(self._context, self.has_work)
        return self._job

    async def _run_cycles(self) -> None:
        context, interval_s = self._context, self._context.config.archive_interval_s
        while True:
            self.has_work.clear()
            is_attached = bool(context.state.cluster.archive.archive_id)
            try:
                if context.is_serving and (self.error or self._job.has_turn):
                    await self._run_cycle()
                else:
                    await self.probe_archive(_INTERVALS_PER_PROBE * interval_s)
                self.report_error(None)
            except ARCHIVE_ERRORS as error:
                self.report_error(error)
                await asyncio.sleep(min(interval_s, FAILURE_TIMEOUT_S))
                continue
            delay_s = self._progress_written_at + interval_s - time.monotonic()
            if not is_attached and list_unarchived_names(context.state):
                delay_s = HEARTBEAT_INTERVAL_S
            with suppress(TimeoutError):
                # In Python 3.11, `wait_for` loses a cancellation that coincides with the event.
                async with asyncio.timeout(delay_s if delay_s > 0 else interval_s):
                    await self.has_work.wait()

    def report_error(self, error: Exception | None) -> None:
        """A failure of the ledger says nothing about the archive."""
        if error and not isinstance(error, ObjectStoreError | ArchiveContentError | ConfigurationError):
            return
        if error and not self.error:
            _logger.error("archive_failing", cause=str(error))
        elif self.error and not error:
            _logger.info("archive_recovered")
        self.error = str(error or "")[:_MAX_ERROR_LENGTH]

    async def probe_archive(self, max_age_s: float = 0.0) -> None:
        """Raise unless the store is the cluster's archive, and honors create-only writes."""
        expected_id = self._context.state.cluster.archive.archive_id
        if time.monotonic() < self._probed_at + max_age_s and expected_id in ("", self.archive_id):
            return
        self._probed_at, url = -math.inf, self.objects.store.url
        identity = await self.objects.read_object(IDENTITY_KEY, ArchiveIdentity)
        self.archive_id = identity.archive_id if identity else ""
        if expected_id not in ("", self.archive_id):
            cause = "is not the one that the cluster has used" if identity else "is empty"
            raise ArchiveContentError(f"the archive {url} {cause}: check its mount. {RESET_ADVICE}")
        if not self._is_store_verified:
            await check_conditional_writes(self.objects.store)
            self._is_store_verified = True
        if not identity:
            identity = await self.objects.create_object(IDENTITY_KEY, ArchiveIdentity(secrets.token_hex(16)))
        self.archive_id, self._probed_at = identity.archive_id, time.monotonic()

    async def repair_identity(self) -> None:
        """Overwrite a damaged object `identity`, with the known id so that other clusters can continue."""
        try:
            await self.objects.read_object(IDENTITY_KEY, ArchiveIdentity)
        except ArchiveContentError:
            identity = ArchiveIdentity(
                self._context.state.cluster.archive.archive_id or secrets.token_hex(16)
            )
            await self.objects.store.overwrite_object(IDENTITY_KEY, encode_object(identity))

    async def attach_archive(self) -> None:
        """Make the store the cluster's archive, if it has none and all serving nodes see the same one."""
        context, archive = self._context, self._context.state.cluster.archive
        seen_ids = {status.archive_id for status in context.peers.get_serving_nodes().values()}
        if not archive.archive_id and context.has_peer_quorum and seen_ids == {self.archive_id} != {""}:
            writer_id = secrets.token_hex(16)
            await context.ledger.commit(
                ArchiveRecord(archive.generation, self.archive_id, context.config.cluster_id, writer_id)
            )

    async def verify_start(self, previous_start: tuple[str, int]) -> None:
        """Suspend what was rolled back or taken over while all nodes were stopped."""
        await self.probe_archive()
        await self._revocations.compare_revocations(self.archive_id)
        try:
            await self.writer.record_start(previous_start)
        except UnconfirmedMoveError:
            await self._process_chains(list(self._context.state.federations), self._chains.detect_new_owner)
            raise
        federations = self._context.state.federations
        names = [name for name, each in federations.items() if each.lifecycle.needs_chain]
        for start in range(0, len(names), _MAX_CHAINS_PER_CYCLE):
            await self.writer.write_progress()
            with suppress(ArchiveContentError):
                await self._process_chains(names[start:][:_MAX_CHAINS_PER_CYCLE], self._chains.verify_chain)
        damaged_names = [name for name in names if name in self._chain_errors]
        if damaged_names and damaged_names == names:  # The archive as a whole may be outdated.
            raise ArchiveContentError(f"{self._chain_errors[names[0]]}. {RESET_ADVICE}")
        for name in damaged_names:
            await self._chains.suspend_federation(name, self._chain_errors.pop(name))

    async def _run_cycle(self) -> None:
        context, archive = self._context, self._context.state.cluster.archive
        await self.probe_archive(0.0 if archive.writer_id else context.config.archive_interval_s)
        await self._revocations.compare_revocations(self.archive_id)
        if archive.unchecked_start:
            await self.writer.record_start((archive.writer_id, archive.start_count))
        await self.writer.detect_rollback()
        # A cluster with only copies and rehearsals writes nothing, unless it has named tokens to protect.
        if list_unarchived_names(context.state) or context.state.cluster.tokens:
            await self.attach_archive()
        if not context.state.cluster.archive.archive_id:
            return
        names = [*self._chain_errors, *list_unarchived_names(context.state)]
        # A sample, so that chains that keep failing cannot starve the others.
        names = random.sample(names, min(len(names), _MAX_CHAINS_PER_CYCLE))
        if time.monotonic() >= self._progress_written_at + context.config.archive_interval_s - _TIMER_ERROR_S:
            names += await self._write_progress()
        await self._process_chains(list(set(names)), self._chains.advance_chain)

    async def _write_progress(self) -> list[str]:
        """Return the federations to check next. After a gap in the progress, any can have a new owner."""
        started_at = time.monotonic()
        await self.writer.write_progress()
        has_gap = time.monotonic() - self._progress_written_at > 3 * self._context.config.archive_interval_s
        self._progress_written_at = started_at
        if has_gap or not self._unchecked_names:
            self._unchecked_names = list(
                dict.fromkeys([*self._unchecked_names, *self._context.state.federations])
            )
            self._is_pass_urgent = has_gap
        count = _MAX_CHAINS_PER_CYCLE if self._is_pass_urgent else _CHECKS_PER_INTERVAL
        return self._unchecked_names[:count]

    async def _process_chains(
        self, names: Sequence[str], process_chain: Callable[[str], Coroutine[None, None, None]]
    ) -> None:
        """Raise one of the errors only after all federations have had their turn."""
        remaining_names = iter(names)

        async def process_remaining_chains() -> None:
            for name in remaining_names:
                try:
                    await process_chain(name)
                    self._chain_errors.pop(name, None)
                except ArchiveContentError as error:
                    self._chain_errors[name] = str(error)
                if name in self._unchecked_names[:_MAX_CHAINS_PER_CYCLE]:
                    self._unchecked_names.remove(name)

        worker_count = min(len(names), MAX_CONCURRENT_CALL_COUNT)
        async with start_calls(process_remaining_chains() for _ in range(worker_count)) as calls:
            for call in calls:
                await call
        for name in self._chain_errors.keys() & names:
            raise ArchiveContentError(f"{self._chain_errors[name]}. {RESET_ADVICE}")
