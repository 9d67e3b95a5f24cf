"""The inputs and weights of a model."""

from array import array
from collections.abc import Sequence
from operator import attrgetter
from typing import NamedTuple

import msgspec

from fedkin.attention import Selection
from fedkin.ledger.records import Blend
from fedkin.ledger.state import Federation, Upload
from fedkin.server.slices.messages import BlendInputs

_get_attempt_id = attrgetter("attempt_id")
_get_upload_id = attrgetter("upload_id")


class BlendPlan(NamedTuple):
    own_attempt_id: bytes
    own_upload_id: int
    neighbors: list[Upload]
    weights: list[float]
    """The self weight, then one weight for each neighbor."""

    def create_blend(self, digest: str, node_index: int) -> Blend:
        upload_ids = array("q", map(_get_upload_id, self.neighbors))
        return Blend(digest, upload_ids.tobytes(), array("d", self.weights).tobytes(), node_index=node_index)


def plan_blend(
    federation: Federation, own_attempt_id: bytes, own_upload_id: int, selection: Selection
) -> BlendPlan:
    """Resolve neighbors to their latest uploads. Call this before the ledger can advance."""
    clients = federation.clients_by_index
    neighbors = [upload for index in selection.neighbors if (upload := clients[index].upload)]
    return BlendPlan(own_attempt_id, own_upload_id, neighbors, selection.weights)


def encode_inputs(plans: Sequence[BlendPlan], position: int) -> msgspec.Raw:
    attempt_ids, upload_ids, weights = [], array("q"), array("d")
    for plan in plans:
        attempt_ids += [plan.own_attempt_id, *map(_get_attempt_id, plan.neighbors)]
        upload_ids.fromlist([plan.own_upload_id, *map(_get_upload_id, plan.neighbors)])
        weights.fromlist(plan.weights)
    counts = [len(plan.weights) for plan in plans]
    inputs = BlendInputs(counts, attempt_ids, upload_ids.tobytes(), weights.tobytes(), position)
    return msgspec.Raw(msgspec.msgpack.encode(inputs))
