"""Groups uploads into rounds. `Coordinator._run_round` is the sync path. See journal/rounds.md."""

import asyncio
import time
from collections import deque
from dataclasses import dataclass, field

from prometheus_client import Histogram

from fedkin.attention import Sketch
from fedkin.cluster.hedging import MIN_DELAY_S, SLOWEST_BYTES_PER_S
from fedkin.cluster.peers import HEARTBEAT_INTERVAL_S, retrieve_exception
from fedkin.ledger.appender import COMMIT_TIMEOUT_S
from fedkin.ledger.outcomes import Outcome, Verdict
from fedkin.ledger.records import UploadRecord, create_attempt_id
from fedkin.ledger.sequences import contains_sequence
from fedkin.protocol.errors import FedkinError, OutcomeUnknownError, UnavailableError, UploadRefusedError
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.server.authentication import Caller, get_client
from fedkin.server.context import NodeContext
from fedkin.server.federations import FederationRuntime
from fedkin.server.offload import run_kernel
from fedkin.server.slices.messages import UNCOMMITTED_UPLOAD_ID
from fedkin.server.slices.reader import UploadLostError
from fedkin.server.sync.assembly import Assembly, ModelBytes
from fedkin.server.sync.blend_plan import BlendPlan, plan_blend
from fedkin.server.sync.distribution import Distribution, StoredUpload, list_storing_nodes

MAX_RUNNING_ROUNDS = 2
"""Rounds between their start and their replies. The uploads that arrive meanwhile form the next round."""
MAX_ROUND_UPLOADS = 32
MAX_ROUND_BYTES = 8 * 2**20
# A node that has just joined is known to its peers after this many heartbeats at most.
_QUORUM_WAIT_HEARTBEAT_COUNT = 4

_ROUND_SIZE = Histogram(
    "fedkin_round_uploads", "Uploads in each round of this node.", buckets=(1, 2, 4, 8, 16)
)


@dataclass(slots=True, eq=False)
class PendingUpload:
    """An upload on its way through a round. The steps fill in the fields after `should_blend`."""

    caller: Caller
    sequence: int
    payload: Bytes
    should_blend: bool
    result: asyncio.Future[Outcome] = field(default_factory=asyncio.Future)
    attempt_id: bytes = b""
    digest: str = ""
    profile: bytes = b""
    plan: BlendPlan | None = None
    model: ModelBytes | None = None
    is_sent_to_ledger: bool = False


