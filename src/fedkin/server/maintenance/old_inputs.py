"""Frees a full cluster, or a federation at its `max_storage_bytes`, from old inputs of current models.

Only a newer version releases those inputs, and no sync that would build one is accepted meanwhile.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

import numpy as np
import structlog

from fedkin.ledger.history.rows import are_members
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.ledger.rules.lifecycle import accepts_changes
from fedkin.ledger.state import Client
from fedkin.protocol.errors import FedkinError
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.state.storage_usage import StorageUsage

_CHECK_INTERVAL_S = 1.0
_FULL_CHECK_COUNT = 12
"""A federation must stay full for longer than a collection of garbage takes to begin."""
_CLIENTS_PER_STEP = 1024

_logger = structlog.get_logger()


async def release_old_inputs(
    context: NodeContext,
    storage: StorageUsage,
    rebuild_model: Callable[[FederationRuntime, Client], Awaitable[None]],
) -> None:
    """Rebuild each model that has a superseded input older than `upload_retention_s`."""
    full_counts: dict[str, int] = {}
    while True:
        await asyncio.sleep(_CHECK_INTERVAL_S)
        runtimes = _find_full_federations(context, storage)
        full_counts = {name: (full_counts.get(name, 0) + 1) % (_FULL_CHECK_COUNT + 1) for name in runtimes}
        for name, runtime in runtimes.items():
            if full_counts[name] < _FULL_CHECK_COUNT or context.registry.runtimes.get(name) is not runtime:
                continue
            if clients := await _list_clients_with_old_inputs(runtime):
                _logger.warning("old_inputs_releasing", federation=name, model_count=len(clients))
            # An input is free only after all of its models are rebuilt, so new space does not end the pass.
            for client, version in clients:
                if context.registry.runtimes.get(name) is not runtime or not context.has_peer_quorum:
                    break
                if client.version == version and client.upload and accepts_changes(runtime.federation):
                    with suppress(FedkinError):
                        await rebuild_model(runtime, client)


def _find_full_federations(context: NodeContext, storage: StorageUsage) -> dict[str, FederationRuntime]:
    """Return those whose uploads a lack of space refuses, if this node is the first one that serves."""
    statuses = context.peers.get_serving_nodes()
    indexes = (index for index, status in statuses.items() if status.has_quorum)
    if min(indexes, default=None) != context.config.node_index:
        return {}
    free_count = sum(not status.is_short_of_space for status in statuses.values())
    is_cluster_full = free_count < get_quorum_size(context.peers.node_count) <= len(statuses)
    return {
        name: runtime
        for name, runtime in context.registry.runtimes.items()
        if is_cluster_full or storage.is_at_storage_limit(runtime)
    }


async def _list_clients_with_old_inputs(runtime: FederationRuntime) -> list[tuple[Client, int]]:
    """Return each with its version."""
    federation = runtime.federation
    table, horizon, found = federation.table, federation.retention.upload_horizon, []
    latest_ids = await asyncio.to_thread(lambda: np.sort(table.columns["upload"]["upload_id"]))
    for start in range(0, table.client_count, _CLIENTS_PER_STEP):
        await asyncio.sleep(0)
        input_ids, indexes = table.list_neighbor_ids(start, start + _CLIENTS_PER_STEP)
        models = table.columns["model"][start : start + _CLIENTS_PER_STEP]
        (offsets,) = models["federation_id"].nonzero()
        input_ids, indexes = (
            np.append(input_ids, models["own_upload_id"][offsets]),
            np.append(indexes, start + offsets),
        )
        is_old = (input_ids <= horizon) & ~are_members(input_ids, latest_ids)
        clients = [federation.clients_by_index[index] for index in np.unique(indexes[is_old])]
        found += [(client, client.version) for client in clients]
    return found
