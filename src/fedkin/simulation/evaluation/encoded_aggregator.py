"""The server's rule in a federation with the encoding `int8`."""

import numpy as np

from fedkin.attention.blend import blend_parameters
from fedkin.attention.sketch import Sketcher
from fedkin.protocol.int8 import Int8Schema
from fedkin.protocol.messages import FederationSettings
from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.task import Fleet, Matrix


class EncodedAggregator(ServerAggregator):
    """Runs the client's encoder and decoder and the node's sketch and blend in every sync."""

    def __init__(
        self, fleet: Fleet, settings: FederationSettings | None = None, sketch_seed: str = ""
    ) -> None:
        super().__init__(fleet, settings)
        self._encoded_schema = Int8Schema(self.schema, self.initial.view(np.uint8))
        self.sketcher = Sketcher(
            self._encoded_schema,
            self.initial.view(np.uint8),
            self.attention.settings.running_statistics or (),
            seed=sketch_seed,
        )
        self._payloads = np.zeros((len(self.models), self._encoded_schema.size_bytes), np.uint8)
        self.client_ids = list(map(str, range(len(self.models))))
        """They seed the rounding."""
        self._sequences = [0] * len(self.models)

    def build_model(self, client: int, round_index: int) -> Matrix:
        schema = self._encoded_schema
        self._sequences[client] += 1
        parameters = self.schema.unpack(self.uploads[client].view(np.uint8))
        self._payloads[client] = schema.encode(parameters, self.client_ids[client], self._sequences[client])
        record = self.select_inputs(client, self._payloads[client], round_index)
        model = blend_parameters(schema, list(self._payloads[record.inputs]), record.weights.tolist())
        return self.schema.pack(schema.decode(model)).view(np.float32)
