"""One round up to its commit. `run_round` is the sync path, and runs on a thread. See journal/grid.md."""

import asyncio
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

import numpy as np
from prometheus_client import Summary

from fedkin.attention import Sketch
from fedkin.ledger.outcomes import Outcome, Verdict
from fedkin.ledger.records import UploadRecord, create_attempt_id
from fedkin.ledger.sequences import contains_sequence
from fedkin.protocol.errors import FedkinError, UploadRefusedError
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.server.holder.frames import UPLOAD_DTYPE
from fedkin.server.state.authentication import Caller, get_client
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.sync.assembly import Assembly, ModelBytes
from fedkin.server.sync.distribution import Distribution, Durability
from fedkin.server.sync.links import Links
from fedkin.server.sync.plan import BlendPlan, plan_blend

PHASE_DURATION = Summary("fedkin_round_phase_seconds", "Time of this node's rounds in each phase.", ["phase"])


@dataclass(slots=True, eq=False)
class PendingUpload:
    """An upload on its way through a round. The steps fill in the fields after `result`."""

    caller: Caller
    sequence: int
    payload: Bytes
    should_blend: bool
    result: asyncio.Future[Outcome] = field(default_factory=asyncio.Future)
    rejection: Outcome | FedkinError | None = None
    """The answer to an upload that must not be stored."""
    own_input: tuple[bytes, int, int] = (b"", 0, 0)
    digest: str = ""
    profile: bytes = b""
    plan: BlendPlan | None = None
    model: ModelBytes | FedkinError | None = None
    record: UploadRecord | None = None
    is_sent_to_ledger: bool = False


@dataclass(slots=True, eq=False)
class PendingBlend:
    """A model of committed uploads, for a read or a retry. It is one more row of a round's blend."""

    plan: BlendPlan
    result: asyncio.Future[ModelBytes] = field(default_factory=asyncio.Future)
    model: ModelBytes | FedkinError | None = None


def run_round(
    context: NodeContext,
    links: Links,
    runtime: FederationRuntime,
    uploads: list[PendingUpload],
    blends: list[PendingBlend],
    on_durable: Callable[[], None],
    on_refused: Callable[[UploadRefusedError], None],
) -> None:
    """Store and blend in one round trip. If the uploads are not durable, it goes on for the reads.

    An upload whose blend fails is committed nevertheless, and gets its model from a later round.
    """
    started_at = time.monotonic()
    sketches = _inspect_uploads(context, runtime, uploads)
    uploads = list(sketches)
    distribution = assembly = durability = None
    settings_generation = runtime.settings_generation
    if uploads:
        keys = np.array([upload.own_input for upload in uploads], UPLOAD_DTYPE)
        with _handle_refusal(on_refused):
            distribution = Distribution(context, links, runtime, keys, [each.payload for each in uploads])
            _choose_neighbors(runtime, sketches)
    rows: list[PendingUpload | PendingBlend] = [*(upload for upload in uploads if upload.plan), *blends]
    if plans := [row.plan for row in rows if row.plan]:
        nodes = distribution.targets if distribution else list(context.peers.get_serving_nodes())
        assembly = Assembly(context, links, runtime, plans, nodes)
    started_at = record_phase("prepare", started_at)
    try:
        with _handle_refusal(on_refused):
            durability = distribution.wait_until_durable() if distribution else None
        started_at = record_phase("store", started_at)
        if durability:
            on_durable()
        elif not blends:
            return
        for row, model in zip(rows, assembly.wait_for_models() if assembly else (), strict=True):
            row.model = model
        record_phase("blend", started_at)
    finally:
        if assembly:
            assembly.is_finished = True
    for upload in uploads:
        upload.record = durability and _create_record(upload, durability, settings_generation)


def record_phase(phase: str, started_at: float) -> float:
    """Return the start time of the next phase."""
    PHASE_DURATION.labels(phase).observe((now := time.monotonic()) - started_at)
    return now


@contextmanager
def _handle_refusal(on_refused: Callable[[UploadRefusedError], None]) -> Iterator[None]:
    try:
        yield
    except UploadRefusedError as error:
        on_refused(error)


def _inspect_uploads(
    context: NodeContext, runtime: FederationRuntime, uploads: list[PendingUpload]
) -> dict[PendingUpload, Sketch]:
    """Validate, sketch and hash the uploads. Return the sketches of those that are not rejected."""
    sketches = {}
    results = runtime.attention.sketcher.validate_and_sketch_batch([upload.payload for upload in uploads])
    for upload, result in zip(uploads, results, strict=True):
        try:
            _, client = get_client(context, upload.caller)
        except FedkinError as error:
            upload.rejection = error
            continue
        if isinstance(result, FedkinError):
            upload.rejection = result
        elif contains_sequence(client.used_sequences, upload.sequence):
            upload.rejection = Outcome(Verdict.DUPLICATE)
        else:
            sketches[upload], upload.digest = result, compute_digest(upload.payload)
            upload.own_input = create_attempt_id(context.state.cluster.position), 0, client.index
    return sketches


def _choose_neighbors(runtime: FederationRuntime, sketches: dict[PendingUpload, Sketch]) -> None:
    client_indexes, flags = [each.own_input[2] for each in sketches], [each.should_blend for each in sketches]
    traits = runtime.attention.sketcher.measure_traits([each.payload for each in sketches])
    selections = runtime.attention.select_neighbors_batch(
        client_indexes, list(sketches.values()), flags, traits
    )
    for upload, selection in zip(sketches, selections, strict=True):
        upload.profile = selection.profile
        if upload.should_blend:
            upload.plan = plan_blend(runtime.federation, upload.own_input, selection)


def _create_record(upload: PendingUpload, durability: Durability, settings_generation: int) -> UploadRecord:
    caller, plan, model = upload.caller, upload.plan, upload.model
    return UploadRecord(
        federation=caller.federation,
        client_id=caller.client_id,
        credential_generation=caller.credential_generation or 0,
        sequence=upload.sequence,
        digest=upload.digest,
        attempt_id=upload.own_input[0],
        data_fragment_count=0,
        holder_incarnations=durability.holder_incarnations,
        received_at_s=time.time(),
        profile=upload.profile,
        blend=plan.create_blend(model.digest) if plan and isinstance(model, ModelBytes) else None,
        parity_count=durability.parity_count,
        basis=plan.create_basis(settings_generation) if plan else None,
    )
