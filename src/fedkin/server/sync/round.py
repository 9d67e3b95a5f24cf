"""One round up to its commit. `run_round` is the sync path, and runs on a thread. See journal/rounds.md."""

import math
import time
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from prometheus_client import Summary

from fedkin.attention import SelectionBatch, Sketch, select_round_neighbors
from fedkin.attention.inspection import inspect_payloads
from fedkin.attention.traits import TRAITS_DTYPE, Traits
from fedkin.compiled.digests import compute_digests
from fedkin.ledger.outcomes import Outcome, Verdict
from fedkin.ledger.records import create_attempt_id
from fedkin.ledger.sequences import contains_sequence
from fedkin.protocol.errors import FedkinError, UploadRefusedError
from fedkin.server.runtime.tracebacks import drop_traceback
from fedkin.server.state.authentication import get_client
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.sync.assembly import Assembly, BlendRow, ModelBytes, separate_rows
from fedkin.server.sync.distribution import Distribution, Placement
from fedkin.server.sync.links import Links
from fedkin.server.sync.mixed_assembly import MixedAssembly, split_mixed_rows
from fedkin.server.sync.pending import PendingUpload
from fedkin.server.sync.plan import ModelDraft, plan_blend
from fedkin.server.sync.round_gate import RoundGate
from fedkin.server.sync.shared_blends import PendingBlend
from fedkin.server.sync.store_frames import StoredValue
from fedkin.server.timeouts import (
    IN_FLIGHT_TIMEOUT_S,
    LATE_BLEND_DELAY_S,
    MIN_HEDGE_DELAY_S,
    TRANSFER_TIMEOUT_S,
)

PHASE_DURATION = Summary("fedkin_round_phase_seconds", "Time of this node's rounds in each phase.", ["phase"])
SeparateBlend = Assembly | MixedAssembly
_Features = tuple[Sketch, Traits]


class RoundResult(NamedTuple):
    models: list[tuple[BlendRow, ModelBytes | FedkinError]]
    separate_blends: list[SeparateBlend]
    """The unfinished rows, with one assembly for each of their federations."""
    late_at: float = 0.0
    """The monotonic time after which their uploads are committed without models."""
    placements: list[Placement] | None = None
    """None unless the uploads without a `rejection` are durable."""
    durable_at: float = -math.inf


def run_round(
    context: NodeContext,
    links: Links,
    uploads: list[PendingUpload],
    reads: list[PendingBlend],
    gate: RoundGate,
) -> RoundResult:
    """Store and blend the rows of any federations in one round trip."""
    started_at, start_position = time.monotonic(), context.state.cluster.position
    start_cpu_s = time.thread_time()
    late_at = started_at + LATE_BLEND_DELAY_S
    features = _inspect_uploads(context, uploads)
    nodes, assembly = list(context.peers.get_serving_nodes()), None
    try:
        distribution = (
            Distribution(context, links, list(map(_describe_payload, features))) if features else None
        )
        _choose_neighbors(features, start_position)
        targets = distribution.targets if distribution else nodes
        rows, mixed_blends = split_mixed_rows(context, links, _list_blend_rows(features, reads), targets)
        if rows:
            # With a key of its own, a round of one federation would wait for the disk reads of others.
            is_shared = not links.has_free_blend_keys(targets)
            assembly = Assembly(context, links, rows, targets, is_shared=is_shared)
            assembly.send_requests()
        if stored_uploads := [each for each in features if not each.draft]:
            links.stand_ins.send_uploads(
                (each.runtime, each.own_input[0], each.payload) for each in stored_uploads
            )
        gate.record_preparation(time.monotonic() - started_at - (time.thread_time() - start_cpu_s))
        started_at = record_phase("prepare", started_at)
        placements = distribution.wait_until_durable() if distribution else None
    except UploadRefusedError as error:
        for upload in features:
            upload.rejection = drop_traceback(error)
        if assembly:
            assembly.is_finished = True
        rows, mixed_blends = split_mixed_rows(context, links, _list_blend_rows([], reads), nodes)
        return RoundResult([], [*separate_rows(context, links, rows, nodes), *mixed_blends], late_at)
    durable_at = record_phase("store", started_at)
    late_at = max(late_at, durable_at + IN_FLIGHT_TIMEOUT_S)
    models, separate_blends = _collect_models(assembly, late_at) if assembly else ([], [])
    # Rows that were separated for a missing input get the time of a disk read before their commit.
    late_at = max(late_at, record_phase("blend", durable_at) + IN_FLIGHT_TIMEOUT_S)
    return RoundResult(
        models,
        [*separate_blends, *mixed_blends],
        late_at,
        placements,
        durable_at if placements else -math.inf,
    )


