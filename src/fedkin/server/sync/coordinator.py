"""Runs rounds with the uploads and reads of all federations, and commits them. See journal/rounds.md."""

import asyncio
import time
from typing import Any

from prometheus_client import Counter, Histogram

from fedkin.ledger.outcomes import Outcome
from fedkin.ledger.records import create_attempt_id
from fedkin.protocol.concurrency import ThreadPool
from fedkin.protocol.errors import FedkinError, UnavailableError, UploadRefusedError
from fedkin.protocol.schema import Bytes
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.sync.assembly import BlendRow, ModelBytes
from fedkin.server.sync.deadlines import UploadDeadlines
from fedkin.server.sync.distribution import Distribution, Placement
from fedkin.server.sync.links import SLOT_ROUND_TRIP_S, Links
from fedkin.server.sync.pending import PendingUpload
from fedkin.server.sync.plan import BlendPlan, ModelDraft
from fedkin.server.sync.round import RoundResult, SeparateBlend, record_phase, run_round
from fedkin.server.sync.round_gate import RoundGate
from fedkin.server.sync.round_queue import RoundQueue, RoundRows, get_row_cost
from fedkin.server.sync.round_record import commit_round, split_uploads
from fedkin.server.sync.shared_blends import PendingBlend, SharedBlends
from fedkin.server.sync.store_frames import StoredValue
from fedkin.server.timeouts import (
    BLEND_TIMEOUT_S,
    MAX_ROUND_INTERVAL_S,
    extend_timeout_s,
    get_round_interval_s,
)

MAX_RUNNING_ROUNDS = 3
"""Rounds with uploads, between their start and their commit. The uploads that arrive meanwhile form the next
round. Each `SLOT_ROUND_TRIP_S` to the farthest zone adds one."""
_MAX_ROUND_CREDIT = 4
"""A token bucket: after a quiet period this many rounds start without an interval."""
_MAX_THREAD_COUNT = 128
"""Of the rounds. Threads start on demand."""
MAX_SEPARATE_BLENDS = 32
"""Further ones wait for a thread. Meanwhile only a federation without an unfinished blend starts one, and
above twice this number none does. Uploads are still stored."""

_ROUND_SIZE = Histogram(
    "fedkin_round_uploads", "Uploads in each round of this node.", buckets=(1, 2, 4, 8, 16)
)
_SEPARATE_BLENDS = Counter(
    "fedkin_separate_blends",
    "Blends that continued outside their round, since they were slow or needed the disk.",
)
_LATE_BLENDS = Counter(
    "fedkin_late_blends", "Rounds of this node that did not wait for the end of their blend."
)


