"""Groups uploads and reads into rounds, and commits them. See journal/grid.md."""

import asyncio
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any, TypeVar

import numpy as np
from prometheus_client import Histogram

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S
from fedkin.ledger.log.appender import COMMIT_TIMEOUT_S
from fedkin.ledger.outcomes import Outcome
from fedkin.ledger.records import create_attempt_id
from fedkin.protocol.errors import FedkinError, OutcomeUnknownError, UnavailableError, UploadRefusedError
from fedkin.protocol.schema import Bytes
from fedkin.server.holder.frames import MAX_ROUND_ROWS, UPLOAD_DTYPE
from fedkin.server.runtime.tracebacks import drop_traceback
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.sync.assembly import ModelBytes
from fedkin.server.sync.distribution import Distribution, Durability, list_storing_nodes
from fedkin.server.sync.links import Links
from fedkin.server.sync.plan import BlendPlan
from fedkin.server.sync.round import PendingBlend, PendingUpload, record_phase, run_round
from fedkin.server.timeouts import (
    FAILURE_TIMEOUT_S,
    MAX_ROUND_INTERVAL_S,
    UPLOAD_TIMEOUT_S,
    extend_timeout_s,
    get_round_interval_s,
)

MAX_RUNNING_ROUNDS = 3
"""Rounds between their start and their replies. The uploads that arrive meanwhile form the next round."""
MAX_ROUND_BYTES = 8 * 2**20

_ROUND_SIZE = Histogram(
    "fedkin_round_uploads", "Uploads in each round of this node.", buckets=(1, 2, 4, 8, 16)
)

RowT = TypeVar("RowT", PendingUpload, PendingBlend)


@dataclass
class _Queue:
    uploads: deque[PendingUpload] = field(default_factory=deque)
    blends: deque[PendingBlend] = field(default_factory=deque)

    def __len__(self) -> int:
        return len(self.uploads) + len(self.blends)


