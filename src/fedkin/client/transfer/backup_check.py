"""Checks the frames of a backup as an import would, without a cluster. It needs the extra `server`."""

import bisect
from array import array
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedkin.client.transfer.backup_file import Frame, read_backup, read_pages
from fedkin.ledger.rules.export_checks import (
    check_batch,
    check_export_definition,
    decode_models,
    decode_rows,
    describe_missing_uploads,
    list_required_ids,
)
from fedkin.ledger.rules.validation import VALIDATION_ERRORS, check_client_indexes
from fedkin.ledger.sequences import contains_sequence
from fedkin.ledger.state import ClientRow
from fedkin.migrations.client.legacy_logs import StateEntry
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.messages import Receipt
from fedkin.protocol.transfer import (
    BackfillRows,
    ExportBase,
    ExportDefinition,
    ExportedUpload,
    ExportSummary,
    PageRows,
    UploadBatch,
)


class BackupChecker:
    """Keeps the clients, and 33 bytes for each upload. Its methods raise `ConfigurationError`."""

    definition: ExportDefinition
    summary: ExportSummary

    def __init__(self, path: Path) -> None:
        self.lost_receipts: list[Receipt] = []
        """Of the uploads that the source could not read."""
        self.missing_ids: set[int] = set()
        """The other uploads that a restore requires, and that have no bytes."""
        self._path = path
        self._lost_ids: set[int] = set()
        self._clients: dict[str, ClientRow] = {}
        self._page_count = 0
        self._is_complete = self._page_lacks_payloads = False
        self._required: dict[int, tuple[ExportedUpload, bool]] = {}
        """By id, each required upload up to the base and whether it has a payload."""
        self._last_backfill_id = 0
        self._is_backfill_complete = False
        self._client_numbers: dict[str, int] = {}
        # One element for each upload.
        self._upload_ids, self._owners, self._sequences = array("q"), array("q"), array("q")
        self._receipt_hashes, self._has_payload = array("q"), bytearray()

    @property
    def file_position(self) -> tuple[int, int]:
        return self._page_count, len(self._upload_ids)

    def add_frame(self, frame: Frame) -> None:
        with self._reject_invalid():
            is_backfill = isinstance(frame, BackfillRows) or (
                isinstance(frame, UploadBatch) and frame.kind == "backfill"
            )
            if self._is_backfill_complete or (self._is_complete and not is_backfill):
                raise ValueError("a frame follows its last page")
            if is_backfill and not self._is_complete:
                raise ValueError("its backfill precedes its last page")
            match frame:
                case ExportDefinition():
                    self.definition, self._shapes = frame, check_export_definition(frame)
                case UploadBatch():
                    self._add_batch(frame)
                case PageRows():
                    self._add_rows(frame)
                case BackfillRows():
                    self._add_backfill_rows(frame)

    def check_complete(self, accept_missing: bool = False) -> None:
        """Call it after the last page, or after the backfill."""
        clients = list(self._clients.values())
        with self._reject_invalid():
            if len(clients) != self.summary.client_count:
                raise ValueError(f"it has {len(clients)} clients, expected {self.summary.client_count}")
            upload_ids, owners, sequences = map(np.asarray, (self._upload_ids, self._owners, self._sequences))
            order = np.lexsort((sequences, owners))
            if ((np.diff(owners[order]) == 0) & (np.diff(sequences[order]) == 0)).any():
                raise ValueError("two uploads have the same client_id and sequence")
            if unknown_ids := self._client_numbers.keys() - self._clients.keys():
                raise ValueError(f"it has uploads of client {min(unknown_ids)!r}, but not that client")
            erased = np.array(
                [self._clients[each].erased_sequence for each in self._client_numbers], np.int64
            )
            required_ids, is_kept = list_required_ids(clients), sequences > erased[owners]
            if absent_ids := _subtract_ids(required_ids, upload_ids[is_kept]):
                raise ValueError(describe_missing_uploads(clients, absent_ids))
            self.missing_ids = _subtract_ids(required_ids, upload_ids[np.frombuffer(self._has_payload, bool)])
            if self.missing_ids and not accept_missing:
                raise ValueError(
                    f"{describe_missing_uploads(clients, self.missing_ids)}. "
                    "'fedkin federation restore --accept-missing' restores the rest"
                )

    def supersedes_upload(self, upload: ExportedUpload) -> bool:
        """Whether this backup has the bytes of an older backup's upload, or they have expired or are erased.

        Call it after `check_complete`. A restore or move stores a lost upload like an expired one, so an
        expiry counts only if the retention explains it.
        """
        receipt = upload.receipt
        if not (client := self._clients.get(receipt.client_id)):
            return False
        if receipt.sequence <= client.erased_sequence:
            return True
        key = hash((receipt.client_id, receipt.sequence))
        keys, indexes = self._upload_index
        if (position := keys.searchsorted(key)) < len(keys) and keys[position] == key:
            index = indexes[position]
            if self._receipt_hashes[index] != hash(receipt) or self._upload_ids[index] in self._lost_ids:
                return False
            if self._has_payload[index]:
                return True
        return (
            receipt.sequence < client.highest_sequence
            and contains_sequence(client.used_sequences, receipt.sequence)
            and upload.received_at_s + self.summary.settings.upload_retention_s <= self.summary.time_s
        )

    @cached_property
    def _upload_index(self) -> tuple[NDArray[np.int64], NDArray[np.intp]]:
        """The sorted hashes of each upload's client_id and sequence, and the uploads' indexes."""
        client_ids = list(self._client_numbers)
        pairs = zip(map(client_ids.__getitem__, self._owners), self._sequences, strict=True)
        keys = np.fromiter(map(hash, pairs), np.int64, len(self._owners))
        indexes = keys.argsort()
        return keys[indexes], indexes

    def create_log_entry(self) -> StateEntry:
        """Return the backup's credentials, which have every change up to its time."""
        return StateEntry(
            self.summary.time_s,
            self.definition.name,
            self.definition.origin_id,
            "state",
            {each.client_id: each.get_credential() for each in self._clients.values()},
            self.definition.source_id.rpartition("-")[0],
            self.definition.restore_branches,
            self.summary.counter_floor,
            self.summary.settings,
        )

    def _add_batch(self, batch: UploadBatch) -> None:
        first_id, last_id = batch.uploads[0].upload_id, batch.uploads[-1].upload_id
        expected_ids = {
            "new": self._upload_ids[-1] if self._upload_ids else self._get_base().upload_id,
            "required": batch.after_upload_id,
            "backfill": self._last_backfill_id,
        }
        if batch.after_upload_id != expected_ids[batch.kind]:
            raise ValueError(f"a frame before upload {first_id} is missing or repeated")
        if batch.kind != "new" and not (
            self._get_base().after_upload_id < first_id and last_id <= self._get_base().upload_id
        ):
            raise ValueError(f"the uploads {first_id} to {last_id} are outside its base")
        check_batch(self._shapes, batch)
        for upload in batch.uploads:
            if upload.upload_id in self._required:
                raise ValueError(f"upload {upload.upload_id} is repeated")
            has_payload = upload.upload_id in batch.payloads
            if batch.kind == "required":
                self._required[upload.upload_id] = upload, has_payload
            else:
                self._add_upload(upload, has_payload)
            self._page_lacks_payloads |= upload.is_retained and not has_payload
        if batch.kind == "backfill":
            self._last_backfill_id = last_id
        self.lost_receipts += batch.list_lost_receipts()
        self._lost_ids.update(upload.upload_id for upload in batch.uploads if batch.is_lost(upload))

    def _add_upload(self, upload: ExportedUpload, has_payload: bool) -> None:
        receipt = upload.receipt
        self._upload_ids.append(upload.upload_id)
        self._owners.append(self._client_numbers.setdefault(receipt.client_id, len(self._client_numbers)))
        self._sequences.append(receipt.sequence)
        self._receipt_hashes.append(hash(receipt))
        self._has_payload.append(has_payload)

    def _get_base(self) -> ExportBase:
        return self.definition.base or ExportBase(0, 0, 0, 0, [])

    def _add_backfill_rows(self, rows: BackfillRows) -> None:
        if rows.file_position != self.file_position:
            raise ValueError(f"a frame before page {self._page_count + 1} is missing or repeated")
        models = decode_models(self.definition.name, rows.models)
        if not all(0 < model.round_id <= self._get_base().position for model in models):
            raise ValueError(f"a lineage of page {self._page_count + 1} is outside its base")
        self._is_backfill_complete = rows.is_last
        self._page_count += 1

    def _add_rows(self, rows: PageRows) -> None:
        if rows.file_position not in (None, self.file_position):
            raise ValueError(f"a frame before page {self._page_count + 1} is missing or repeated")
        if self._page_count and rows.summary.round_id < self.summary.round_id:
            raise ValueError(f"page {self._page_count + 1} is older than its predecessor")
        if rows.is_complete and self._page_lacks_payloads:
            raise ValueError("its last page lacks the bytes of a retained upload")
        _, clients = decode_rows(self.definition.name, self.definition.settings, rows)
        known = filter(None, (self._clients.get(client.client_id) for client in clients))
        check_client_indexes({each.client_id: each.index for each in known}, len(self._clients), clients)
        for client in clients:
            self._check_latest_upload(client)
            previous = self._clients.get(client.client_id)
            if not previous or client.changed_round_id > previous.changed_round_id:
                self._clients[client.client_id] = client
        self.summary, self._is_complete, self._page_lacks_payloads = rows.summary, rows.is_complete, False
        self._page_count += 1
        if rows.is_complete:  # Until now, `_upload_ids` had to be sorted.
            for upload, has_payload in self._required.values():
                self._add_upload(upload, has_payload)

    def _check_latest_upload(self, client: ClientRow) -> None:
        if upload := client.upload:
            index = bisect.bisect_left(self._upload_ids, upload.upload_id)
            is_present = index < len(self._upload_ids) and self._upload_ids[index] == upload.upload_id
            required, receipt = self._required.get(upload.upload_id), upload.get_receipt()
            if (is_present and self._receipt_hashes[index] != hash(receipt)) or (
                required and required[0].receipt != receipt
            ):
                raise ValueError(f"the latest upload of client {client.client_id!r} differs from its receipt")

    @contextmanager
    def _reject_invalid(self) -> Iterator[None]:
        try:
            yield
        except VALIDATION_ERRORS as error:
            raise ConfigurationError(f"the backup {self._path} is invalid: {error}") from error


def check_backup(path: Path, accept_missing: bool = False, *, checks_backfill: bool = True) -> BackupChecker:
    """Raises `ConfigurationError` unless a restore of the file would work."""
    checker = BackupChecker(path)
    for frame in read_backup(path) if checks_backfill else read_pages(path):
        checker.add_frame(frame)
    checker.check_complete(accept_missing)
    return checker


def _subtract_ids(upload_ids: NDArray[np.int64], present_ids: NDArray[np.int64]) -> set[int]:
    return set(np.setdiff1d(upload_ids, present_ids, assume_unique=True).tolist())
