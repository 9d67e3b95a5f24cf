"""Views of a federation's clients, from this node's replica. They need no quorum and may lag behind.

Work on the event loop is cut into steps of about a millisecond, and the layout runs in a thread.
"""

import asyncio
import math
import time
import typing
from typing import Literal

import msgspec
import numpy as np
from msgspec import Struct

from fedkin.attention.signals import compute_effective_count
from fedkin.ledger.state import Client
from fedkin.server.context import NodeContext
from fedkin.server.dashboard.cache import AdaptiveCache
from fedkin.server.dashboard.layout import compute_layout

ONLINE_AGE_S = 3600.0
MAX_LISTED_CLIENTS = 16_000
STEP_CLIENT_COUNT = 128
STEP_PAUSE_S = 0.001

ClientState = Literal["online", "stale", "never_uploaded", "revoked"]
Position = tuple[float, float]


class FleetClient(Struct, frozen=True, gc=False):
    """A client is online for an hour after an upload. `position` is in the unit square of the map."""

    client_id: str
    state: ClientState
    upload_age_s: int | None
    version: int
    self_weight: float | None
    effective_neighbor_count: float | None
    position: Position | None


class Fleet(Struct, frozen=True):
    """`counts` covers all clients. Above 16,000 clients, `clients` is an evenly spaced sample."""

    counts: dict[ClientState, int]
    clients: list[FleetClient]


class FleetView:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._positions = AdaptiveCache(self._compute_positions)
        self._fleets = AdaptiveCache(self._encode_fleet)

    async def get_fleet_json(self, federation: str) -> bytes:
        return await self._fleets.get_value(federation)

    async def _encode_fleet(self, federation: str) -> bytes:
        positions = await self._positions.get_value(federation)
        clients = self._context.registry.get_active_runtime(federation).federation.clients_by_index.copy()
        stride = _get_stride(len(clients))
        counts = dict.fromkeys(typing.get_args(ClientState), 0)
        encoded_groups = []
        for start in range(0, len(clients), STEP_CLIENT_COUNT * stride):
            group = clients[start : start + STEP_CLIENT_COUNT * stride]
            for client in group:
                counts[_classify_client(client)] += 1
            rows = [describe_client(client, positions.get(client.index)) for client in group[::stride]]
            encoded_groups.append(msgspec.json.encode(rows)[1:-1])
            await asyncio.sleep(STEP_PAUSE_S)
        return msgspec.json.encode(
            {"counts": counts, "clients": msgspec.Raw(b"[%b]" % b",".join(encoded_groups))}
        )

    async def _compute_positions(self, federation: str) -> dict[int, Position]:
        runtime = self._context.registry.get_active_runtime(federation)
        clients = runtime.federation.clients_by_index
        clients = clients[:: _get_stride(len(clients))]
        indexes: list[int] = []
        sketches = []
        for start in range(0, len(clients), STEP_CLIENT_COUNT):
            group = clients[start : start + STEP_CLIENT_COUNT]
            if group_indexes := [client.index for client in group if client.upload and client.token_hash]:
                indexes += group_indexes
                sketches.append(runtime.attention.get_sketches(group_indexes))
            await asyncio.sleep(STEP_PAUSE_S)
        if not indexes:
            return {}
        layout = await asyncio.to_thread(lambda: compute_layout(np.concatenate(sketches)))
        x_values, y_values = layout.astype(np.float64).round(4).T.tolist()
        return dict(zip(indexes, zip(x_values, y_values, strict=True), strict=True))


def describe_client(client: Client, position: Position | None = None) -> FleetClient:
    weights = client.model.get_weights() if client.model else None
    return FleetClient(
        client.client_id,
        _classify_client(client),
        get_age_s(client.upload.received_at_s) if client.upload else None,
        client.version,
        round(weights[0], 4) if weights else None,
        round(compute_effective_count(weights[1:]), 1) if weights else None,
        position,
    )


def get_age_s(time_s: float) -> int:
    return max(0, round(time.time() - time_s))


def _classify_client(client: Client) -> ClientState:
    if client.token_hash is None:
        return "revoked"
    if client.upload is None:
        return "never_uploaded"
    return "online" if time.time() - client.upload.received_at_s <= ONLINE_AGE_S else "stale"


def _get_stride(client_count: int) -> int:
    return max(1, math.ceil(client_count / MAX_LISTED_CLIENTS))