class Coordinator:
    def __init__(self, context: NodeContext, links: Links) -> None:
        self._context = context
        self._links = links
        self._queues: dict[FederationRuntime, _Queue] = {}
        self._has_rows = asyncio.Event()
        self._has_full_round = asyncio.Future[bool]()
        self._round_slots = asyncio.Semaphore(MAX_RUNNING_ROUNDS)
        self._executor = ThreadPoolExecutor(MAX_RUNNING_ROUNDS, "round")
        self._committed_at = 0.0
        self._durable_rounds: set[object] = set()

    async def run(self) -> None:
        """Start rounds while rows wait. The federations take turns."""
        async with asyncio.TaskGroup() as tasks:
            while await self._has_rows.wait() and await self._round_slots.acquire():
                runtime = next(iter(self._queues))
                queue, capacity = self._queues.pop(runtime), _get_round_capacity(runtime)
                # Reads get a quarter of a round, and whatever the uploads leave.
                blends = _take_rows(queue.blends, max(capacity // 4, capacity - len(queue.uploads), 1))
                uploads = _take_rows(queue.uploads, max(capacity - len(blends), 1))
                task = tasks.create_task(self._finish_round(runtime, uploads, blends))
                if queue:
                    self._queues[runtime] = queue
                del runtime, uploads, blends  # An idle node must not keep a deleted federation.
                if not self._queues:
                    self._has_rows.clear()
                    await self._collect_rows(task)

    async def _collect_rows(self, previous_round: asyncio.Task[None]) -> None:
        """Return once the next round is full, or else after the interval and the previous round.

        That round's duration shows a burst sooner than the other nodes' heartbeats do.
        """
        delays_s = [status.queue_delay_s for status in self._context.peers.get_serving_nodes().values()]
        interval_s = get_round_interval_s(delays_s)
        is_full: asyncio.Future[Any] = asyncio.Future()
        self._has_full_round = is_full
        await asyncio.wait([is_full], timeout=interval_s)
        if not previous_round.done() and interval_s < MAX_ROUND_INTERVAL_S:
            await asyncio.wait(
                [is_full, previous_round],
                timeout=MAX_ROUND_INTERVAL_S - interval_s,
                return_when=asyncio.FIRST_COMPLETED,
            )

    async def commit_upload(
        self, runtime: FederationRuntime, upload: PendingUpload, arrived_at: float
    ) -> Outcome:
        """Put `upload` into the next round and return its result.

        `UPLOAD_TIMEOUT_S` covers every wait. It counts from `arrived_at`, or from the last progress if that
        is later, because an upload that waits in a moving queue should not be sent again. A large upload
        gets the time of its transfer too, but only while the node has a quorum.
        """
        await self._wait_for_quorum()
        self._get_queue(runtime).uploads.append(upload)
        while not upload.result.done():
            remaining_s = max(arrived_at, self._get_progress_time()) + UPLOAD_TIMEOUT_S - time.monotonic()
            transfer_bytes = len(upload.payload) if self._context.peers.local_status.has_quorum else 0
            if extend_timeout_s(remaining_s, transfer_bytes) <= 0:
                upload.result.cancel()
                if upload.is_sent_to_ledger:
                    raise OutcomeUnknownError(
                        f"the ledger did not confirm the upload within {UPLOAD_TIMEOUT_S:g} s"
                    )
                raise self._context.create_refusal(f"no round was completed for {UPLOAD_TIMEOUT_S:g} s")
            await asyncio.wait([upload.result], timeout=max(remaining_s, HEARTBEAT_INTERVAL_S))
        return upload.result.result()

    async def blend_model(self, runtime: FederationRuntime, plan: BlendPlan) -> ModelBytes:
        """Blend committed uploads in the next round. Raises `UnavailableError` or `UploadLostError`."""
        self._get_queue(runtime).blends.append(blend := PendingBlend(plan))
        return await blend.result

    async def store_payloads(self, runtime: FederationRuntime, payloads: list[Bytes]) -> list[dict[str, Any]]:
        """Make payloads durable outside a round, and return those fields of their `UploadRecord`.

        Raises `UploadRefusedError`.
        """

        def distribute_payloads(attempt_ids: list[bytes], group: list[Bytes]) -> Durability:
            uploads = np.array([(attempt_id, 0, -1) for attempt_id in attempt_ids], UPLOAD_DTYPE)
            return Distribution(self._context, self._links, runtime, uploads, group).wait_until_durable()

        fields, count = [], _get_round_capacity(runtime)
        for group in (payloads[start : start + count] for start in range(0, len(payloads), count)):
            attempt_ids = [create_attempt_id(self._context.state.cluster.position) for _ in group]
            durability = await asyncio.to_thread(distribute_payloads, attempt_ids, group)
            fields += [{"attempt_id": attempt_id, **durability._asdict()} for attempt_id in attempt_ids]
        return fields

    def _get_queue(self, runtime: FederationRuntime) -> _Queue:
        self._has_rows.set()
        if runtime not in self._queues:
            self._queues[runtime] = _Queue()
        if len(self._queues[runtime]) + 1 >= _get_round_capacity(runtime):
            _set_result(self._has_full_round, True)
        return self._queues[runtime]

    async def _finish_round(
        self, runtime: FederationRuntime, uploads: list[PendingUpload], blends: list[PendingBlend]
    ) -> None:
        _ROUND_SIZE.observe(len(uploads))
        try:
            await self._run_on_thread(runtime, uploads, blends)
            for upload in uploads:
                _set_result(upload.result, upload.rejection)
            for blend in blends:
                _set_result(blend.result, blend.model)
            await self._commit_records([upload for upload in uploads if not upload.result.done()])
        except Exception as error:
            for upload in uploads:
                _set_result(upload.result, upload.rejection or error)
            for blend in blends:
                _set_result(blend.result, UnavailableError(str(error)))

    async def _run_on_thread(
        self, runtime: FederationRuntime, uploads: list[PendingUpload], blends: list[PendingBlend]
    ) -> None:
        task, loop = asyncio.current_task(), asyncio.get_running_loop()

        def refuse_uploads(error: UploadRefusedError) -> None:
            for upload in uploads:
                upload.rejection = upload.rejection or error
                loop.call_soon_threadsafe(_set_result, upload.result, upload.rejection)

        arguments = (
            self._context,
            self._links,
            runtime,
            uploads,
            blends,
            lambda: self._durable_rounds.add(task),
            refuse_uploads,
        )
        try:
            await loop.run_in_executor(self._executor, run_round, *arguments)
        finally:
            self._round_slots.release()
            self._committed_at = self._get_progress_time()
            self._durable_rounds.discard(task)

    def _get_progress_time(self) -> float:
        """While a durable round waits for its blend, any ledger entry shows that there is a quorum."""
        return max(self._committed_at, self._context.ledger.applied_at if self._durable_rounds else 0.0)

    async def _commit_records(self, uploads: list[PendingUpload]) -> None:
        if not uploads:
            return
        for upload in uploads:
            upload.is_sent_to_ledger = True
        started_at = time.monotonic()
        try:
            outcomes = await self._context.ledger.commit_all([each.record for each in uploads if each.record])
        except UnavailableError as error:
            raise UploadRefusedError(str(error)) from error
        self._committed_at = record_phase("commit", started_at)
        for upload, outcome in zip(uploads, outcomes, strict=True):
            _set_result(upload.result, outcome)

    async def _wait_for_quorum(self) -> None:
        """Raise `UploadRefusedError` soon if an upload cannot succeed. A node may have only just joined."""
        context, deadline = self._context, time.monotonic() + FAILURE_TIMEOUT_S
        while (
            context.ledger.appender.get_stall_duration_s() > COMMIT_TIMEOUT_S or not context.has_peer_quorum
        ):
            if time.monotonic() + HEARTBEAT_INTERVAL_S > deadline:
                list_storing_nodes(context)
                raise UploadRefusedError("the ledger has no quorum")
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)


def _get_round_capacity(runtime: FederationRuntime) -> int:
    return min(MAX_ROUND_ROWS, max(1, MAX_ROUND_BYTES // runtime.schema.size_bytes))


def _take_rows(queue: deque[RowT], count: int) -> list[RowT]:
    """Rows for which nobody waits any more are dropped."""
    rows: list[RowT] = []
    while queue and len(rows) < count:
        if not (row := queue.popleft()).result.done():
            rows.append(row)
    return rows


def _set_result(future: asyncio.Future[Any], result: object) -> None:
    if isinstance(result, FedkinError):
        drop_traceback(result)
    if result is not None and not future.done():
        future.set_exception(result) if isinstance(result, Exception) else future.set_result(result)
