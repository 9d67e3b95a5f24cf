"""Rules that lost to the default."""

import numpy as np

from fedkin.attention import Attention, Sketcher
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import Schema
from fedkin.simulation.evaluation.aggregator import SequentialAggregator, ServerAggregator


class DistanceKernel(SequentialAggregator):
    """The first rule: exp(-3 * max(0, d_ij / sqrt(r_i * r_j) - 1)) over the 32 nearest, on exact parameters.

    r is the squared distance to the third nearest client.
    """

    def __init__(self, fleet):
        super().__init__(fleet)
        self._scales = np.zeros(len(self.models))

    def build_model(self, client, round_index):
        distances = np.square(self.uploads - self.uploads[client]).sum(axis=1)
        inputs = np.flatnonzero(self.has_upload)
        inputs = inputs[distances[inputs].argsort()[:33]]
        self._scales[client] = distances[inputs[min(3, len(inputs) - 1)]]
        ratios = distances[inputs] / (np.sqrt(self._scales[client] * self._scales[inputs]) + 1e-30)
        weights = np.exp(-3 * np.maximum(0, ratios - 1))
        return (weights / weights.sum()).astype(np.float32) @ self.uploads[inputs]


class FreshPool(SequentialAggregator):
    """An oracle for alike clients: all uploads, with weights that fall exponentially with their age.

    With `momentum` a client trains from beyond its blend, which no weighted sum of the uploads can give.
    """

    def __init__(self, fleet, freshness=1, momentum=0):
        super().__init__(fleet)
        self._freshness, self._momentum, self._blends = freshness, momentum, self.models.copy()
        self._ordinals, self._base_ordinals = np.zeros((2, len(self.models)))

    def build_model(self, client, round_index):
        self._base_ordinals[client], self._ordinals[client] = self._ordinals[client], self._ordinals.max() + 1
        ages = (self._base_ordinals.max() - self._base_ordinals) / self.has_upload.sum()
        weights = np.exp(-self._freshness * ages) * self.has_upload
        weights[client] = weights.max()
        blend = np.float32(weights / weights.sum()) @ self.uploads
        step, self._blends[client] = blend - self._blends[client], blend
        return blend + self._momentum * step


class GroupedAttention(SequentialAggregator):
    """The default rule, run separately for each group of tensors. By default each tensor is a group."""

    def __init__(self, fleet, get_group=str):
        super().__init__(fleet)
        self._upload_count = 0
        groups, self._attentions = {}, []
        for name, columns in self.columns.items():
            groups.setdefault(get_group(name), []).extend(range(columns.start, columns.stop))
        for columns in map(np.array, groups.values()):
            initial = self.initial[columns]
            sketcher = Sketcher(Schema.from_parameters({"group": initial}), initial.view(np.uint8))
            self._attentions.append((columns, Attention(FederationSettings(), sketcher)))

    def build_model(self, client, round_index):
        self._upload_count += 1
        model = np.empty_like(self.initial)
        for columns, attention in self._attentions:
            sketch = attention.sketcher.compute_sketch(self.uploads[client, columns].view(np.uint8))
            neighbors, weights, profile, _ = attention.select_neighbors(client, sketch)
            attention.set_profile(client, profile, self._upload_count)
            model[columns] = np.float32(weights) @ self.uploads[np.ix_([client, *neighbors], columns)]
        return model


def create_server_aggregator(fleet, settings=None, **changes):
    """The default rule, with other values for some fields of `AdaptiveConstants` and `SearchLimits`."""
    aggregator = ServerAggregator(fleet, settings)
    attention = aggregator.attention
    for name, value in changes.items():
        if name in attention.constants._fields:
            attention.constants = attention.constants._replace(**{name: float(value)})
        else:
            attention.search_limits = attention.search_limits._replace(**{name: value})
    return aggregator
