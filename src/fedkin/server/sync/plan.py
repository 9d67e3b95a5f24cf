"""The inputs and weights of a model."""

import struct
from array import array
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedkin.attention import Selection
from fedkin.compiled.fields import FieldSelection
from fedkin.ledger.packing import UPLOAD_STRUCT, pack_upload, unpack_upload
from fedkin.ledger.records import Blend, BlendBasis
from fedkin.ledger.row_types import ROUND_NEIGHBOR_DTYPE, UPLOAD_ROW_DTYPE, create_struct
from fedkin.ledger.state import Client, Federation, Model, Upload
from fedkin.protocol.messages import LineageEntry, ModelInfo
from fedkin.server.holder.frames import UPLOAD_DTYPE, BlendRows

_LINEAGE_STRUCT = create_struct(UPLOAD_ROW_DTYPE, ("sequence", "round_id", "digest", "client_index"))
_KEY_STRUCT = create_struct(UPLOAD_ROW_DTYPE, ("attempt_id",))
_INPUT_STRUCT = create_struct(UPLOAD_DTYPE)
_INPUT_FIELDS = FieldSelection(UPLOAD_ROW_DTYPE, UPLOAD_DTYPE, key="attempt_id")
_RECORD_FIELDS = FieldSelection(UPLOAD_ROW_DTYPE, ROUND_NEIGHBOR_DTYPE)


class BlendPlan(NamedTuple):
    own_input: tuple[bytes, int, int]
    """A row of `UPLOAD_DTYPE`."""
    neighbor_rows: bytes
    """An array of `UPLOAD_ROW_DTYPE`."""
    clients: Sequence[Client]
    """All clients of the federation, by index."""
    weights: list[float]
    """The self weight, then one weight for each neighbor."""

    @property
    def neighbors(self) -> list[Upload]:
        """It creates an object for each, so a regular sync does not read it."""
        indexes = self._list_values("client_index")
        return [
            unpack_upload(values, self.clients[index].table.federation, self.clients[index].client_id)
            for values, index in zip(UPLOAD_STRUCT.iter_unpack(self.neighbor_rows), indexes, strict=True)
        ]

    def list_neighbor_entries(self) -> list[LineageEntry]:
        clients, rows = self.clients, _LINEAGE_STRUCT.iter_unpack(self.neighbor_rows)
        return [
            LineageEntry(clients[index].client_id, sequence, round_id, digest.hex(), weight)
            for (sequence, round_id, digest, index), weight in zip(rows, self.weights[1:], strict=True)
        ]

    def describe_model(self, upload: Upload, model: Model) -> ModelInfo:
        """`model` was committed with this plan, and `upload` is its client's own."""
        own_entry = LineageEntry(
            upload.client_id, upload.sequence, upload.round_id, upload.digest, self.weights[0]
        )
        return ModelInfo(
            model.client_id, model.version, model.blend.digest, [own_entry, *self.list_neighbor_entries()]
        )

    def create_basis(self, settings_generation: int) -> BlendBasis:
        return BlendBasis(
            settings_generation, self._list_values("client_index"), self._list_values("sequence")
        )

    def create_blend(self, digest: str) -> Blend:
        return Blend(
            digest, array("q", self._list_values("upload_id")).tobytes(), array("d", self.weights).tobytes()
        )

    def has_same_result(self, other: "BlendPlan") -> bool:
        keys = [self.own_input[0], *_KEY_STRUCT.iter_unpack(self.neighbor_rows)]
        other_keys = [other.own_input[0], *_KEY_STRUCT.iter_unpack(other.neighbor_rows)]
        return keys == other_keys and self.weights == other.weights

    def _list_values(self, field: str) -> list[int]:
        values: list[int] = np.frombuffer(self.neighbor_rows, UPLOAD_ROW_DTYPE)[field].tolist()
        return values


class ModelDraft(NamedTuple):
    """The fields of a `ModelRecord` that are fixed with the choice of the neighbors."""

    plan: BlendPlan
    profile: bytes
    settings_generation: int
    start_position: int


def plan_blend(
    federation: Federation, own_input: tuple[bytes, int, int], selection: Selection
) -> BlendPlan | None:
    """Blend the uploads that were compared, even if newer ones exist. Return None if one was erased since."""
    clients = federation.clients_by_index
    plan = BlendPlan(own_input, selection.neighbor_uploads, clients, selection.weights)
    if not federation.table.erased_indexes.isdisjoint(selection.neighbors):
        for index, upload in zip(selection.neighbors, plan.neighbors, strict=True):
            if upload.sequence <= clients[index].erased_sequence:
                return None
    return plan


def plan_repeat(federation: Federation, inputs: list[Upload], weights: list[float]) -> BlendPlan:
    """Return the plan of a committed model."""
    (own, *neighbors), clients = inputs, federation.clients
    rows = b"".join(
        [pack_upload(each, federation.federation_id, clients[each.client_id].index) for each in neighbors]
    )
    own_input = own.attempt_id, own.upload_id, clients[own.client_id].index
    return BlendPlan(own_input, rows, federation.clients_by_index, weights)


def create_rows(plans: Sequence[BlendPlan]) -> BlendRows:
    inputs = bytearray()
    for plan in plans:
        inputs += _INPUT_STRUCT.pack(*plan.own_input)
        inputs += _INPUT_FIELDS.copy_fields(plan.neighbor_rows)
    counts = np.array([len(plan.weights) for plan in plans])
    return BlendRows(counts, np.frombuffer(inputs, UPLOAD_DTYPE), np.frombuffer(_pack_weights(plans)))


def pack_plans(plans: Sequence[BlendPlan]) -> tuple[bytes, bytes]:
    """Return the columns `neighbors` and `weights` of a `RoundRecord`."""
    neighbors = _RECORD_FIELDS.copy_fields(b"".join([plan.neighbor_rows for plan in plans]))
    return bytes(neighbors), bytes(_pack_weights(plans))


def _pack_weights(plans: Sequence[BlendPlan]) -> bytearray:
    return bytearray().join([struct.pack(f"{len(plan.weights)}d", *plan.weights) for plan in plans])