class Coordinator:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._queues: dict[str, deque[PendingUpload]] = {}
        self._has_uploads = asyncio.Event()
        self._progressed_at = 0.0
        self._awaited_blend_count = 0

    async def run(self) -> None:
        """Start rounds while uploads wait. The federations take turns.

        A round costs every node a wake-up whatever its size, so one that is not full waits for the running
        one, unless that is late.
        """
        running: set[asyncio.Future[None]] = set()
        async with asyncio.TaskGroup() as tasks:
            while await self._has_uploads.wait():
                name, queue = next(iter(self._queues.items()))
                capacity = _get_round_capacity(len(queue[0].payload))
                running = {each for each in running if not each.done()}
                if len(running) >= MAX_RUNNING_ROUNDS:
                    await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
                    continue
                if running and len(queue) < capacity:
                    await asyncio.wait(running, timeout=MIN_DELAY_S)
                uploads = [queue.popleft() for _ in range(min(len(queue), capacity))]
                running.add(replies_received := asyncio.Future[None]())
                tasks.create_task(self._finish_round(uploads, replies_received))
                del self._queues[name]
                if queue:
                    self._queues[name] = queue
                if not self._queues:
                    self._has_uploads.clear()

    async def commit_upload(self, upload: PendingUpload, arrived_at: float, timeout_s: float) -> Outcome:
        """Put `upload` into the next round and return its result.

        `timeout_s` covers every wait. It counts from `arrived_at`, or from the last progress if that is
        later, because an upload that waits in a moving queue should not be sent again. A large upload
        gets the time of its transfer too, but only while the node has a quorum.
        """
        await self._wait_for_quorum()
        self._queues.setdefault(upload.caller.federation, deque()).append(upload)
        self._has_uploads.set()
        transfer_s = len(upload.payload) / SLOWEST_BYTES_PER_S
        while not upload.result.done():
            remaining_s = max(arrived_at, self._get_progress_time()) + timeout_s - time.monotonic()
            if remaining_s + transfer_s * self._context.peers.local_status.has_quorum <= 0:
                upload.result.cancel()
                if upload.is_sent_to_ledger:
                    raise OutcomeUnknownError(f"the ledger did not confirm the upload within {timeout_s:g} s")
                raise self._context.create_refusal(f"no round was completed for {timeout_s:g} s")
            await asyncio.wait([upload.result], timeout=max(remaining_s, HEARTBEAT_INTERVAL_S))
        return upload.result.result()

    async def store_payloads(self, runtime: FederationRuntime, payloads: list[Bytes]) -> list[StoredUpload]:
        """Make payloads durable outside a round. Raises `UploadRefusedError`."""
        stored, count = [], _get_round_capacity(runtime.schema.size_bytes)
        for group in (payloads[start : start + count] for start in range(0, len(payloads), count)):
            attempt_ids = [create_attempt_id(self._context.state.cluster.position) for _ in group]
            distribution = Distribution(self._context, runtime, attempt_ids, group)
            await distribution.send_parts()
            stored += await distribution.wait_until_durable()
        return stored

    async def _finish_round(
        self, uploads: list[PendingUpload], replies_received: asyncio.Future[None]
    ) -> None:
        _ROUND_SIZE.observe(len(uploads))
        try:
            await self._run_round(uploads, replies_received)
        except Exception as error:
            for upload in _list_unanswered(uploads):
                upload.result.set_exception(error)

    async def _run_round(self, uploads: list[PendingUpload], replies_received: asyncio.Future[None]) -> None:
        try:
            runtime = self._context.registry.get_runtime(uploads[0].caller.federation)
            sketches = await run_kernel(
                len(uploads) * runtime.schema.size_bytes, _summarize_uploads, runtime, uploads
            )
            for upload, sketch in zip(uploads, sketches, strict=True):
                self._plan_upload(upload, sketch)
            if not (uploads := _list_unanswered(uploads)):
                return
            stored = await self._store_and_blend(runtime, uploads)
        finally:
            replies_received.set_result(None)
        await self._commit_records(
            [each for each in zip(uploads, stored, strict=True) if not each[0].result.done()]
        )

    def _plan_upload(self, upload: PendingUpload, sketch: Sketch | FedkinError) -> None:
        """Choose the neighbors, or answer the upload if it must not be stored."""
        if upload.result.done():
            return
        try:
            if isinstance(sketch, FedkinError):
                raise sketch
            runtime, client = get_client(self._context, upload.caller)
        except FedkinError as error:
            upload.result.set_exception(error)
            return
        upload.attempt_id = create_attempt_id(self._context.state.cluster.position)
        if contains_sequence(client.used_sequences, upload.sequence):
            upload.result.set_result(Outcome(Verdict.DUPLICATE))
        elif upload.should_blend:
            selection = runtime.attention.select_neighbors(client.index, sketch)
            upload.plan = plan_blend(runtime.federation, upload.attempt_id, UNCOMMITTED_UPLOAD_ID, selection)
            upload.profile = selection.profile
        else:
            upload.profile = runtime.attention.update_profile(client.index, sketch)

    async def _store_and_blend(
        self, runtime: FederationRuntime, uploads: list[PendingUpload]
    ) -> list[StoredUpload]:
        """Do both in one round trip. If the blend fails, the uploads get their models after the commit."""
        attempt_ids, payloads = [each.attempt_id for each in uploads], [each.payload for each in uploads]
        distribution = Distribution(self._context, runtime, attempt_ids, payloads)
        await distribution.send_parts()
        if not (plans := [upload.plan for upload in uploads if upload.plan]):
            return await distribution.wait_until_durable()
        assembly = Assembly(self._context, runtime, plans, distribution.sent_parts)
        blend = asyncio.create_task(assembly.blend_models())
        blend.add_done_callback(retrieve_exception)
        try:
            stored = await distribution.wait_until_durable()
            for upload, model in zip(
                [each for each in uploads if each.plan], await self._await_blend(blend), strict=False
            ):
                upload.model = model
            return stored
        finally:
            blend.cancel()

    async def _await_blend(self, blend: asyncio.Task[list[ModelBytes]]) -> list[ModelBytes]:
        """Wait long, since models that are built one by one cost many times more. Return none on failure."""
        self._awaited_blend_count += 1
        try:
            return await blend
        except (UnavailableError, UploadLostError):
            return []
        finally:
            self._awaited_blend_count -= 1
            self._progressed_at = max(self._progressed_at, self._context.ledger.applied_at)

    def _get_progress_time(self) -> float:
        """While a durable round waits for its inputs, any ledger entry shows that there is a quorum."""
        return self._context.ledger.applied_at if self._awaited_blend_count else self._progressed_at

    async def _commit_records(self, uploads: list[tuple[PendingUpload, StoredUpload]]) -> None:
        if not uploads:
            return
        for upload, _ in uploads:
            upload.is_sent_to_ledger = True
        records = [_create_record(*each, self._context.config.node_index) for each in uploads]
        try:
            outcomes = await self._context.ledger.commit_all(records)
        except UnavailableError as error:
            raise UploadRefusedError(str(error)) from error
        self._progressed_at = time.monotonic()
        for (upload, _), outcome in zip(uploads, outcomes, strict=True):
            if not upload.result.done():
                upload.result.set_result(outcome)

    async def _wait_for_quorum(self) -> None:
        """Raise `UploadRefusedError` soon if an upload cannot succeed."""
        context = self._context
        for _ in range(_QUORUM_WAIT_HEARTBEAT_COUNT):
            is_stalled = context.ledger.appender.get_stall_duration_s() > COMMIT_TIMEOUT_S
            if not is_stalled and context.has_peer_quorum:
                return
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        list_storing_nodes(context)
        if is_stalled:
            raise UploadRefusedError("the ledger has no quorum")


