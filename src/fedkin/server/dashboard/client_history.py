"""One client's retained versions, by number or by time, from this node's replica.

A version has the time of its own upload, or its own if it was built later. Releases before 0.5.0 stored none
for the latter, so the newest input is a lower bound.
A restore or `resume` numbers a version anew with the Unix time in milliseconds, which then is its time.
"""

import asyncio
import collections
import time
from collections.abc import Mapping

from msgspec import Struct

from fedkin.attention.signals import Signals, compute_signals
from fedkin.ledger import lookups
from fedkin.ledger.replica import Replica
from fedkin.ledger.state import Client, Model, Upload
from fedkin.protocol.messages import LineageEntry, ModelInfo
from fedkin.server.dashboard.client_table import STEP_PAUSE_S, FleetClient, describe_client, get_age_s
from fedkin.server.operations.models import describe_model

MAX_PAGE_VERSION_COUNT = 48
MAX_SAMPLED_VERSION_COUNT = 256
MAX_LISTED_NEIGHBOR_COUNT = 100
_STEP_VERSION_COUNT = 32


class VersionShapes(Struct, frozen=True):
    shape_index: int
    converted_count: int
    """The inputs that have another shape."""


class ModelSummary(Struct, frozen=True):
    model: ModelInfo
    signals: Signals
    upload_age_s: int
    uploaded_at_s: float
    has_predecessor: bool
    """False for the oldest retained version, whose turnover is unknown."""
    shapes: VersionShapes | None = None
    """None unless the federation was extended, and the version's inputs are retained."""


class ClientHistory(Struct, frozen=True):
    """`models` holds up to 48 retained versions, newest first."""

    client: FleetClient
    models: list[ModelSummary]
    has_older_models: bool


class NeighborShare(Struct, frozen=True):
    """`version_fraction` is the fraction of the versions that have an upload of the client as an input."""

    client_id: str
    mean_weight: float
    version_fraction: float


class NeighborSummary(Struct, frozen=True):
    """The means are over `sample_count` evenly spaced ones of the period's `version_count` versions.

    `inputs` has the client itself if it is an input, and the 100 heaviest of its `neighbor_count` neighbors.
    Erased uploads count only in `erased_weight`.
    """

    version_count: int
    sample_count: int
    neighbor_count: int
    inputs: list[NeighborShare]
    erased_weight: float


class HistoryReader:
    """Each method yields to the event loop between its lookups, and raises `HistoryIncompleteError`."""

    def __init__(self, replica: Replica, federation: str, client: Client, round_offset: int = 0) -> None:
        self._replica = replica
        self._federation = federation
        self._client = client
        self._round_offset = round_offset

    async def read_page(self, max_version: int, limit: int) -> ClientHistory:
        summaries = await self.summarize_models(max_version, limit + 1)
        client = await describe_client(self._replica, self._client)
        return ClientHistory(client, summaries[:limit], len(summaries) > limit)

    async def summarize_models(self, max_version: int, limit: int) -> list[ModelSummary]:
        """Return the newest versions first. The last one has a turnover of 0, for lack of a predecessor."""
        summaries = []
        previous_lineage: list[LineageEntry] = []
        for model in reversed(await self._list_models(max_version, limit)):
            if description := await self._describe_model(model):
                info, time_s, shapes = description
                signals = compute_signals(info.lineage, previous_lineage, client_id=info.client_id)
                summaries.append(
                    ModelSummary(info, signals, get_age_s(time_s), time_s, bool(previous_lineage), shapes)
                )
                previous_lineage = info.lineage
        return summaries[::-1]

    async def find_last_version(self, before_s: float) -> int:
        """Return the highest number such that all retained versions up to it precede Unix time `before_s`."""
        low, high = 0, self._client.version
        while low < high:
            await asyncio.sleep(STEP_PAUSE_S)
            middle = (low + high + 1) // 2
            models = await self._list_models(middle, 1)
            uploads = await lookups.find_uploads(
                self._replica, [max(model.get_upload_ids()) for model in models], self._federation
            )
            if uploads and self._get_time_s(models[0], uploads[0]) >= before_s:
                high = models[0].version - 1
            else:
                low = middle
        return low

    async def summarize_neighbors(
        self, start_s: float, end_s: float, clients: Mapping[str, Client]
    ) -> NeighborSummary:
        version_count, models = await self._sample_models(
            await self.find_last_version(start_s), await self.find_last_version(end_s)
        )
        weights: collections.defaultdict[str, list[float]] = collections.defaultdict(list)
        count, erased_weight = 0, 0.0
        for model in models:
            if description := await self._describe_model(model):
                count += 1
                for entry in description[0].lineage:
                    if (client := clients.get(entry.client_id)) and entry.sequence <= client.erased_sequence:
                        erased_weight += entry.weight
                    else:
                        weights[entry.client_id].append(entry.weight)
        own_id = self._client.client_id
        client_ids = sorted(weights, key=lambda client_id: (client_id != own_id, -sum(weights[client_id])))
        inputs = [
            NeighborShare(client_id, sum(weights[client_id]) / count, len(weights[client_id]) / count)
            for client_id in client_ids[: (own_id in weights) + MAX_LISTED_NEIGHBOR_COUNT]
        ]
        return NeighborSummary(
            version_count, count, len(weights.keys() - {own_id}), inputs, erased_weight / max(count, 1)
        )

    async def _sample_models(self, after_version: int, max_version: int) -> tuple[int, list[Model]]:
        """Return the number of versions in the range, and evenly spaced ones of them."""
        sample: list[Model] = []
        count, stride = 0, 1
        while max_version > after_version and (
            models := await self._list_models(max_version, _STEP_VERSION_COUNT)
        ):
            models_in_range = [model for model in models if model.version > after_version]
            sample += models_in_range[-count % stride :: stride]
            count += len(models_in_range)
            if len(sample) > MAX_SAMPLED_VERSION_COUNT:
                sample, stride = sample[::2], 2 * stride
            max_version = models[-1].version - 1
            await asyncio.sleep(STEP_PAUSE_S)
        return count, sample

    async def _describe_model(self, model: Model) -> tuple[ModelInfo, float, VersionShapes | None] | None:
        """Return the version, its time and its shapes, or None if it expired after it was listed."""
        await asyncio.sleep(STEP_PAUSE_S)
        upload_ids = model.get_upload_ids()
        inputs = await lookups.find_uploads(self._replica, upload_ids, self._federation)
        if len(inputs) < len(upload_ids):
            return None
        return (
            describe_model(self._client, model, inputs),
            self._get_time_s(model, inputs[upload_ids.index(max(upload_ids))]),
            self._describe_shapes(inputs),
        )

    def _describe_shapes(self, inputs: list[Upload]) -> VersionShapes | None:
        federation = self._replica.state.federations.get(self._federation)
        if not (
            federation and federation.definition.earlier_shapes and all(each.attempt_id for each in inputs)
        ):
            return None
        indexes = [federation.definition.get_shape_index(each.attempt_id) for each in inputs]
        return VersionShapes(indexes[0], len(indexes) - indexes.count(indexes[0]))

    def _get_time_s(self, model: Model, newest_input: Upload) -> float:
        """A number from a clock that was ahead must not date the versions of later uploads."""
        if model.round_id + self._round_offset == newest_input.round_id:
            return newest_input.received_at_s
        return max(newest_input.received_at_s, model.time_ms / 1000, min(model.version / 1000, time.time()))

    async def _list_models(self, max_version: int, limit: int) -> list[Model]:
        return await lookups.list_models(self._replica, self._federation, self._client, max_version, limit)
