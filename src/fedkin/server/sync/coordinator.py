"""Groups uploads and reads into rounds, and commits them. See journal/grid.md."""

import asyncio
import time
from collections import defaultdict, deque
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from prometheus_client import Counter, Histogram

from fedkin.ledger.outcomes import Outcome
from fedkin.ledger.records import create_attempt_id
from fedkin.protocol.errors import FedkinError, UnavailableError, UploadRefusedError
from fedkin.protocol.schema import Bytes
from fedkin.server.holder.frames import MAX_ROUND_ROWS, UPLOAD_DTYPE
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.sync.assembly import Assembly, ModelBytes
from fedkin.server.sync.deadlines import UploadDeadlines
from fedkin.server.sync.distribution import Distribution, Placement
from fedkin.server.sync.links import Links
from fedkin.server.sync.pending import PendingUpload
from fedkin.server.sync.plan import BlendPlan, ModelDraft
from fedkin.server.sync.round import RoundResult, record_phase, run_round
from fedkin.server.sync.round_record import commit_round
from fedkin.server.sync.shared_blends import PendingBlend, SharedBlends
from fedkin.server.timeouts import (
    BLEND_TIMEOUT_S,
    MAX_ROUND_INTERVAL_S,
    extend_timeout_s,
    get_round_interval_s,
)

MAX_RUNNING_ROUNDS = 3
"""Rounds with uploads, between their start and their commit. The uploads that arrive meanwhile form the next
round. A round without uploads starts while its federation has fewer blends than this."""
MAX_RUNNING_BLENDS = 2 * MAX_RUNNING_ROUNDS
"""Rounds of one federation with an unfinished blend. Its further rounds only store, and their models wait."""
_MAX_THREAD_COUNT = 2048
"""Above `MAX_RUNNING_BLENDS` for each of 256 federations. Threads start on demand."""
MAX_ROUND_BYTES = 8 * 2**20

