"""One array row for each federation, for the rules that run for every round or every progress record."""

import bisect
from typing import NamedTuple

import numpy as np

from fedkin.ledger.client_table import ClientTable
from fedkin.ledger.row_types import DIRECTORY_DTYPE

_SCAN_FIELDS = "federation_id", "expired_at_s", "expiry_interval_s"


class DirectoryEntry(NamedTuple):
    first_attempt_position: int
    """Earlier attempts were refused in an earlier phase. It is -1 unless the federation is active."""
    round_offset: int
    settings_generation: int
    upload_horizon: int
    scan_horizon: int
    """The `upload_horizon` of the running expiry scan, or -1."""
    expired_at_s: float
    expiry_interval_s: float
    """Infinite while no scan may start."""
    paused_until_s: float
    """Infinite unless the federation is paused."""


class Directory:
    """It is derived from the federations, and is not stored.

    Its frequent methods run on the event loop, so they avoid NumPy's operations, which release the GIL.
    """

    def __init__(self) -> None:
        self.rows = np.zeros(0, DIRECTORY_DTYPE)
        self.federation_ids = np.zeros(0, np.int64)
        """Those of `rows`, in ascending order. A change replaces the array."""
        self._referents: dict[int, tuple[object, ...]] = {}
        """Keeps the memory alive whose addresses are in `rows`."""

    def set_entry(
        self,
        table: ClientTable,
        entry: DirectoryEntry,
        pinned_upload_ids: bytes,
        erased_upload_ids: list[int],
    ) -> None:
        federation_id = table.federation_id
        index = bisect.bisect_left(self.federation_ids.data, federation_id)
        if federation_id not in self._referents:
            self.federation_ids = np.insert(self.federation_ids, index, federation_id)
            self.rows = np.insert(self.rows, index, np.zeros((), DIRECTORY_DTYPE))
        pinned, erased = (
            np.frombuffer(pinned_upload_ids, np.int64),
            np.array(sorted(erased_upload_ids), np.int64),
        )
        ranges = pinned.ctypes.data, len(pinned), erased.ctypes.data, len(erased)
        self.rows[index] = (federation_id, table.header_address, *ranges, *entry)
        self._referents[federation_id] = table, pinned, erased

    def remove_entry(self, federation_id: int) -> None:
        is_kept = self.federation_ids != federation_id
        self.rows, self.federation_ids = self.rows[is_kept], self.federation_ids[is_kept]
        del self._referents[federation_id]

    def list_due_scans(self, clock_s: float) -> list[int]:
        """Return the ids of the federations whose expiry scan is due, the most overdue first."""
        rows = zip(*(self.rows[name].tolist() for name in _SCAN_FIELDS), strict=True)
        due = [
            (interval_s - (clock_s - expired_at_s), federation_id)
            for federation_id, expired_at_s, interval_s in rows
            if clock_s - expired_at_s >= interval_s
        ]
        return [federation_id for _, federation_id in sorted(due)]

    def list_expired_pauses(self, clock_s: float) -> list[int]:
        rows = zip(self.federation_ids.tolist(), self.rows["paused_until_s"].tolist(), strict=True)
        return [federation_id for federation_id, paused_until_s in rows if paused_until_s <= clock_s]
