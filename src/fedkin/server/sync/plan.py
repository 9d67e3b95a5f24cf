"""The inputs and weights of a model."""

from array import array
from collections.abc import Sequence
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from fedkin.attention import Selection
from fedkin.ledger.records import Blend, BlendBasis
from fedkin.ledger.state import Federation, Upload
from fedkin.server.holder.frames import UPLOAD_DTYPE, BlendRows
from fedkin.storage.key_table import KEY_DTYPE

_get_attempt_id = attrgetter("attempt_id")
_get_sequence = attrgetter("sequence")
_get_upload_id = attrgetter("upload_id")


class BlendPlan(NamedTuple):
    own_input: tuple[bytes, int, int]
    """A row of `UPLOAD_DTYPE`."""
    neighbors: list[Upload]
    neighbor_indexes: list[int]
    weights: list[float]
    """The self weight, then one weight for each neighbor."""

    def create_basis(self, settings_generation: int) -> BlendBasis:
        return BlendBasis(
            settings_generation, self.neighbor_indexes, list(map(_get_sequence, self.neighbors))
        )

    def create_blend(self, digest: str) -> Blend:
        upload_ids = array("q", map(_get_upload_id, self.neighbors))
        return Blend(digest, upload_ids.tobytes(), array("d", self.weights).tobytes())

    def has_same_result(self, other: "BlendPlan") -> bool:
        keys = [self.own_input[0], *map(_get_attempt_id, self.neighbors)]
        other_keys = [other.own_input[0], *map(_get_attempt_id, other.neighbors)]
        return keys == other_keys and self.weights == other.weights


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
    clients, neighbors = federation.clients_by_index, selection.neighbor_uploads
    for index, upload in zip(selection.neighbors, neighbors, strict=True):
        if not clients[index].upload or upload.sequence <= clients[index].erased_sequence:
            return None
    return BlendPlan(own_input, neighbors, selection.neighbors, selection.weights)


def plan_repeat(federation: Federation, inputs: list[Upload], weights: list[float]) -> BlendPlan:
    """Return the plan of a committed model."""
    own_index, *indexes = (federation.clients[upload.client_id].index for upload in inputs)
    return BlendPlan((inputs[0].attempt_id, inputs[0].upload_id, own_index), inputs[1:], indexes, weights)


def create_rows(plans: Sequence[BlendPlan]) -> BlendRows:
    keys, upload_ids, indexes, weights = [], array("q"), array("q"), array("d")
    for (key, upload_id, index), neighbors, neighbor_indexes, plan_weights in plans:
        keys += [key, *map(_get_attempt_id, neighbors)]
        upload_ids.fromlist([upload_id, *map(_get_upload_id, neighbors)])
        indexes.fromlist([index, *neighbor_indexes])
        weights.fromlist(plan_weights)
    inputs = np.empty(len(keys), UPLOAD_DTYPE)
    inputs["key"], inputs["upload_id"] = np.frombuffer(b"".join(keys), KEY_DTYPE), upload_ids
    inputs["client_index"] = indexes
    return BlendRows(np.array([len(plan.weights) for plan in plans]), inputs, np.frombuffer(weights))
