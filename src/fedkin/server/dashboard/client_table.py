"""A snapshot of all clients of a federation in columns, and filtered, ordered pages of it.

The snapshot is read from this node's replica in steps of about a millisecond. Queries run in a thread, in
NumPy functions that release the GIL.
"""

import asyncio
import math
import time
import typing
from collections.abc import Sequence
from typing import Any, Literal, NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fedkin.ledger import lookups
from fedkin.ledger.replica import Replica
from fedkin.ledger.state import Client

ONLINE_AGE_S = 3600.0
ISOLATED_SELF_WEIGHT = 0.95
STEP_CLIENT_COUNT = 256
STEP_PAUSE_S = 0.001

ClientState = Literal["online", "stale", "never_uploaded", "revoked"]
ClientFilter = Literal["all", "active", "isolated", "online", "stale", "never_uploaded", "revoked"]
ClientOrder = Literal["client_id", "upload_age_s", "self_weight", "effective_neighbor_count"]
Position = tuple[float, float]

_STATES: tuple[ClientState, ...] = typing.get_args(ClientState)


class FleetClient(Struct, frozen=True, gc=False):
    """A client is online for an hour after an upload. `position` is in the unit square of the map.

    An outlier's parameters are far from those of all other clients. Only the map sets these two fields.
    """

    client_id: str
    state: ClientState
    upload_age_s: int | None
    version: int
    self_weight: float | None
    effective_neighbor_count: float | None
    is_erased: bool = False
    position: Position | None = None
    is_outlier: bool = False


class ClientQuery(Struct, frozen=True):
    filter: ClientFilter = "active"
    search: str = ""
    order: ClientOrder = "client_id"
    direction: Literal["ascending", "descending"] = "ascending"


class ClientPage(Struct, frozen=True):
    """`counts` has the size of each filter, and `match_counts` the same among the matches of `search`.

    `active` clients are those that are not revoked. The `isolated` among them have a self weight of at least
    0.95. `age_s` is the age of the snapshot.
    """

    counts: dict[ClientFilter, int]
    match_counts: dict[ClientFilter, int]
    age_s: int
    clients: list[FleetClient]


class _Columns(NamedTuple):
    """A missing number is NaN."""

    client_ids: NDArray[np.bytes_]
    lowercase_ids: NDArray[np.bytes_]
    state_indexes: NDArray[np.int8]
    upload_times_s: NDArray[np.float64]
    versions: NDArray[np.int64]
    self_weights: NDArray[np.float64]
    effective_neighbor_counts: NDArray[np.float64]
    erasures: NDArray[np.bool_]


class ClientTable:
    def __init__(self, groups: Sequence[_Columns]) -> None:
        self._created_at_s = time.time()
        self._columns = columns = _Columns(*map(np.concatenate, zip(*groups, strict=True)))
        is_active = columns.state_indexes != _STATES.index("revoked")
        self._masks: dict[ClientFilter, NDArray[np.bool_]] = {
            "all": np.ones_like(is_active),
            "active": is_active,
            "isolated": is_active & (columns.self_weights >= ISOLATED_SELF_WEIGHT),
            **{state: columns.state_indexes == index for index, state in enumerate(_STATES)},
        }
        self._orders: dict[tuple[str, str], NDArray[np.intp]] = {}

    def count_states(self) -> dict[ClientState, int]:
        return {state: int(np.count_nonzero(self._masks[state])) for state in _STATES}

    def select_sample(self, count: int, isolated_count: int) -> list[int]:
        """Return the indexes of up to `count` evenly spaced clients, and of the first isolated others."""
        is_selected = np.zeros_like(self._masks["all"])
        is_selected[:: max(1, math.ceil(len(is_selected) / count))] = True
        is_selected[np.flatnonzero(self._masks["isolated"] & ~is_selected)[:isolated_count]] = True
        indexes: list[int] = np.flatnonzero(is_selected).tolist()
        return indexes

    def select_page(self, query: ClientQuery, offset: int, limit: int) -> ClientPage:
        """`search` matches any part of an id in any case. An id that equals it comes first."""
        ids, text = self._columns.lowercase_ids, query.search.strip().lower().encode()
        is_match = np.char.find(ids, text) >= 0 if text else self._masks["all"]
        indexes = self._get_order(query)
        indexes = indexes[(is_match & self._masks[query.filter])[indexes]]
        if text:
            indexes = indexes[np.argsort(ids[indexes] != text, kind="stable")]
        return ClientPage(
            {name: int(np.count_nonzero(mask)) for name, mask in self._masks.items()},
            {name: int(np.count_nonzero(mask & is_match)) for name, mask in self._masks.items()},
            get_age_s(self._created_at_s),
            self.describe_clients(indexes[offset : offset + limit].tolist()),
        )

    def describe_clients(self, indexes: Sequence[int]) -> list[FleetClient]:
        rows = zip(*(column[np.asarray(indexes, np.intp)].tolist() for column in self._columns), strict=True)
        return [
            FleetClient(
                client_id.decode(),
                _STATES[state_index],
                None if math.isnan(upload_time_s) else get_age_s(upload_time_s),
                version,
                None if math.isnan(self_weight) else round(self_weight, 4),
                None if math.isnan(count) else round(count, 1),
                is_erased,
            )
            for client_id, _, state_index, upload_time_s, version, self_weight, count, is_erased in rows
        ]

    def _get_order(self, query: ClientQuery) -> NDArray[np.intp]:
        """Missing values come last in both directions. Ties are in the order of enrollment."""
        key = query.order, query.direction
        if key not in self._orders:
            columns, sign = self._columns, 1 if query.direction == "ascending" else -1
            values: dict[str, NDArray[Any]] = {
                "upload_age_s": -columns.upload_times_s,
                "self_weight": columns.self_weights,
                "effective_neighbor_count": columns.effective_neighbor_counts,
            }
            if query.order == "client_id":
                self._orders[key] = np.argsort(columns.lowercase_ids, kind="stable")[::sign]
            else:
                self._orders[key] = np.argsort(sign * values[query.order], kind="stable")
        return self._orders[key]


