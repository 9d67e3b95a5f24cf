"""What the evaluation needs to know about a learning problem and about the fleet that solves it."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Literal, Protocol, TypeAlias, runtime_checkable

import numpy as np
from numpy.typing import NDArray

from fedkin.client.validation.dataset import Dataset
from fedkin.protocol.schema import Parameters

Indexes: TypeAlias = NDArray[np.int64]
Matrix: TypeAlias = NDArray[np.float32]
Fault: TypeAlias = Literal["noise", "huge", "copy", "sign_flip", "absent"]

ONLINE_PROBABILITY = 0.7
DEFAULT_ROUND_COUNT = 57
"""40 syncs per client at `ONLINE_PROBABILITY`."""


class Task(Protocol):
    """Local training and testing. In *stacked* parameters, each tensor has one row per client."""

    @property
    def client_count(self) -> int: ...

    @property
    def initial_parameters(self) -> Parameters:
        """The float32 tensors of one model, not stacked."""

    def train(self, client_indexes: Indexes, stacked: Parameters, round_index: int) -> Parameters:
        """Run one pass of local training for each listed client. Must be a pure function."""

    def compute_errors(self, stacked: Parameters) -> NDArray[np.floating]:
        """Return each client's held-out error, given one model for every client."""


@runtime_checkable
class ForecastTask(Task, Protocol):
    def compute_scores(self, stacked: Parameters) -> Sequence[tuple[float, float, float]]:
        """Return each client's error, the error of its totals, and its bias."""


@runtime_checkable
class PrivateTask(Task, Protocol):
    def create_local_task(self) -> Task:
        """Return the task without the noise that protects uploads."""


@runtime_checkable
class DatasetTask(Task, Protocol):
    def get_dataset(self, client: int, round_index: int, previous_round_index: int) -> Dataset:
        """Return what a client passes to `fit`, if its previous call was in `previous_round_index`."""


@dataclass(frozen=True)
class Fleet:
    """A task with the behavior of its clients. Only `task` is required."""

    task: Task
    seed: int = 0
    round_count: int = DEFAULT_ROUND_COUNT
    subgroups: dict[str, Indexes] = field(default_factory=dict)
    """Clients whose error is also reported separately."""
    offline_rounds: dict[int, range] = field(default_factory=dict)
    """Rounds in which a client is offline for certain."""
    faults: dict[int, Fault] = field(default_factory=dict)
    """Faulty clients. Their own error is not counted."""
    event_rounds: dict[int, int] = field(default_factory=dict)
    """The round in which a client joins a trained fleet or changes its type."""
    get_true_positions: Callable[[int], Matrix] | None = None
    """Maps a round to one row per client; the oracle weighs clients by the distances between rows."""
    online_probability: float = ONLINE_PROBABILITY

    @property
    def honest_clients(self) -> Indexes:
        return np.setdiff1d(np.arange(self.task.client_count), list(self.faults)).astype(np.int64)

    def draw_sync_order(self, round_index: int) -> Indexes:
        """Return the clients that are online in a round, in the order in which they sync."""
        generator = np.random.default_rng([self.seed, round_index])
        is_online = generator.random(self.task.client_count) < self.online_probability
        is_online[[client for client, rounds in self.offline_rounds.items() if round_index in rounds]] = False
        is_online[[client for client, fault in self.faults.items() if fault == "absent"]] = False
        order = generator.permutation(self.task.client_count)
        return order[is_online[order]]
