"""The stored rows of the two tables, and their conversion from and to the objects of the state."""

from collections.abc import Sequence
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.ledger.records import Blend
from fedkin.ledger.rows import NO_ATTEMPT_ID, expand_ranges
from fedkin.ledger.state import Model, Upload

Integers = NDArray[np.int64]
Rows = NDArray[Any]
TableName = Literal["uploads", "models"]

MAX_KEY = 2**63 - 1
NO_INTEGERS: Integers = np.empty(0, np.int64)


class Table(NamedTuple):
    name: TableName
    dtype: np.dtype[np.void]
    key: str
    """The field by which every source sorts its rows."""
    client_key: str
    """The field that identifies a row among those of its client."""


UPLOADS = Table(
    "uploads",
    np.dtype(
        [
            ("federation_id", "<i8"),
            ("upload_id", "<i8"),
            ("client_id", "S64"),
            ("sequence", "<i8"),
            ("round_id", "<i8"),
            ("digest", "V32"),
            ("attempt_id", "V16"),
            ("data_fragment_count", "<i8"),
            ("ordinal", "<i8"),
            ("received_at_s", "<f8"),
            ("target_mask", "<i8"),
            ("parity_count", "<i8"),
            ("holder_mask", "<i8"),
            ("gap_start", "<i8"),
            # Compared with `Retention.receipt_horizon`: a position at which the upload was committed, or the
            # negated `expiry_age_s` of its import.
            ("expiry_key", "<i8"),
        ]
    ),
    "upload_id",
    "sequence",
)
MODELS = Table(
    "models",
    np.dtype(
        [
            ("federation_id", "<i8"),
            ("client_id", "S64"),
            ("version", "<i8"),
            ("round_id", "<i8"),
            ("own_upload_id", "<i8"),
            ("digest", "V32"),
            ("neighbor_count", "<i8"),
            ("omitted_weight", "<f8"),
            ("node_index", "<i8"),
            ("time_ms", "<i8"),
        ]
    ),
    "round_id",
    "version",
)
TABLES = {table.name: table for table in (UPLOADS, MODELS)}


class Batch(NamedTuple):
    """Rows of one table. For models, `neighbor_ids` and `weights` hold the values of all rows in turn."""

    rows: Rows
    neighbor_ids: Integers = NO_INTEGERS
    weights: NDArray[np.float64] = np.empty(0)

    def select_rows(self, selection: NDArray[Any]) -> "Batch":
        """`selection` is a mask, or an array of indexes."""
        if selection.dtype == bool:
            if selection.all():
                return self
            selection = np.flatnonzero(selection)
        rows = self.rows.take(selection)
        if not len(self.weights):
            return Batch(rows)
        counts = rows["neighbor_count"]
        starts = np.cumsum(self.rows["neighbor_count"])[selection] - counts
        return Batch(
            rows,
            self.neighbor_ids[expand_ranges(starts, counts)],
            self.weights[expand_ranges(starts + selection, counts + 1)],
        )

    def split_rows(self, row_count: int) -> tuple["Batch", "Batch"]:
        """Return the first `row_count` rows and the others, as views."""
        rows = self.rows[:row_count]
        end = int(rows["neighbor_count"].sum()) if len(self.weights) else 0
        return (
            Batch(rows, self.neighbor_ids[:end], self.weights[: end + len(rows)]),
            Batch(self.rows[row_count:], self.neighbor_ids[end:], self.weights[end + len(rows) :]),
        )

    def select_range(self, table: Table, after_key: int, last_key: int) -> "Batch":
        keys = self.rows[table.key]
        return self.select_rows((keys > after_key) & (keys <= last_key))

    def list_input_ids(self) -> Integers:
        return np.concatenate([self.rows["own_upload_id"], self.neighbor_ids])


def concatenate_batches(table: Table, batches: Sequence[Batch]) -> Batch:
    if len(batches) <= 1:
        return batches[0] if batches else Batch(np.empty(0, table.dtype))
    # NumPy copies a structured array field by field.
    rows = np.concatenate([each.rows.view(f"V{table.dtype.itemsize}") for each in batches]).view(table.dtype)
    neighbor_ids = np.concatenate([each.neighbor_ids for each in batches])
    return Batch(rows, neighbor_ids, np.concatenate([each.weights for each in batches]))


