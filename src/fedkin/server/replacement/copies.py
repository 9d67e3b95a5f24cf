"""Turns a version into another client's or a later one: its remaining inputs, its digest and its profile."""

import asyncio
import time
from collections.abc import Mapping, Sequence
from typing import Literal, NamedTuple

import numpy as np

from fedkin.attention.inspection import inspect_payloads
from fedkin.attention.restoration import InspectedUpload, restore_profile
from fedkin.ledger.packing import pack_upload
from fedkin.ledger.replacement_types import CopiedModel, ModelOrigin
from fedkin.ledger.rules.replacement import is_input_permitted
from fedkin.ledger.state import Client, Federation, Upload
from fedkin.protocol.completeness import COUNT_MASK
from fedkin.protocol.concurrency import gather_calls
from fedkin.protocol.errors import FedkinError, UnavailableError
from fedkin.protocol.schema import FLOAT_DTYPES, Bytes
from fedkin.protocol.transfer import MAX_COUNTER
from fedkin.server.holder.reader import UploadLostError, UploadReader
from fedkin.server.replacement.sources import Source
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.sync.coordinator import Coordinator
from fedkin.server.sync.plan import plan_repeat
from fedkin.storage.unreadable import READ_ERROR_TIMEOUT_S

UNREADABLE_TIMEOUT_S = READ_ERROR_TIMEOUT_S - 60
"""A rollback waits no longer for an input, since it blocks expiry and backups. With a quorum, that takes
failed reads on more than a minority of the nodes. It ends before they report the input as lost."""
_READ_BYTES = 16 * 2**20
_CONCURRENT_READ_COUNT = 3


class CopyPlan(NamedTuple):
    client: Client
    expected_version: int
    source: Source
    inputs: list[Upload]
    weights: list[float]
    is_exact: bool
    has_expired_input: bool

    @property
    def own_upload(self) -> Upload | None:
        """A record cannot name one above `MAX_COUNTER`. It stays an input, but is no neighbor."""
        first = self.inputs[0] if self.inputs else None
        is_own = first and first.client_id == self.client.client_id and first.sequence <= MAX_COUNTER
        return first if is_own else None

    @property
    def needs_profile(self) -> bool:
        """Whether the client's profile describes another upload or model."""
        if not (upload := self.own_upload):
            return False
        return not (self.is_exact and upload == self.client.upload and self.source.model == self.client.model)

    @property
    def needs_inputs(self) -> bool:
        """Whether the copy reads its inputs, for its profile or its digest."""
        return self.needs_profile or not self.is_exact


def plan_copy(
    federation: Federation, client: Client, source: Source, uploads: Mapping[int, Upload]
) -> CopyPlan:
    """Leave out the inputs that a new version of `client` cannot have, and those that `uploads` lacks."""
    model, is_exact = source.model, not (source.upload or source.is_inexact or source.is_expired)
    upload_ids, all_weights = (model.get_upload_ids(), model.get_weights()) if model else ([], [])
    has_expired_input = source.is_expired
    if source.upload and _is_readable(federation, uploads.get(source.upload.upload_id)):
        upload_ids, all_weights = [source.upload.upload_id], [1.0]
    elif source.upload:
        has_expired_input = True
    if model and source.client.is_version_erased(source.version):
        return CopyPlan(client, client.version, source, [], [], False, False)
    inputs, weights = [], []
    for upload_id, weight in zip(upload_ids, all_weights, strict=True):
        upload = uploads.get(upload_id)
        if upload and not is_input_permitted(
            client, federation.clients[upload.client_id], _clamp_sequence(upload)
        ):
            continue
        if upload and _is_readable(federation, upload):
            inputs.append(upload)
            weights.append(weight)
        else:
            has_expired_input = True
    if inputs and inputs[0].upload_id != upload_ids[0] and _depends_on_first_input(federation):
        inputs, weights = [], []
    if len(inputs) < len(upload_ids):
        is_exact, bits = False, (np.array(weights) / sum(weights)).view(np.int64)
        weights = (bits & ~COUNT_MASK | len(inputs) - 1).view(np.float64).tolist()
    return CopyPlan(client, client.version, source, inputs, weights, is_exact, has_expired_input)


def _is_readable(federation: Federation, upload: Upload | None) -> bool:
    return bool(upload and upload.attempt_id and federation.retention.is_retained(upload.upload_id))


def _depends_on_first_input(federation: Federation) -> bool:
    """A blend has the shape of its first input, and a copy of its tensors that are not floating-point."""
    definition = federation.definition
    return bool(definition.earlier_shapes) or any(
        tensor.dtype not in FLOAT_DTYPES for tensor in definition.tensors
    )


def _clamp_sequence(upload: Upload) -> int:
    """Return the sequence for `CopiedModel.inputs`. The rule only checks that it is above the erased ones."""
    return min(upload.sequence, MAX_COUNTER)


