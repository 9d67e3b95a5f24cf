"""Quantiles of the signals of the models in a fleet, for the dashboard and for Prometheus."""

import asyncio
import itertools
import random
import time
from contextlib import suppress

import msgspec
import structlog
from msgspec import Struct
from prometheus_client import Gauge

from fedkin.attention.signals import Signals, summarize_signals
from fedkin.protocol.errors import NotFoundError, UnavailableError
from fedkin.server.dashboard.cache import LIFETIME_FACTOR, MAX_LIFETIME_S, AdaptiveCache
from fedkin.server.dashboard.client_history import HistoryReader
from fedkin.server.state.context import NodeContext
from fedkin.server.timeouts import MIN_HEDGE_DELAY_S

SAMPLED_CLIENT_COUNT = 128
METRICS_INTERVAL_S = 60.0
_MAX_POSTPONEMENT_S = 300.0
"""A sample costs as much as hundreds of syncs, so it waits for the end of a burst, but no longer."""
_QUANTILES = (0.1, 0.5, 0.9)

_logger = structlog.get_logger()
_SIGNAL = Gauge(
    "fedkin_model_signal",
    "Quantile of a signal over a sample of current models.",
    ["federation", "signal", "quantile"],
)


class FleetSignals(Struct, frozen=True):
    """Quantiles over the current models of up to 128 random clients. They are null without a model."""

    sample_count: int
    p10: Signals | None = None
    p50: Signals | None = None
    p90: Signals | None = None


class SignalView:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._fleet_signals = AdaptiveCache(context, self._compute_fleet_signals)

    async def run(self) -> None:
        """Keep the metrics current. The share of time that this takes is bounded for any federation count."""
        while True:
            await asyncio.sleep(METRICS_INTERVAL_S)
            for federation in self._context.state.cluster.deleted_federations:
                _remove_metrics(federation)
            deadline = time.monotonic() + _MAX_POSTPONEMENT_S
            for federation in list(self._context.registry.runtimes):
                while self._is_node_busy() and time.monotonic() < deadline:
                    await asyncio.sleep(1)
                start_time = time.monotonic()
                try:
                    await self.get_fleet_signals(federation)
                except (UnavailableError, NotFoundError):
                    continue
                except Exception:
                    # Every node has the same models, so raising would stop all nodes over a metric.
                    _logger.exception("signals_failed", federation=federation)
                await asyncio.sleep(min(MAX_LIFETIME_S, LIFETIME_FACTOR * (time.monotonic() - start_time)))

    def _is_node_busy(self) -> bool:
        return self._context.peers.local_status.queue_delay_s > MIN_HEDGE_DELAY_S

    async def get_fleet_signals(self, federation: str) -> FleetSignals:
        return await self._fleet_signals.get_value(federation)

    async def _compute_fleet_signals(self, federation: str) -> FleetSignals:
        clients = self._context.registry.get_runtime(federation).federation.clients_by_index
        candidates = random.sample(clients, min(len(clients), 16 * SAMPLED_CLIENT_COUNT))
        eligible_clients = [client for client in candidates if client.model and client.token_hash]
        signals = []
        for client in eligible_clients[:SAMPLED_CLIENT_COUNT]:
            reader = HistoryReader(self._context.replica, federation, client)
            signals += [summary.signals for summary in (await reader.summarize_models(client.version, 2))[:1]]
        if not signals:
            return FleetSignals(0)
        summaries = [summarize_signals(signals, quantile) for quantile in _QUANTILES]
        for quantile, summary in zip(_QUANTILES, summaries, strict=True):
            for name, value in msgspec.structs.asdict(summary).items():
                _SIGNAL.labels(federation, name, quantile).set(value)
        return FleetSignals(len(signals), *summaries)


def _remove_metrics(federation: str) -> None:
    for name, quantile in itertools.product(Signals.__struct_fields__, _QUANTILES):
        with suppress(KeyError):
            _SIGNAL.remove(federation, name, quantile)
