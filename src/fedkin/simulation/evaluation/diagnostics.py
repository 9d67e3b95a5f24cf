"""Signals and adaptation speed of the server's rule, from the lineages of an offline run."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fedkin.attention.signals import Signals, compute_signals, summarize_signals
from fedkin.protocol.messages import LineageEntry
from fedkin.simulation.evaluation.aggregator import SyncRecord
from fedkin.simulation.evaluation.task import Fleet

ADAPTATION_SYNC_COUNT = 5
_SAME_TYPE_DISTANCE_FRACTION = 0.2


@dataclass(frozen=True)
class Diagnostics:
    median_signals: Signals
    """Medians over the honest clients' last models. Ages are in rounds of the evaluation."""
    adaptation_shares: list[float]
    """For each new or changed client, the share of its neighbor weight that is on its true type at its
    `ADAPTATION_SYNC_COUNT`-th sync."""


def compute_diagnostics(fleet: Fleet, history: Sequence[SyncRecord]) -> Diagnostics:
    record_indexes: dict[int, list[int]] = defaultdict(list)
    for index, record in enumerate(history):
        record_indexes[int(record.inputs[0])].append(index)

    def create_lineage(index: int) -> list[LineageEntry]:
        lineage = []
        for client, weight in zip(history[index].inputs, history[index].weights, strict=True):
            sequence = int(np.searchsorted(record_indexes[client], index, "right"))
            round_index = history[record_indexes[client][sequence - 1]].round_index
            lineage.append(LineageEntry(str(client), sequence, round_index, "", float(weight)))
        return lineage

    signals = [
        compute_signals(*map(create_lineage, reversed(record_indexes[client][-2:])))
        for client in fleet.honest_clients.tolist()
        if record_indexes[client]
    ]
    shares = []
    for client, event_round in fleet.event_rounds.items():
        records = [history[i] for i in record_indexes[client] if history[i].round_index >= event_round]
        if len(records) >= ADAPTATION_SYNC_COUNT:
            shares.append(_compute_same_type_share(fleet, records[ADAPTATION_SYNC_COUNT - 1]))
    return Diagnostics(summarize_signals(signals), shares)


def _compute_same_type_share(fleet: Fleet, record: SyncRecord) -> float:
    assert fleet.get_true_positions is not None
    positions = fleet.get_true_positions(record.round_index)
    distances = np.square(positions[record.inputs[1:]] - positions[record.inputs[0]]).sum(axis=1)
    is_same_type = distances <= _SAME_TYPE_DISTANCE_FRACTION * positions.var(axis=0).sum()
    return float(record.weights[1:] @ is_same_type / max(record.weights[1:].sum(), 1e-30))