class ModelCopier:
    """It keeps the sketch of each upload that it has read, so use one for each operation."""

    def __init__(self, runtime: FederationRuntime, coordinator: Coordinator) -> None:
        self._runtime, self._coordinator = runtime, coordinator
        self._inspected: dict[int, InspectedUpload] = {}
        self._read_errors: dict[int, FedkinError] = {}
        self._failure_times_s: dict[int, float] = {}
        """By upload id, the first failure since the last successful read."""
        self.overdue_ids: set[int] = set()
        """The uploads that are not lost, and have been unreadable for `UNREADABLE_TIMEOUT_S`."""

    async def inspect_inputs(self, reader: UploadReader, plans: Sequence[CopyPlan]) -> None:
        """Read what `plans` need. An unreadable input fails only the copies that have it."""
        missing = {
            each.upload_id: each
            for plan in plans
            if plan.needs_inputs
            for each in plan.inputs
            if each.upload_id not in self._inspected or each.upload_id in self._failure_times_s
        }
        uploads = [missing[upload_id] for upload_id in sorted(missing)]
        count, self._read_errors = max(1, _READ_BYTES // self._runtime.schema.size_bytes), {}

        async def inspect_group(group: list[Upload]) -> None:
            results = list(zip(group, await reader.read_payloads(group), strict=True))
            for upload, result in results:
                if isinstance(result, FedkinError):
                    self._record_failure(upload.upload_id, result)
                else:
                    self._failure_times_s.pop(upload.upload_id, None)
                    self.overdue_ids.discard(upload.upload_id)
            payloads = {upload: result for upload, result in results if not isinstance(result, FedkinError)}
            self._inspected.update(await asyncio.to_thread(self._inspect_payloads, payloads))

        calls = (inspect_group(uploads[start : start + count]) for start in range(0, len(uploads), count))
        await gather_calls(calls, _CONCURRENT_READ_COUNT)

    async def create_copy(self, plan: CopyPlan, kind: Literal["rollback", "like"] | None) -> CopiedModel:
        """Call `inspect_inputs` first for an own input. Raises `UnavailableError` or `UploadLostError`."""
        federation, client, source = self._runtime.federation, plan.client, plan.source
        indexes = [federation.clients[upload.client_id].index for upload in plan.inputs]
        # Only a rollback inspects its inputs. Any other copy's client has no profile, and gets none.
        own_upload, profile = plan.own_upload if kind == "rollback" else None, b""
        for upload in plan.inputs if plan.needs_inputs else ():
            if plan.is_exact and upload.upload_id in self.overdue_ids:
                own_upload = None  # Only its profile needs the input, so it is no neighbor until it uploads.
            elif error := self._read_errors.get(upload.upload_id):
                raise error
        if own_upload and plan.needs_profile:
            profile = restore_profile(
                client.profile,
                [self._inspected[upload.upload_id] for upload in plan.inputs],
                plan.weights,
                indexes[1:],
                max(0, own_upload.ordinal - federation.table.latest_count),
            )
        digest = source.model.blend.digest if source.model else ""
        if plan.inputs and not plan.is_exact:
            try:
                _, digest = await self._coordinator.blend_model(
                    self._runtime, plan_repeat(federation, plan.inputs, plan.weights)
                )
            except UnavailableError:  # The next reads show which input has failed.
                for upload in plan.inputs:
                    self._failure_times_s.setdefault(upload.upload_id, time.monotonic())
                raise
        source_version = 0 if source.is_expired else source.version
        return CopiedModel(
            client.index,
            plan.expected_version,
            ModelOrigin(kind, source.client.index, source_version, plan.is_exact) if kind else None,
            digest,
            [
                (each.upload_id, index, _clamp_sequence(each))
                for each, index in zip(plan.inputs, indexes, strict=True)
            ],
            plan.weights,
            pack_upload(own_upload, federation.federation_id, client.index) if own_upload else b"",
            profile,
        )

    def _record_failure(self, upload_id: int, error: FedkinError) -> None:
        failed_at = self._failure_times_s.setdefault(upload_id, time.monotonic())
        self._read_errors[upload_id] = error
        if isinstance(error, UploadLostError):
            self.overdue_ids.discard(upload_id)
        elif time.monotonic() > failed_at + UNREADABLE_TIMEOUT_S:
            self.overdue_ids.add(upload_id)

    def _inspect_payloads(self, payloads: dict[Upload, Bytes]) -> dict[int, InspectedUpload]:
        shapes = self._runtime.shapes
        sketchers = [shapes.get_sketcher(shapes.get_upload_index(upload.attempt_id)) for upload in payloads]
        sketches, traits = inspect_payloads(sketchers, list(payloads.values()))
        inspected = {}
        for upload, sketch, upload_traits in zip(payloads, sketches, traits, strict=True):
            assert isinstance(sketch, np.ndarray), "a committed upload is finite"
            inspected[upload.upload_id] = InspectedUpload.from_sketch(sketch, upload_traits)
        return inspected
