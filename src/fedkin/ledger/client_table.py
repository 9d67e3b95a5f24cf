"""The columns of one federation's clients: everything that a sync reads or writes."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.attention.table import UPLOAD_SIZE, WRITE_LOCK, ProfileTable
from fedkin.ledger.replacement_types import FENCED_VERSION
from fedkin.ledger.row_types import (
    CLIENT_DTYPE,
    GROUP_SIZE,
    MODEL_ROW_DTYPE,
    TABLE_HEADER_DTYPE,
    UPLOAD_ROW_DTYPE,
)

assert UPLOAD_ROW_DTYPE.itemsize == UPLOAD_SIZE


def get_offset(*path: str) -> int:
    """Return the offset of a possibly nested field in `CLIENT_DTYPE`."""
    dtype: Any = CLIENT_DTYPE
    total = 0
    for name in path:
        dtype, offset = dtype.fields[name]
        total += offset
    return total


ROW_BYTES = CLIENT_DTYPE.itemsize
ROW_WORDS = ROW_BYTES // 8
UPLOAD_OFFSET, MODEL_OFFSET, SELF_WEIGHT_OFFSET = map(get_offset, ("upload", "model", "self_weight"))
_NEIGHBOR_COUNT_OFFSET = get_offset("model", "neighbor_count")
_ORDINAL_WORD = get_offset("upload", "ordinal") // 8
_HAS_UPLOAD_WORD = get_offset("upload", "federation_id") // 8
_SEQUENCE_WORD = get_offset("upload", "sequence") // 8
_HAS_TOKEN_WORD = get_offset("has_token") // 8
_MIN_BASE_VERSION_WORD = get_offset("min_base_version") // 8
_GROUP_BYTES = 8 * GROUP_SIZE
_MAX_COPIED_CAPACITY = 2**14
_LARGE_CAPACITY = 2**20
"""Pages take no memory until they are written. So a large table gets its final size, and never moves."""


class NeighborGroup(NamedTuple):
    """Each array has one row of `GROUP_SIZE` elements for each client."""

    upload_ids: NDArray[np.int64]
    weights: NDArray[np.float64]


class ClientTable:
    """The state machine writes under `WRITE_LOCK`, which another thread takes to read several fields.

    Growth replaces the arrays, so a view that a thread still has is outdated but valid.
    """

    def __init__(self, federation: str, federation_id: int) -> None:
        self.federation, self.federation_id = federation, federation_id
        self.profiles = ProfileTable()
        self.erased_indexes: set[int] = set()
        """The clients with an `erased_sequence`."""
        self.partition_sequences: dict[int, int] = {}
        """By index, `ClientRow.partition_sequence` of the clients that have one."""
        self.client_count = 0
        self._header = np.zeros((), TABLE_HEADER_DTYPE)
        self._header["profile_header_address"] = self.profiles.header_address
        self.header_address = self._header.ctypes.data
        self._set_arrays(np.zeros(1, CLIENT_DTYPE), [])

    @property
    def upload_count(self) -> int:
        return int(self._header["upload_count"])

    @upload_count.setter
    def upload_count(self, count: int) -> None:
        self._header["upload_count"] = count

    @property
    def latest_count(self) -> int:
        """The number of clients that have an upload."""
        return int(self._header["latest_count"])

    @property
    def change_sum(self) -> int:
        """The sum of the column `changed_round_id`, modulo 2**63."""
        return int(self._header["change_sum"]) % 2**63

    @change_sum.setter
    def change_sum(self, total: int) -> None:
        self._header["change_sum"] = total % 2**63

    @property
    def columns(self) -> NDArray[np.void]:
        """A view with one row of `CLIENT_DTYPE` for each client."""
        return self.rows[: self.client_count]

    def add_row(self) -> int:
        """Return the index of a new client."""
        if (index := self.client_count) == len(self.rows):
            capacity = 2 * index if index < _MAX_COPIED_CAPACITY else max(2 * index, _LARGE_CAPACITY)
            groups = [
                NeighborGroup(*(_copy_array(each, capacity) for each in group)) for group in self.groups
            ]
            self._set_arrays(_copy_array(self.rows, capacity), groups)
        self.client_count = self._header["client_count"] = index + 1
        return index

    def reserve_neighbors(self, neighbor_count: int) -> None:
        while len(self.groups) * GROUP_SIZE < neighbor_count:
            shape = len(self.rows), GROUP_SIZE
            self._set_arrays(
                self.rows, [*self.groups, NeighborGroup(np.zeros(shape, np.int64), np.zeros(shape))]
            )

    def read_bytes(self, index: int, offset: int, size_bytes: int) -> bytes:
        start = index * ROW_BYTES + offset
        return bytes(self.data[start : start + size_bytes])

    def write_bytes(self, index: int, offset: int, data: bytes) -> None:
        start = index * ROW_BYTES + offset
        self.data[start : start + len(data)] = data

    def write_upload(self, index: int, data: bytes | None) -> None:
        had_upload = any(self.read_bytes(index, UPLOAD_OFFSET, UPLOAD_SIZE))
        self.write_bytes(index, UPLOAD_OFFSET, data or bytes(UPLOAD_SIZE))
        self._header["latest_count"] += bool(data) - had_upload

    def write_model(self, index: int, data: bytes | None, upload_ids: bytes, weights: bytes) -> None:
        """`weights` starts with the self weight."""
        self.write_bytes(index, MODEL_OFFSET, data or bytes(MODEL_ROW_DTYPE.itemsize))
        self.write_bytes(index, SELF_WEIGHT_OFFSET, weights[:8])
        self.write_neighbors(index, upload_ids, weights[8:])

    def read_neighbors(self, index: int) -> tuple[bytes, bytes]:
        """Return the upload ids and the weights of the neighbors in the client's model."""
        offset = index * ROW_BYTES + _NEIGHBOR_COUNT_OFFSET
        remaining_bytes = 8 * (self.data[offset] | self.data[offset + 1] << 8)
        upload_ids = weights = b""
        start = index * _GROUP_BYTES
        for id_data, weight_data in self._group_data:
            size_bytes = min(remaining_bytes, _GROUP_BYTES)
            upload_ids += id_data[start : start + size_bytes]
            weights += weight_data[start : start + size_bytes]
            remaining_bytes -= size_bytes
        return upload_ids, weights

    def write_neighbors(self, index: int, upload_ids: bytes, weights: bytes) -> None:
        self.reserve_neighbors(len(upload_ids) // 8)
        start, offsets = index * _GROUP_BYTES, range(0, len(upload_ids), _GROUP_BYTES)
        for (id_data, weight_data), offset in zip(self._group_data, offsets, strict=False):
            size_bytes = min(len(upload_ids) - offset, _GROUP_BYTES)
            id_data[start : start + size_bytes] = upload_ids[offset : offset + size_bytes]
            weight_data[start : start + size_bytes] = weights[offset : offset + size_bytes]

    def store_profile(self, index: int, profile: bytes) -> None:
        """Call it with a valid profile, after the client's upload and credential are written."""
        words, start = self.words, index * ROW_WORDS
        self.profiles.store_profile(
            index,
            profile,
            words[start + _ORDINAL_WORD],
            self.read_bytes(index, UPLOAD_OFFSET, UPLOAD_SIZE),
            self.can_be_neighbor(index),
        )

    def can_be_neighbor(self, index: int) -> bool:
        start = index * ROW_WORDS
        is_fenced = self.words[start + _MIN_BASE_VERSION_WORD] == FENCED_VERSION
        return (
            bool(self.words[start + _HAS_TOKEN_WORD] and self.words[start + _HAS_UPLOAD_WORD])
            and not is_fenced
            and self.words[start + _SEQUENCE_WORD] > self.partition_sequences.get(index, 0)
        )

    def list_neighbor_ids(self, start: int, stop: int) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Return the neighbors' upload ids in the models of a range of clients, and each one's client."""
        counts = self.columns["model"]["neighbor_count"][start:stop].astype(np.int64)
        if not self.groups:
            return counts[:0], counts[:0]
        matrix = np.hstack([group.upload_ids[start : start + len(counts)] for group in self.groups])
        is_used = np.arange(matrix.shape[1]) < counts[:, None]
        return matrix[is_used], np.repeat(np.arange(start, start + len(counts)), counts)

    def get_versions(self, start: int) -> NDArray[np.int64]:
        """Return `Client.version` of the clients from `start` on."""
        rows = self.columns[start:]
        return np.where(rows["model"]["federation_id"], rows["model"]["version"], rows["base_version"])

    def set_changed_round_ids(self, start: int, round_id: int) -> None:
        """Set it for the clients from `start` on."""
        column = self.columns["changed_round_id"][start:]
        self.change_sum += round_id * len(column) - int(column.sum())
        column[:] = round_id

    def copy_models(self, start: int) -> tuple[NDArray[np.void], NDArray[np.int64], NDArray[np.float64]]:
        """Return the fields of `ModelRows` for the current models of the clients from `start` on."""
        indexes = start + np.flatnonzero(self.columns["model"]["federation_id"][start:])
        models = self.columns["model"][indexes]
        weights = np.column_stack(
            [self.columns["self_weight"][indexes], *(group.weights[indexes] for group in self.groups)]
        )
        is_used = np.arange(weights.shape[1]) <= models["neighbor_count"][:, None]
        return models, self.list_neighbor_ids(start, self.client_count)[0], weights[is_used]

    def recount_clients(self) -> None:
        """Derive the totals from rows that were written as bytes."""
        columns = self.columns
        self._header["latest_count"] = np.count_nonzero(columns["upload"]["federation_id"])
        self.change_sum = int(columns["changed_round_id"].sum())
        self.erased_indexes = set(np.flatnonzero(columns["erased_sequence"]).tolist())

    def _set_arrays(self, rows: NDArray[np.void], groups: list[NeighborGroup]) -> None:
        with WRITE_LOCK:
            self.rows, self.groups = rows, groups
            self.data: memoryview = rows.view(np.uint8).data
            self.words = self.data.cast("q")
            self._group_data = [[each.reshape(-1).view(np.uint8).data for each in group] for group in groups]
            self._header["clients_address"], self._header["group_count"] = rows.ctypes.data, len(groups)
            self._header["id_addresses"][: len(groups)] = [each.upload_ids.ctypes.data for each in groups]
            self._header["weight_addresses"][: len(groups)] = [each.weights.ctypes.data for each in groups]


def _copy_array(array: NDArray[Any], capacity: int) -> NDArray[Any]:
    copy = np.zeros((capacity, *array.shape[1:]), array.dtype)
    copy[: len(array)].view(np.uint8)[:] = array.view(np.uint8)
    return copy