def sort_batch(table: Table, batch: Batch) -> Batch:
    """Sort by `table.key` and drop duplicates. Of two rows of an upload, one with an attempt id stays."""
    rows, keys = batch.rows, batch.rows[table.key]
    if (keys[1:] > keys[:-1]).all():
        return batch
    columns = (
        [keys] if table is UPLOADS else [rows["version"], rows["client_id"], rows["federation_id"], keys]
    )
    order = np.lexsort([~has_attempt_id(rows), keys] if table is UPLOADS else columns)
    is_first = np.arange(len(order)) == 0
    for column in columns:
        is_first[1:] |= column[order[1:]] != column[order[:-1]]
    return batch.select_rows(order[is_first])


def group_by_federation(batch: Batch) -> dict[int, Batch]:
    federation_ids, counts = np.unique(batch.rows["federation_id"], return_counts=True)
    if len(counts) > 1:
        batch = batch.select_rows(np.argsort(batch.rows["federation_id"], kind="stable"))
    groups = {}
    for federation_id, count in zip(federation_ids.tolist(), counts.tolist(), strict=True):
        groups[federation_id], batch = batch.split_rows(count)
    return groups


def sort_distinct(values: Integers) -> Integers:
    """`np.unique` hashes every value, which is slower."""
    values = np.sort(values)
    return np.append(values[:1], values[1:][values[1:] != values[:-1]])


def are_members(values: Integers, sorted_values: Integers) -> NDArray[np.bool_]:
    if not len(sorted_values):
        return np.zeros(len(values), bool)
    is_member: NDArray[np.bool_] = (
        sorted_values.take(sorted_values.searchsorted(values), mode="clip") == values
    )
    return is_member


def has_attempt_id(rows: Rows) -> NDArray[np.bool_]:
    result: NDArray[np.bool_] = rows["attempt_id"].view("S16") != b""
    return result


def create_upload_batch(
    uploads: Sequence[Upload], federation_ids: Sequence[int], expiry_keys: Sequence[int]
) -> Batch:
    rows = [
        (
            federation_id,
            each.upload_id,
            each.client_id.encode(),
            each.sequence,
            each.round_id,
            bytes.fromhex(each.digest),
            each.attempt_id or NO_ATTEMPT_ID,
            each.data_fragment_count,
            each.ordinal,
            each.received_at_s,
            each.target_mask,
            each.parity_count,
            each.holder_mask,
            each.gap_start,
            expiry_key,
        )
        for each, federation_id, expiry_key in zip(uploads, federation_ids, expiry_keys, strict=True)
    ]
    return Batch(np.array(rows, UPLOADS.dtype))


def create_model_batch(models: Sequence[Model], federation_ids: Sequence[int]) -> Batch:
    rows = [
        (
            federation_id,
            each.client_id.encode(),
            each.version,
            each.round_id,
            each.own_upload_id,
            bytes.fromhex(each.blend.digest),
            len(each.blend.neighbor_upload_ids) // NO_INTEGERS.itemsize,
            each.blend.omitted_weight,
            -1 if each.blend.node_index is None else each.blend.node_index,
            each.time_ms,
        )
        for each, federation_id in zip(models, federation_ids, strict=True)
    ]
    return Batch(
        np.array(rows, MODELS.dtype),
        np.frombuffer(b"".join(each.blend.neighbor_upload_ids for each in models), np.int64),
        np.frombuffer(b"".join(each.blend.weights for each in models)),
    )


def create_uploads(name: str, rows: Rows) -> list[Upload]:
    """`name` is that of the rows' federation."""
    return [
        Upload(
            upload_id,
            name,
            client_id.decode(),
            sequence,
            round_id,
            digest.hex(),
            b"" if attempt_id == NO_ATTEMPT_ID else attempt_id,
            *others,
        )
        for _, upload_id, client_id, sequence, round_id, digest, attempt_id, *others, _ in rows.tolist()
    ]


def create_models(name: str, batch: Batch) -> list[Model]:
    models, start = [], 0
    for index, row in enumerate(batch.rows.tolist()):
        _, client_id, version, round_id, own_id, digest, count, omitted_weight, node_index, time_ms = row
        blend = Blend(
            digest.hex(),
            batch.neighbor_ids[start : start + count].tobytes(),
            batch.weights[start + index : start + index + count + 1].tobytes(),
            omitted_weight,
            None if node_index < 0 else node_index,
        )
        models.append(Model(name, client_id.decode(), version, round_id, own_id, blend, time_ms))
        start += count
    return models
