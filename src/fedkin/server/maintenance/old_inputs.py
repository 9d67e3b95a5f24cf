"""Frees a full cluster, or a federation at its `max_storage_bytes`, from old inputs of current models.

Only a newer version releases those inputs, and no sync that would build one is accepted meanwhile.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

import numpy as np
import structlog

from fedkin.ledger.history.rows import are_members
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.ledger.rules.lifecycle import accepts_changes
from fedkin.ledger.state import Client
from fedkin.protocol.errors import FedkinError
from fedkin.server.runtime.jobs import Job, JobKey
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.state.storage_usage import StorageUsage

_KIND = "old_inputs"
_CHECK_INTERVAL_S = 1.0
_FULL_DURATION_S = 12.0
"""A federation must stay full for longer than a collection of garbage takes to begin."""
_CLIENTS_PER_STEP = 1024

Rebuild = Callable[[FederationRuntime, Client], Awaitable[None]]

_logger = structlog.get_logger()


async def release_old_inputs(context: NodeContext, storage: StorageUsage, rebuild_model: Rebuild) -> None:
    """Rebuild each model that has a superseded input older than `upload_retention_s`."""

    def list_keys() -> list[JobKey]:
        """Return those of the federations whose uploads a lack of space refuses."""
        statuses = context.peers.get_serving_nodes()
        free_count = sum(not status.is_short_of_space for status in statuses.values())
        is_cluster_full = free_count < get_quorum_size(context.peers.node_count) <= len(statuses)
        return [
            JobKey(_KIND, name, id(runtime))
            for name, runtime in context.registry.runtimes.items()
            if is_cluster_full or storage.is_at_storage_limit(runtime)
        ]

    def create_job(key: JobKey) -> Job:
        return _ReleaseJob(context, context.registry.runtimes[key.federation], rebuild_model)

    await context.jobs.run_jobs(_KIND, list_keys, create_job, _CHECK_INTERVAL_S)


class _ReleaseJob(Job):
    progress_timeout_s = 2 * _FULL_DURATION_S

    def __init__(self, context: NodeContext, runtime: FederationRuntime, rebuild_model: Rebuild) -> None:
        self._context, self._runtime, self._rebuild_model = context, runtime, rebuild_model
        self.due_time = time.monotonic() + _FULL_DURATION_S

    def get_progress(self) -> int:
        return self._runtime.federation.table.change_sum

    async def run_step(self) -> float:
        context, runtime, name = self._context, self._runtime, self._runtime.federation.name
        if clients := await _list_clients_with_old_inputs(runtime):
            _logger.warning("old_inputs_releasing", federation=name, model_count=len(clients))
        # An input is free only after all of its models are rebuilt, so new space does not end the pass.
        for client, version in clients:
            if context.registry.runtimes.get(name) is not runtime or not context.has_peer_quorum:
                break
            if client.version == version and accepts_changes(runtime.federation):
                with suppress(FedkinError):
                    await self._rebuild_model(runtime, client)
        return _FULL_DURATION_S


async def _list_clients_with_old_inputs(runtime: FederationRuntime) -> list[tuple[Client, int]]:
    """Return each with its version."""
    federation = runtime.federation
    table, horizon, found = federation.table, federation.retention.upload_horizon, []
    latest_ids = await asyncio.to_thread(lambda: np.sort(table.columns["upload"]["upload_id"]))
    for start in range(0, table.client_count, _CLIENTS_PER_STEP):
        await asyncio.sleep(0)
        input_ids, indexes = table.list_neighbor_ids(start, start + _CLIENTS_PER_STEP)
        rows = table.columns[start : start + _CLIENTS_PER_STEP]
        # A copied model keeps its first input, as a client does its latest upload.
        models, has_upload = rows["model"], rows["upload"]["federation_id"] != 0
        (offsets,) = ((models["federation_id"] != 0) & has_upload).nonzero()
        input_ids, indexes = (
            np.append(input_ids, models["own_upload_id"][offsets]),
            np.append(indexes, start + offsets),
        )
        is_old = (input_ids <= horizon) & ~are_members(input_ids, latest_ids)
        clients = [federation.clients_by_index[index] for index in np.unique(indexes[is_old])]
        found += [(client, client.version) for client in clients]
    return found
