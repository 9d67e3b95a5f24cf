"""The inputs and weights of a model that is being built."""

from array import array
from collections.abc import Collection
from dataclasses import dataclass
from typing import Self

import msgspec

from fedkin.attention import Selection
from fedkin.ledger.records import Blend
from fedkin.ledger.state import Federation, Upload
from fedkin.server.slices.messages import BlendInputs


@dataclass(frozen=True)
class BlendPlan:
    neighbors: list[Upload]
    weights: list[float]
    """The self weight, then one weight for each neighbor."""
    omitted_weight: float = 0.0

    @classmethod
    def from_selection(cls, federation: Federation, selection: Selection) -> Self:
        """Resolve neighbors to their latest uploads. Call this before the ledger can advance."""
        clients = federation.clients_by_index
        neighbors = [upload for index in selection.neighbors if (upload := clients[index].upload)]
        return cls(neighbors, selection.weights)

    def omit_inputs(self, input_indexes: Collection[int]) -> "BlendPlan":
        """Leave out neighbors, given as indexes of `weights`, and normalize the remaining weights."""
        kept = [index for index in range(1, len(self.weights)) if index not in input_indexes]
        kept_weight = sum(self.weights[index] for index in kept)
        total_weight = self.weights[0] + kept_weight
        return BlendPlan(
            [self.neighbors[index - 1] for index in kept],
            [self.weights[index] / total_weight for index in (0, *kept)],
            1 - (1 - self.omitted_weight) * kept_weight / sum(self.weights[1:]),
        )

    def encode_inputs(self, own_upload_id: int, position: int) -> bytes:
        inputs = BlendInputs(
            [upload.attempt_id for upload in self.neighbors],
            [own_upload_id, *(upload.upload_id for upload in self.neighbors)],
            self.weights,
            position,
        )
        return msgspec.msgpack.encode(inputs)

    def create_blend(self, digest: str) -> Blend:
        upload_ids = array("q", [upload.upload_id for upload in self.neighbors])
        return Blend(digest, upload_ids.tobytes(), array("d", self.weights).tobytes(), self.omitted_weight)