class Coordinator:
    def __init__(self, context: NodeContext, links: Links) -> None:
        self.blends = SharedBlends()
        self._context = context
        self._links = links
        self._queue = RoundQueue(self._drop_read)
        self._deadlines = UploadDeadlines(context, self._add_row)
        self._has_change = asyncio.Event()
        self._has_full_round = asyncio.Future[bool]()
        self._tasks = asyncio.TaskGroup()
        self._round_count = 0
        self._gate: RoundGate | None = None
        self._round_credit, self._credited_at = 0.0, 0.0
        self._round_executor = ThreadPool(_MAX_THREAD_COUNT, "round")
        self._blend_executor = ThreadPool(MAX_SEPARATE_BLENDS, "separate-blend")
        self._separate_count = 0

    async def run(self) -> None:
        """Start rounds while rows wait."""
        async with self._tasks:
            self._tasks.create_task(self._context.jobs.run_task("deadlines", self._deadlines.run))
            while await self._has_change.wait():
                if self._gate:
                    await self._gate.wait_until_open()
                if not (task := self._start_round()):
                    self._has_change.clear()
                elif not self._queue.has_rows(includes_uploads=True):
                    await self._collect_rows(task)

    def commit_upload(self, upload: PendingUpload) -> asyncio.Future[Outcome]:
        """Put `upload` into the next round. The result gets its outcome or error by its deadline.

        Cancelling it drops the upload, unless that was sent to the ledger.
        """
        self._deadlines.add_upload(upload)
        return upload.result

    async def blend_model(
        self, runtime: FederationRuntime, plan: BlendPlan, draft: ModelDraft | None = None
    ) -> ModelBytes:
        """Blend committed uploads in the next round, or join a blend with the same result.

        Raises `UnavailableError` or `UploadLostError`.
        """
        blend = self.blends.find_blend(plan.own_input[0])
        if not blend or not blend.plan.has_same_result(plan):
            self._add_row(blend := self.blends.add_blend(PendingBlend(runtime, plan, draft)))
        size_bytes = len(plan.weights) * runtime.schema.size_bytes // self._context.grid.slice_count
        return await blend.wait_for_model(extend_timeout_s(BLEND_TIMEOUT_S, size_bytes))

    async def store_payloads(
        self, runtime: FederationRuntime, payloads: list[tuple[int, Bytes]]
    ) -> list[dict[str, Any]]:
        """Make payloads durable outside a round, and return those fields of their `UploadRecord`.

        Each follows its shape index. Raises `UploadRefusedError`.
        """

        def distribute_values(values: list[StoredValue]) -> list[Placement]:
            return Distribution(self._context, self._links, values).wait_until_durable()

        fields, count = [], max(1, int(1 / get_row_cost(runtime)))
        for group in (payloads[start : start + count] for start in range(0, len(payloads), count)):
            position = self._context.state.cluster.position
            values = [
                StoredValue(create_attempt_id(position, index), runtime.federation_id, -1, data)
                for index, data in group
            ]
            placements = await asyncio.to_thread(distribute_values, values)
            fields += [{"attempt_id": value.key, "placements": placements} for value in values]
        return fields

    def _add_row(self, row: PendingUpload | PendingBlend) -> None:
        self._queue.add_row(row)
        self._has_change.set()
        if self._queue.has_full_round and not self._has_full_round.done():
            self._has_full_round.set_result(True)

    def _drop_read(self, read: PendingBlend) -> None:
        self.blends.finish_blend(read, UnavailableError("no request waits for it"), is_late=False)

    def _start_round(self) -> asyncio.Task[None] | None:
        """Return None if every row waits for a running round or blend."""
        max_count = MAX_RUNNING_ROUNDS + int(max(self._context.peers.round_trips_s) // SLOT_ROUND_TRIP_S)
        self._queue.max_timely_count = max_count
        if self._separate_count <= MAX_SEPARATE_BLENDS:
            self._queue.set_blend_limit(2 * max_count)
        else:
            self._queue.set_blend_limit(1 if self._separate_count <= 2 * MAX_SEPARATE_BLENDS else 0)
        rows = self._queue.take_rows(includes_uploads=self._round_count < max_count)
        self._round_count += bool(rows.uploads)
        if not rows.cost:
            return None
        self._gate = RoundGate()
        return self._tasks.create_task(self._finish_round(rows, self._gate))

    async def _collect_rows(self, previous_round: asyncio.Task[None]) -> None:
        """Return once the next round is full, or else after the interval and the previous round.

        That round's duration shows a burst sooner than the other nodes' heartbeats do. A node that has
        started fewer rounds than the interval allows does not wait.
        """
        delays_s = [status.queue_delay_s for status in self._context.peers.get_serving_nodes().values()]
        interval_s, now = get_round_interval_s(delays_s), time.monotonic()
        self._round_credit = (
            min(self._round_credit + (now - self._credited_at) / interval_s, _MAX_ROUND_CREDIT) - 1
        )
        self._credited_at = now
        if self._round_credit >= 1:
            return
        is_full: asyncio.Future[Any] = asyncio.Future()
        self._has_full_round = is_full
        await asyncio.wait([is_full], timeout=interval_s)
        if not previous_round.done() and interval_s < MAX_ROUND_INTERVAL_S:
            await asyncio.wait(
                [is_full, previous_round],
                timeout=MAX_ROUND_INTERVAL_S - interval_s,
                return_when=asyncio.FIRST_COMPLETED,
            )
        self._round_credit, self._credited_at = 1.0, time.monotonic()

    async def _finish_round(self, rows: RoundRows, gate: RoundGate) -> None:
        _ROUND_SIZE.observe(len(rows.uploads))
        try:
            result = await asyncio.get_running_loop().run_in_executor(
                self._round_executor, run_round, self._context, self._links, rows.uploads, rows.reads, gate
            )
        except Exception as error:
            result = RoundResult([], [])
            _fail_uploads(rows.uploads, error)
            for read in rows.reads:
                self.blends.finish_blend(read, UnavailableError(str(error)), is_late=False)
        gate.open()
        self._round_count -= bool(rows.uploads)
        self._deadlines.durable_at = max(self._deadlines.durable_at, result.durable_at)
        self._deliver_models(result.models)
        separate_waiters = set()
        for assembly in result.separate_blends:
            rows.blending_runtimes.remove(assembly.rows[0].runtime)
            separate_waiters |= {row.waiter for row in assembly.rows}
            self._tasks.create_task(self._finish_separate_blend(assembly, result.placements, result.late_at))
        self._separate_count += len(result.separate_blends)
        self._queue.finish_blends(rows.blending_runtimes)
        self._has_change.set()
        await self._commit_uploads(
            [each for each in rows.uploads if each not in separate_waiters], result.placements
        )

    async def _finish_separate_blend(
        self, assembly: SeparateBlend, placements: list[Placement] | None, late_at: float
    ) -> None:
        """Continue one federation's blend outside its round. After `late_at`, commit without the models."""
        _SEPARATE_BLENDS.inc()
        runtime, loop = assembly.rows[0].runtime, asyncio.get_running_loop()
        uploads = [row.waiter for row in assembly.rows if isinstance(row.waiter, PendingUpload)]
        models = loop.run_in_executor(self._blend_executor, _complete_blend, assembly)
        models.add_done_callback(self._count_finished_blend)
        await asyncio.wait([models], timeout=late_at - time.monotonic())
        self._has_change.set()
        if models.done():
            self._deliver_models(models.result())
            self._queue.finish_blends([runtime])
            await self._commit_uploads(uploads, placements)
            return
        _LATE_BLENDS.inc()
        self._queue.record_late_blend(runtime)
        own_blends = {
            upload: self.blends.add_blend(PendingBlend(runtime, upload.draft.plan, upload.draft))
            for upload in uploads
            if upload.draft
        }
        self._tasks.create_task(self._commit_late_uploads(assembly, uploads, placements))
        for row, model in await models:
            self.blends.finish_blend(own_blends.get(row.waiter, row.waiter), model, is_late=True)
        self._queue.finish_blends([runtime], is_late=True)
        self._has_change.set()

    def _count_finished_blend(self, models: object) -> None:
        self._separate_count -= 1
        self._has_change.set()

    def _deliver_models(self, models: list[tuple[BlendRow, ModelBytes | FedkinError]]) -> None:
        for row, model in models:
            if isinstance(row.waiter, PendingUpload):
                row.waiter.model = model
            else:
                self.blends.finish_blend(row.waiter, model, is_late=False)

    async def _commit_late_uploads(
        self, assembly: SeparateBlend, uploads: list[PendingUpload], placements: list[Placement] | None
    ) -> None:
        committed = (each.upload for each in await self._commit_uploads(uploads, placements) if each.upload)
        assembly.set_upload_ids({upload.attempt_id: upload.upload_id for upload in committed})

    async def _commit_uploads(
        self, uploads: list[PendingUpload], placements: list[Placement] | None
    ) -> list[Outcome]:
        """Answer all of `uploads`, and return the outcomes of those that reached the ledger."""
        for upload in uploads:
            if upload.rejection:
                upload.set_result(upload.rejection)
            upload.is_sent_to_ledger = not upload.result.done()
        sent_uploads, outcomes = [upload for upload in uploads if upload.is_sent_to_ledger], []
        if sent_uploads and placements:
            for group in split_uploads(sent_uploads):
                outcomes += await self._commit_entry(group, placements)
        self._deadlines.remove_uploads(uploads)
        return outcomes

    async def _commit_entry(self, uploads: list[PendingUpload], placements: list[Placement]) -> list[Outcome]:
        started_at = time.monotonic()
        try:
            outcomes = await commit_round(self._context.ledger, uploads, placements)
        except Exception as error:
            _fail_uploads(
                uploads, UploadRefusedError(str(error)) if isinstance(error, UnavailableError) else error
            )
            return []
        record_phase("commit", started_at)
        for upload, outcome in zip(uploads, outcomes, strict=True):
            upload.set_result(outcome)
        return outcomes


def _complete_blend(assembly: SeparateBlend) -> list[tuple[BlendRow, ModelBytes | FedkinError]]:
    try:
        assembly.wait_for_replies()
        return assembly.join_slices()
    except Exception as error:
        return [(row, UnavailableError(str(error))) for row in assembly.rows]


def _fail_uploads(uploads: list[PendingUpload], error: Exception) -> None:
    for upload in uploads:
        upload.set_result(upload.rejection or error)
