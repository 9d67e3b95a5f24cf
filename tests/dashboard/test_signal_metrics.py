"""The task that keeps the signals' metrics current."""

import asyncio
from unittest.mock import Mock

import pytest

from fedkin.protocol.errors import UnavailableError
from fedkin.server.dashboard import signals


async def test_node_that_does_not_serve_logs_no_error_for_the_signals(monkeypatch):
    monkeypatch.setattr(signals, "METRICS_INTERVAL_S", 0)
    monkeypatch.setattr(signals, "_MAX_POSTPONEMENT_S", 0)
    monkeypatch.setattr(signals, "_logger", logger := Mock())
    monkeypatch.setattr(signals.SignalView, "_is_node_busy", lambda view: False)
    context = Mock(check_serving=Mock(side_effect=[UnavailableError("joining"), asyncio.CancelledError]))
    context.state.cluster.deleted_federations, context.registry.runtimes = [], {"f": None}
    with pytest.raises(asyncio.CancelledError):
        await signals.SignalView(context).run()
    logger.exception.assert_not_called()