async def read_client_table(replica: Replica, clients: Sequence[Client], client_count: int) -> ClientTable:
    """Read the first `client_count` of `clients`, a list that may grow meanwhile."""
    groups = [await _read_columns(replica, [])]
    for start in range(0, client_count, STEP_CLIENT_COUNT):
        group = clients[start : min(start + STEP_CLIENT_COUNT, client_count)]
        groups.append(await _read_columns(replica, group))
        await asyncio.sleep(STEP_PAUSE_S)
    return await asyncio.to_thread(ClientTable, groups)


async def describe_client(replica: Replica, client: Client) -> FleetClient:
    return ClientTable([await _read_columns(replica, [client])]).describe_clients([0])[0]


def get_age_s(time_s: float) -> int:
    return max(0, round(time.time() - time_s))


async def _read_columns(replica: Replica, clients: Sequence[Client]) -> _Columns:
    uploads = await lookups.find_last_uploads(replica, clients)
    client_ids = [client.client_id for client in clients]
    times_s = np.array([upload.received_at_s if upload else np.nan for upload in uploads])
    is_ever_erased = np.array([bool(each.erased_time_ms or each.erased_sequence) for each in clients], bool)
    conditions = {
        "revoked": np.array([client.token_hash is None for client in clients], bool),
        "online": times_s >= time.time() - ONLINE_AGE_S,
        "stale": ~np.isnan(times_s),
    }
    state_indexes = np.select(
        list(conditions.values()), list(map(_STATES.index, conditions)), _STATES.index("never_uploaded")
    )
    return _Columns(
        np.array(client_ids, np.bytes_),
        np.array(list(map(str.lower, client_ids)), np.bytes_),
        state_indexes.astype(np.int8),
        times_s,
        np.array([client.version for client in clients], np.int64),
        *_summarize_weights(clients),
        conditions["revoked"] & np.isnan(times_s) & is_ever_erased,
    )


def _summarize_weights(clients: Sequence[Client]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the first two of `compute_signals` for many models. Without an upload, a model is a copy."""
    encoded_weights = [model.blend.weights if (model := client.model) else b"" for client in clients]
    weights = np.frombuffer(b"".join(encoded_weights), np.float64).copy()
    lengths = np.array(list(map(len, encoded_weights)), np.intp) // weights.itemsize
    has_model = lengths > 0
    starts = (lengths.cumsum() - lengths)[has_model]
    self_weights, effective_counts = np.full((2, len(lengths)), np.nan)
    self_weights[has_model] = weights[starts] * np.array([bool(each.upload) for each in clients])[has_model]
    weights[starts] -= self_weights[has_model]
    squared_sums = np.maximum(np.add.reduceat(weights**2, starts), np.finfo(np.float64).tiny)
    effective_counts[has_model] = np.add.reduceat(weights, starts) ** 2 / squared_sums
    return self_weights, effective_counts
