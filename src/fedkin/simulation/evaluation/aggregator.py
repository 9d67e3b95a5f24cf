"""The server side of an evaluated method, on models flattened to rows of a matrix."""

from abc import ABC, abstractmethod
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.attention import Attention, Sketcher
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import Bytes, Parameters, Schema
from fedkin.simulation.evaluation.task import Fleet, Indexes, Matrix


class Aggregator(ABC):
    """Holds every client's cloud model. A row has the layout of a payload."""

    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.schema = Schema.from_parameters(fleet.task.initial_parameters)
        self.columns = {
            name: slice(start // 4, stop // 4) for name, (start, stop) in self.schema.offsets.items()
        }
        self.initial: Matrix = self.schema.pack(fleet.task.initial_parameters).view(np.float32)
        self.models: Matrix = np.tile(self.initial, (fleet.task.client_count, 1))

    @abstractmethod
    def aggregate(self, clients: Indexes, uploads: Matrix, round_index: int) -> None:
        """Update `models` with the uploads of one round, which are listed in sync order."""

    def run_round(self, round_index: int) -> None:
        """Train and aggregate the clients that are online, without the fleet's faults."""
        if len(clients := self.select_training_clients(self.fleet.draw_sync_order(round_index))):
            self.aggregate(clients, self.train(clients, self.models[clients], round_index), round_index)

    def select_training_clients(self, online_clients: Indexes) -> Indexes:
        return online_clients

    def get_evaluated_models(self, round_index: int) -> Matrix:
        return self.models

    def train(self, clients: Indexes, models: Matrix, round_index: int) -> Matrix:
        stacked = self.fleet.task.train(clients, self.stack(models), round_index)
        return np.hstack([np.reshape(stacked[name], (len(clients), -1)) for name in self.columns])

    def stack(self, models: Matrix) -> Parameters:
        return {
            tensor.name: models[:, self.columns[tensor.name]].reshape(len(models), *tensor.shape)
            for tensor in self.schema.tensors
        }


class SequentialAggregator(Aggregator):
    """Clients sync one at a time, each against the latest uploads of the others."""

    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet)
        self.uploads = self.models.copy()
        self.has_upload = np.zeros(len(self.models), np.bool_)

    @abstractmethod
    def build_model(self, client: int, round_index: int) -> Matrix:
        """Return the cloud model for the new `uploads[client]`; `models[client]` is the previous one."""

    def aggregate(self, clients: Indexes, uploads: Matrix, round_index: int) -> None:
        for client, upload in zip(clients.tolist(), uploads, strict=True):
            self.uploads[client] = upload
            self.has_upload[client] = True
            self.models[client] = self.build_model(client, round_index)


class SyncRecord(NamedTuple):
    round_index: int
    inputs: NDArray[np.int32]
    """The client, then its neighbors."""
    weights: NDArray[np.float64]


class ServerAggregator(SequentialAggregator):
    """The attention code that a node runs."""

    def __init__(
        self, fleet: Fleet, settings: FederationSettings | None = None, sketch_seed: str = ""
    ) -> None:
        super().__init__(fleet)
        settings = settings or FederationSettings()
        self.sketcher = Sketcher(
            self.schema, self.initial.view(np.uint8), settings.running_statistics or (), seed=sketch_seed
        )
        self.attention = Attention(settings, self.sketcher)
        self.history: list[SyncRecord] = []

    def build_model(self, client: int, round_index: int) -> Matrix:
        record = self.select_inputs(client, self.uploads[client].view(np.uint8), round_index)
        return record.weights.astype(np.float32) @ self.uploads[record.inputs]

    def select_inputs(self, client: int, payload: Bytes, round_index: int) -> SyncRecord:
        sketch = self.sketcher.compute_sketch(payload)
        selection = self.attention.select_neighbors(client, sketch, self.sketcher.measure_traits([payload]))
        self.attention.set_profile(client, selection.profile, len(self.history) + 1)
        inputs = np.array([client, *selection.neighbors], np.int32)
        weights = np.array(selection.weights)
        self.history.append(SyncRecord(round_index, inputs, weights))
        return self.history[-1]
