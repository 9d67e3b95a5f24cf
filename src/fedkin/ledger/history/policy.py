"""What the synced state says about a federation's rows: which are retained, expired or erased."""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedkin.ledger.history.rows import MODELS, Integers, Rows, Table, are_members, has_attempt_id
from fedkin.ledger.state import Retention

Mask = NDArray[np.bool_]


class Erasure(NamedTuple):
    last_sequence: int
    first_unerased_version: int


@dataclass(frozen=True)
class Policy:
    name: str
    import_position: int
    retention: Retention
    erasures: Mapping[bytes, Erasure]
    """By client id."""

    @property
    def pinned_ids(self) -> Integers:
        return np.frombuffer(self.retention.pinned_upload_ids, np.int64)

    def get_horizon(self, table: Table) -> int:
        return self.retention.history_horizon if table is MODELS else self.retention.receipt_horizon

    def are_retained(self, uploads: Rows) -> Mask:
        """Return for each upload whether its bytes are retained, as `LedgerState.is_retained` does."""
        upload_ids = uploads["upload_id"]
        is_retained: Mask = upload_ids > self.retention.upload_horizon
        is_retained |= are_members(upload_ids, self.pinned_ids)
        if self.erasures:
            is_retained &= uploads["sequence"] > self._find_erasures(uploads)[:, 0]
        return is_retained & has_attempt_id(uploads)

    def are_erased(self, models: Rows) -> Mask:
        if not self.erasures:
            return np.zeros(len(models), bool)
        is_erased: Mask = models["version"] < self._find_erasures(models)[:, 1]
        return is_erased

    def are_current(self, table: Table, rows: Rows) -> Mask:
        """Return for each row whether its client can still look it up."""
        horizon = self.get_horizon(table)
        is_current: Mask = (
            (rows["round_id"] > horizon) & ~self.are_erased(rows)
            if table is MODELS
            else (rows["expiry_key"] > horizon) | self.are_retained(rows)
        )
        return is_current

    def _find_erasures(self, rows: Rows) -> Integers:
        """Return the `Erasure` of each row's client, or zeros."""
        client_ids, erasures = self._sorted_erasures
        indexes = np.minimum(client_ids.searchsorted(rows["client_id"]), len(client_ids) - 1)
        found: Integers = erasures[indexes] * (client_ids[indexes] == rows["client_id"])[:, None]
        return found

    @cached_property
    def _sorted_erasures(self) -> tuple[Rows, Integers]:
        client_ids = sorted(self.erasures)
        return np.array(client_ids, "S64"), np.array([self.erasures[each] for each in client_ids], np.int64)