_ROUND_SIZE = Histogram(
    "fedkin_round_uploads", "Uploads in each round of this node.", buckets=(1, 2, 4, 8, 16)
)
_LATE_BLENDS = Counter(
    "fedkin_late_blends", "Rounds of this node that did not wait for the end of their blend."
)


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
        self._has_change = asyncio.Event()
        self._has_full_round = asyncio.Future[bool]()
        self._tasks = asyncio.TaskGroup()
        self._round_count = 0
        self._blend_counts = defaultdict[int, int](int)
        self._executor = ThreadPoolExecutor(_MAX_THREAD_COUNT, "round")
        self._deadlines = UploadDeadlines(context, self._enqueue_upload)
        self.blends = SharedBlends()

    async def run(self) -> None:
        """Start rounds while rows wait. The federations take turns."""
        async with self._tasks:
            self._tasks.create_task(self._deadlines.run())
            while await self._has_change.wait():
                if not (task := self._start_round()):
                    self._has_change.clear()
                elif not self._queues:
                    await self._collect_rows(task)

    def _start_round(self) -> asyncio.Task[None] | None:
        """Return None if every queue waits for a running round or blend."""
        has_slot = self._round_count < MAX_RUNNING_ROUNDS
        for runtime, queue in self._queues.items():
            blend_count = self._blend_counts[runtime.federation_id]
            if (queue.uploads and has_slot) or (queue.blends and blend_count < MAX_RUNNING_ROUNDS):
                break
        else:
            return None
        capacity, upload_count = _get_round_capacity(runtime), len(queue.uploads) * has_slot
        can_blend = blend_count < MAX_RUNNING_BLENDS
        # Reads get a quarter of a round, and whatever the uploads leave.
        blends = self._take_blends(queue.blends, max(capacity // 4, capacity - upload_count, 1) * can_blend)
        uploads = _take_uploads(queue.uploads, max(capacity - len(blends), 1) * has_slot)
        for upload in uploads:
            upload.should_blend &= can_blend
        del self._queues[runtime]
        if queue:
            self._queues[runtime] = queue
        has_blend = bool(blends) or any(upload.should_blend for upload in uploads)
        self._round_count += bool(uploads)
        self._blend_counts[runtime.federation_id] += has_blend
        return self._tasks.create_task(self._finish_round(runtime, uploads, blends, has_blend=has_blend))

    def _take_blends(self, queue: deque[PendingBlend], count: int) -> list[PendingBlend]:
        """Blends for which nobody waits any more are dropped, which loses no work."""
        blends: list[PendingBlend] = []
        while queue and (len(blends) < count or not queue[0].waiter_count):
            if (blend := queue.popleft()).waiter_count:
                blends.append(blend)
            else:
                self.blends.finish_blend(blend, UnavailableError("no request waits for it"), is_late=False)
        return blends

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

    def submit_upload(self, upload: PendingUpload) -> None:
        """Put `upload` into the next round. `upload.result` gets its outcome or error by its deadline."""
        self._deadlines.add_upload(upload)

    async def commit_upload(self, upload: PendingUpload) -> Outcome:
        """The upload continues if the caller is cancelled."""
        self.submit_upload(upload)
        return await asyncio.shield(upload.result)

    def _enqueue_upload(self, upload: PendingUpload) -> None:
        self._get_queue(upload.runtime).uploads.append(upload)

    async def blend_model(
        self, runtime: FederationRuntime, plan: BlendPlan, draft: ModelDraft | None = None
    ) -> ModelBytes:
        """Blend committed uploads in the next round, or join a blend with the same result.

        Raises `UnavailableError` or `UploadLostError`.
        """
        blend = self.blends.find_blend(plan.own_input[0])
        if not blend or not blend.plan.has_same_result(plan):
            self._get_queue(runtime).blends.append(blend := self.blends.add_blend(PendingBlend(plan, draft)))
        size_bytes = len(plan.weights) * runtime.codec.slice_size
        return await blend.wait_for_model(extend_timeout_s(BLEND_TIMEOUT_S, size_bytes))

    async def store_payloads(self, runtime: FederationRuntime, payloads: list[Bytes]) -> list[dict[str, Any]]:
        """Make payloads durable outside a round, and return those fields of their `UploadRecord`.

        Raises `UploadRefusedError`.
        """

        def distribute_payloads(attempt_ids: list[bytes], group: list[Bytes]) -> Placement:
            uploads = np.array([(attempt_id, 0, -1) for attempt_id in attempt_ids], UPLOAD_DTYPE)
            return Distribution(self._context, self._links, runtime, uploads, group).wait_until_durable()

        fields, count = [], _get_round_capacity(runtime)
        for group in (payloads[start : start + count] for start in range(0, len(payloads), count)):
            attempt_ids = [create_attempt_id(self._context.state.cluster.position) for _ in group]
            _, holders, parity_count = await asyncio.to_thread(distribute_payloads, attempt_ids, group)
            fields += [
                {"attempt_id": attempt_id, "holder_incarnations": holders, "parity_count": parity_count}
                for attempt_id in attempt_ids
            ]
        return fields

    def _get_queue(self, runtime: FederationRuntime) -> _Queue:
        self._has_change.set()
        if runtime not in self._queues:
            self._queues[runtime] = _Queue()
        if len(self._queues[runtime]) + 1 >= _get_round_capacity(runtime) and not self._has_full_round.done():
            self._has_full_round.set_result(True)
        return self._queues[runtime]

    async def _finish_round(
        self,
        runtime: FederationRuntime,
        uploads: list[PendingUpload],
        blends: list[PendingBlend],
        *,
        has_blend: bool,
    ) -> None:
        _ROUND_SIZE.observe(len(uploads))
        assembly = placements = None
        try:
            assembly, placements, _ = await self._run_on_thread(runtime, uploads, blends)
        except Exception as error:
            _fail_uploads(uploads, error)
            self._finish_blends(blends, [UnavailableError(str(error))] * len(blends))
        if assembly and not assembly.models:
            drafts = [upload.draft for upload in uploads if upload.draft]
            own_blends = [self.blends.add_blend(PendingBlend(draft.plan, draft)) for draft in drafts]
            self._tasks.create_task(self._finish_late_blends(runtime, assembly, own_blends + blends))
        else:
            self._blend_counts[runtime.federation_id] -= has_blend
            if assembly and blends:
                self._finish_blends(blends, assembly.models[-len(blends) :])
            assembly = None  # It has the replies of the holders.
        for upload in uploads:
            if upload.rejection:
                upload.set_result(upload.rejection)
        try:
            waiting = [upload for upload in uploads if not upload.result.done()]
            outcomes = await self._commit_uploads(waiting, placements) if waiting and placements else []
            if assembly:
                committed = (outcome.upload for outcome in outcomes if outcome.upload)
                assembly.set_upload_ids({upload.attempt_id: upload.upload_id for upload in committed})
        except Exception as error:
            _fail_uploads(uploads, error)
        self._deadlines.remove_uploads(uploads)

    async def _finish_late_blends(
        self, runtime: FederationRuntime, assembly: Assembly, blends: list[PendingBlend]
    ) -> None:
        """Continue a round's blend outside its slot, while its uploads are committed."""
        _LATE_BLENDS.inc()
        try:
            await asyncio.get_running_loop().run_in_executor(self._executor, assembly.wait_for_models)
            models = assembly.models
        except Exception as error:
            models = [UnavailableError(str(error))] * len(blends)
        self._finish_blends(blends, models, is_late=True)
        self._blend_counts[runtime.federation_id] -= 1
        self._has_change.set()

    def _finish_blends(
        self, blends: list[PendingBlend], models: Sequence[ModelBytes | FedkinError], *, is_late: bool = False
    ) -> None:
        for blend, model in zip(blends, models, strict=True):
            self.blends.finish_blend(blend, model, is_late=is_late)

    async def _run_on_thread(
        self, runtime: FederationRuntime, uploads: list[PendingUpload], blends: list[PendingBlend]
    ) -> RoundResult:
        loop = asyncio.get_running_loop()

        def refuse_uploads(error: UploadRefusedError) -> None:
            for upload in uploads:
                upload.rejection = upload.rejection or error
                loop.call_soon_threadsafe(upload.set_result, upload.rejection)

        plans = [blend.plan for blend in blends]
        try:
            result = await loop.run_in_executor(
                self._executor, run_round, self._context, self._links, runtime, uploads, plans, refuse_uploads
            )
        finally:
            self._round_count -= bool(uploads)
            self._has_change.set()
        self._deadlines.durable_at = max(self._deadlines.durable_at, result.durable_at)
        return result

    async def _commit_uploads(
        self, uploads: list[PendingUpload], placements: list[Placement]
    ) -> list[Outcome]:
        for upload in uploads:
            upload.is_sent_to_ledger = True
        started_at = time.monotonic()
        try:
            outcomes = await commit_round(self._context.ledger, uploads, placements)
        except UnavailableError as error:
            raise UploadRefusedError(str(error)) from error
        record_phase("commit", started_at)
        for upload, outcome in zip(uploads, outcomes, strict=True):
            upload.set_result(outcome)
        return outcomes


def _get_round_capacity(runtime: FederationRuntime) -> int:
    return min(MAX_ROUND_ROWS, max(1, MAX_ROUND_BYTES // runtime.schema.size_bytes))


def _take_uploads(queue: deque[PendingUpload], count: int) -> list[PendingUpload]:
    """Uploads for which nobody waits any more are dropped."""
    uploads: list[PendingUpload] = []
    while queue and len(uploads) < count:
        if not (upload := queue.popleft()).result.done():
            uploads.append(upload)
    return uploads


def _fail_uploads(uploads: list[PendingUpload], error: Exception) -> None:
    for upload in uploads:
        upload.set_result(upload.rejection or error)
