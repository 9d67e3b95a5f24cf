"""One round up to its commit. `run_round` is the sync path, and runs on a thread. See journal/grid.md."""

import math
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np
from prometheus_client import Summary

from fedkin.attention import Sketch
from fedkin.ledger.outcomes import Outcome, Verdict
from fedkin.ledger.records import create_attempt_id
from fedkin.ledger.sequences import contains_sequence
from fedkin.protocol.errors import FedkinError, UploadRefusedError
from fedkin.protocol.schema import compute_digest
from fedkin.server.holder.frames import UPLOAD_DTYPE
from fedkin.server.state.authentication import get_client
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.sync.assembly import Assembly
from fedkin.server.sync.distribution import Distribution, Placement
from fedkin.server.sync.links import Links
from fedkin.server.sync.pending import PendingUpload
from fedkin.server.sync.plan import BlendPlan, ModelDraft, plan_blend
from fedkin.server.timeouts import IN_FLIGHT_TIMEOUT_S, LATE_BLEND_DELAY_S

PHASE_DURATION = Summary("fedkin_round_phase_seconds", "Time of this node's rounds in each phase.", ["phase"])


class RoundResult(NamedTuple):
    assembly: Assembly | None = None
    placements: list[Placement] | None = None
    """None unless the uploads without a `rejection` are durable."""
    durable_at: float = -math.inf


def run_round(
    context: NodeContext,
    links: Links,
    runtime: FederationRuntime,
    uploads: list[PendingUpload],
    read_plans: list[BlendPlan],
    on_refused: Callable[[UploadRefusedError], None],
) -> RoundResult:
    """Store and blend in one round trip.

    Return the blend of the uploads that have a `draft`, followed by `read_plans`. It may be unfinished: an
    upload whose blend is late or fails is committed nevertheless, and its model follows as its own record.
    """
    started_at, start_position = time.monotonic(), context.state.cluster.position
    late_at = started_at + LATE_BLEND_DELAY_S
    sketches = _inspect_uploads(context, runtime, uploads)
    uploads = list(sketches)
    distribution = assembly = durability = None
    settings_generation = runtime.settings_generation
    if uploads:
        keys = np.array([upload.own_input for upload in uploads], UPLOAD_DTYPE)
        with _handle_refusal(on_refused):
            distribution = Distribution(context, links, runtime, keys, [each.payload for each in uploads])
            _choose_neighbors(runtime, sketches, settings_generation, start_position)
    if plans := [*(upload.draft.plan for upload in uploads if upload.draft), *read_plans]:
        nodes = distribution.targets if distribution else list(context.peers.get_serving_nodes())
        assembly = Assembly(
            context, links, runtime, plans, nodes, {each.own_input[0]: each.payload for each in uploads}
        )
    started_at = record_phase("prepare", started_at)
    with _handle_refusal(on_refused):
        durability = distribution.wait_until_durable() if distribution else None
    started_at = record_phase("store", started_at)
    if assembly and not durability and not read_plans:
        assembly.is_finished = True
        return RoundResult()
    if assembly:
        assembly.wait_for_models(max(late_at, started_at + IN_FLIGHT_TIMEOUT_S))
        for upload, model in zip(
            (upload for upload in uploads if upload.draft), assembly.models, strict=False
        ):
            upload.model = model
    record_phase("blend", started_at)
    return RoundResult(assembly, [durability], started_at) if durability else RoundResult(assembly)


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


def _choose_neighbors(
    runtime: FederationRuntime,
    sketches: dict[PendingUpload, Sketch],
    settings_generation: int,
    start_position: int,
) -> None:
    client_indexes, flags = [each.own_input[2] for each in sketches], [each.should_blend for each in sketches]
    traits = runtime.attention.sketcher.measure_traits([each.payload for each in sketches])
    selections = runtime.attention.select_neighbors_batch(
        client_indexes, list(sketches.values()), flags, traits
    )
    for upload, selection in zip(sketches, selections, strict=True):
        upload.profile = selection.profile
        if upload.should_blend and (plan := plan_blend(runtime.federation, upload.own_input, selection)):
            upload.draft = ModelDraft(plan, selection.profile, settings_generation, start_position)