def _get_round_capacity(payload_size: int) -> int:
    return min(MAX_ROUND_UPLOADS, max(1, MAX_ROUND_BYTES // payload_size))


def _list_unanswered(uploads: list[PendingUpload]) -> list[PendingUpload]:
    return [upload for upload in uploads if not upload.result.done()]


def _summarize_uploads(
    runtime: FederationRuntime, uploads: list[PendingUpload]
) -> list[Sketch | FedkinError]:
    """Validate, hash and sketch each upload while it is in the CPU's cache."""
    sketches: list[Sketch | FedkinError] = []
    for upload in uploads:
        try:
            sketches.append(runtime.attention.sketcher.validate_and_sketch(upload.payload))
            upload.digest = compute_digest(upload.payload)
        except FedkinError as error:
            sketches.append(error)
    return sketches


def _create_record(upload: PendingUpload, stored: StoredUpload, node_index: int) -> UploadRecord:
    caller, plan, model = upload.caller, upload.plan, upload.model
    return UploadRecord(
        federation=caller.federation,
        client_id=caller.client_id,
        credential_generation=caller.credential_generation or 0,
        sequence=upload.sequence,
        digest=upload.digest,
        received_at_s=time.time(),
        profile=upload.profile,
        blend=plan.create_blend(model.digest, node_index) if plan and model else None,
        **stored._asdict(),
    )
