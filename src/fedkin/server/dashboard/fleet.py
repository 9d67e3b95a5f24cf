"""A federation's client list and similarity map, from this node's replica. They need no quorum and may lag.

Work on the event loop is cut into steps of about a millisecond, and the layout runs in a thread.
"""

import asyncio
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from fedkin.server.dashboard.cache import AdaptiveCache
from fedkin.server.dashboard.client_table import (
    STEP_CLIENT_COUNT,
    STEP_PAUSE_S,
    ClientPage,
    ClientQuery,
    ClientState,
    ClientTable,
    FleetClient,
    Position,
    read_client_table,
)
from fedkin.server.dashboard.outliers import compute_map
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime

MAX_LISTED_CLIENTS = 16_000
MAX_ADDED_ISOLATED_CLIENTS = 1000


class Fleet(Struct, frozen=True):
    """`counts` covers all clients. Above 16,000 clients, `clients` is an evenly spaced sample.

    Up to 1,000 isolated clients are added to it.
    """

    counts: dict[ClientState, int]
    clients: list[FleetClient]


class FleetView:
    def __init__(self, context: NodeContext) -> None:
        self._registry, self._replica = context.registry, context.replica
        self._tables = AdaptiveCache(context, self._read_table)
        self._fleets = AdaptiveCache(context, self._encode_fleet)

    async def get_client_page(
        self, federation: str, query: ClientQuery, offset: int, limit: int
    ) -> ClientPage:
        table = await self._tables.get_value(federation)
        return await asyncio.to_thread(table.select_page, query, offset, limit)

    async def get_fleet_json(self, federation: str) -> bytes:
        return await self._fleets.get_value(federation)

    async def _read_table(self, federation: str) -> ClientTable:
        clients = self._registry.get_runtime(federation).federation.clients_by_index
        return await read_client_table(self._replica, clients, len(clients))

    async def _encode_fleet(self, federation: str) -> bytes:
        runtime = self._registry.get_runtime(federation)
        clients = runtime.federation.clients_by_index
        table = await read_client_table(self._replica, clients, len(clients))
        indexes = table.select_sample(MAX_LISTED_CLIENTS, MAX_ADDED_ISOLATED_CLIENTS)
        positions, outliers = await _compute_positions(runtime, indexes)
        encoded_groups = []
        for start in range(0, len(indexes), STEP_CLIENT_COUNT):
            group = indexes[start : start + STEP_CLIENT_COUNT]
            rows = [
                replace(row, position=positions.get(index), is_outlier=index in outliers)
                for index, row in zip(group, table.describe_clients(group), strict=True)
            ]
            encoded_groups.append(msgspec.json.encode(rows)[1:-1])
            await asyncio.sleep(STEP_PAUSE_S)
        return msgspec.json.encode(
            {"counts": table.count_states(), "clients": msgspec.Raw(b"[%b]" % b",".join(encoded_groups))}
        )


async def _compute_positions(
    runtime: FederationRuntime, indexes: Sequence[int]
) -> tuple[dict[int, Position], set[int]]:
    """Return the positions by client index, and the indexes of the outliers."""
    clients = runtime.federation.clients_by_index
    mapped_indexes: list[int] = []
    sketches = []
    for start in range(0, len(indexes), STEP_CLIENT_COUNT):
        group = indexes[start : start + STEP_CLIENT_COUNT]
        if group := [index for index in group if clients[index].upload and clients[index].token_hash]:
            mapped_indexes += group
            sketches.append(runtime.attention.get_sketches(group))
        await asyncio.sleep(STEP_PAUSE_S)
    if not mapped_indexes:
        return {}, set()
    layout, is_outlier = await asyncio.to_thread(lambda: compute_map(np.concatenate(sketches)))
    x_values, y_values = layout.astype(np.float64).round(5).T.tolist()
    positions = dict(zip(mapped_indexes, zip(x_values, y_values, strict=True), strict=True))
    return positions, {mapped_indexes[row] for row in np.flatnonzero(is_outlier)}
