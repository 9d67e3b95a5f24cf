"""The bland-model signals of one client's recent versions, and their quantiles over a fleet."""

import asyncio
import itertools
import random
from contextlib import suppress

import msgspec
import structlog
from msgspec import Struct
from prometheus_client import Gauge

from fedkin.attention.signals import Signals, compute_signals, summarize_signals
from fedkin.ledger.replica import HistoryIncompleteError
from fedkin.ledger.state import Client
from fedkin.protocol.errors import NotFoundError
from fedkin.protocol.messages import LineageEntry, ModelInfo
from fedkin.server.context import NodeContext
from fedkin.server.dashboard.cache import AdaptiveCache
from fedkin.server.dashboard.fleet import STEP_PAUSE_S, FleetClient, describe_client, get_age_s
from fedkin.server.models import describe_model

HISTORY_VERSION_COUNT = 48
SAMPLED_CLIENT_COUNT = 128
METRICS_INTERVAL_S = 60.0
_QUANTILES = (0.1, 0.5, 0.9)

_logger = structlog.get_logger()
_SIGNAL = Gauge(
    "fedkin_model_signal",
    "Quantile of a signal over a sample of current models.",
    ["federation", "signal", "quantile"],
)


class ModelSummary(Struct, frozen=True):
    model: ModelInfo
    signals: Signals
    upload_age_s: int


class ClientHistory(Struct, frozen=True):
    """`models` holds the latest 48 retained versions, newest first."""

    client: FleetClient
    models: list[ModelSummary]


class FleetSignals(Struct, frozen=True):
    """Quantiles over the current models of up to 128 random clients. They are null without a model."""

    sample_count: int
    p10: Signals | None = None
    p50: Signals | None = None
    p90: Signals | None = None


class SignalView:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._fleet_signals = AdaptiveCache(self._compute_fleet_signals)

    async def run(self) -> None:
        """Keep the metrics current while no dashboard is open."""
        while True:
            await asyncio.sleep(METRICS_INTERVAL_S)
            for federation in self._context.state.cluster.deleted_federations:
                _remove_metrics(federation)
            for federation in list(self._context.registry.runtimes):
                try:
                    await self.get_fleet_signals(federation)
                except (HistoryIncompleteError, NotFoundError):
                    continue
                except Exception:
                    # Every node has the same models, so raising would stop all nodes over a metric.
                    _logger.exception("signals_failed", federation=federation)

    async def get_fleet_signals(self, federation: str) -> FleetSignals:
        return await self._fleet_signals.get_value(federation)

    async def get_client_history(self, federation: str, client_id: str) -> ClientHistory:
        if not (
            client := self._context.registry.get_active_runtime(federation).federation.clients.get(client_id)
        ):
            raise NotFoundError(f"client {client_id!r} is not enrolled in federation {federation!r}")
        return ClientHistory(
            describe_client(client), await self._summarize_models(federation, client, HISTORY_VERSION_COUNT)
        )

    async def _compute_fleet_signals(self, federation: str) -> FleetSignals:
        clients = self._context.registry.get_active_runtime(federation).federation.clients_by_index
        candidates = random.sample(clients, min(len(clients), 16 * SAMPLED_CLIENT_COUNT))
        eligible_clients = [client for client in candidates if client.model and client.token_hash]
        signals = []
        for client in eligible_clients[:SAMPLED_CLIENT_COUNT]:
            signals += [summary.signals for summary in await self._summarize_models(federation, client, 1)]
        if not signals:
            return FleetSignals(0)
        summaries = [summarize_signals(signals, quantile) for quantile in _QUANTILES]
        for quantile, summary in zip(_QUANTILES, summaries, strict=True):
            for name, value in msgspec.structs.asdict(summary).items():
                _SIGNAL.labels(federation, name, quantile).set(value)
        return FleetSignals(len(signals), *summaries)

    async def _summarize_models(self, federation: str, client: Client, count: int) -> list[ModelSummary]:
        """Return up to `count` versions, newest first. Turnover needs one version more."""
        replica = self._context.replica
        summaries = []
        previous_lineage: list[LineageEntry] = []
        for model in reversed(replica.list_models(federation, client, client.version, count + 1)):
            await asyncio.sleep(STEP_PAUSE_S)
            upload_ids = model.get_upload_ids()
            inputs = replica.find_uploads(upload_ids)
            if len(inputs) < len(upload_ids):
                continue  # The version expired after it was listed.
            info = describe_model(model, inputs)
            signals = compute_signals(info.lineage, previous_lineage)
            summaries.append(ModelSummary(info, signals, get_age_s(inputs[0].received_at_s)))
            previous_lineage = info.lineage
        return summaries[::-1][:count]


def _remove_metrics(federation: str) -> None:
    for name, quantile in itertools.product(Signals.__struct_fields__, _QUANTILES):
        with suppress(KeyError):
            _SIGNAL.remove(federation, name, quantile)