def record_phase(phase: str, started_at: float) -> float:
    """Return the start time of the next phase."""
    PHASE_DURATION.labels(phase).observe((now := time.monotonic()) - started_at)
    return now


def _inspect_uploads(context: NodeContext, uploads: list[PendingUpload]) -> dict[PendingUpload, _Features]:
    """Validate, sketch and hash the uploads. Return the features of those that are not rejected."""
    features, position = {}, context.state.cluster.position
    sketchers = [upload.runtime.shapes.get_sketcher(upload.shape_index) for upload in uploads]
    results, traits = inspect_payloads(sketchers, [upload.payload for upload in uploads])
    for row, (upload, result) in enumerate(zip(uploads, results, strict=True)):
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
            features[upload] = result, traits[row : row + 1]
            upload.own_input = create_attempt_id(position, upload.shape_index), 0, client.index
    for upload, digest in zip(features, compute_digests([each.payload for each in features]), strict=True):
        upload.digest = digest
    return features


def _describe_payload(upload: PendingUpload) -> StoredValue:
    return StoredValue(upload.own_input[0], upload.runtime.federation_id, upload.own_input[2], upload.payload)


def _choose_neighbors(features: dict[PendingUpload, _Features], start_position: int) -> None:
    groups = _group_uploads(features)
    generations = [runtime.settings_generation for runtime in groups]
    batches = [
        SelectionBatch(
            runtime.attention,
            [upload.own_input[2] for upload in uploads],
            [features[upload][0] for upload in uploads],
            [upload.should_blend for upload in uploads],
            np.frombuffer(b"".join([features[upload][1].tobytes() for upload in uploads]), TRAITS_DTYPE),
        )
        for runtime, uploads in groups.items()
    ]
    results = zip(groups.items(), generations, select_round_neighbors(batches), strict=True)
    for (runtime, uploads), settings_generation, selections in results:
        for upload, selection in zip(uploads, selections, strict=True):
            upload.profile = selection.profile
            if upload.should_blend and (plan := plan_blend(runtime.federation, upload.own_input, selection)):
                upload.draft = ModelDraft(plan, selection.profile, settings_generation, start_position)


def _list_blend_rows(uploads: Iterable[PendingUpload], reads: list[PendingBlend]) -> list[BlendRow]:
    rows = [BlendRow(each.runtime, each.draft.plan, each, each.payload) for each in uploads if each.draft]
    rows += [BlendRow(read.runtime, read.plan, read) for read in reads]
    return sorted(rows, key=lambda row: id(row.runtime))


def _collect_models(
    assembly: Assembly, late_at: float
) -> tuple[list[tuple[BlendRow, ModelBytes | FedkinError]], list[Assembly]]:
    """The blend of one federation may wait for a disk, so it soon leaves the round's slot to the others.

    A shared one is late only under overload. Separating it would add load, so it keeps the slot for longer.
    """
    if assembly.is_shared:
        assembly.wait_for_replies(late_at + TRANSFER_TIMEOUT_S - LATE_BLEND_DELAY_S)
    elif not assembly.wait_for_replies(time.monotonic() + MIN_HEDGE_DELAY_S / 2):
        return [], [assembly]
    return assembly.join_slices(), assembly.split_open_rows()


def _group_uploads(uploads: Iterable[PendingUpload]) -> dict[FederationRuntime, list[PendingUpload]]:
    groups = defaultdict(list)
    for upload in uploads:
        groups[upload.runtime].append(upload)
    return groups
