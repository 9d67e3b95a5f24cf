"""Reads the latest row of each client from the client pages of a backup."""

import asyncio
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedkin.ledger.rules.expiry_kernel import list_referenced_ids
from fedkin.ledger.rules.export_checks import list_input_ids, list_required_ids
from fedkin.ledger.rules.imports import CLIENT_DECODER
from fedkin.ledger.state import Backfill, ClientRow, Federation, Model
from fedkin.protocol.concurrency import gather_calls
from fedkin.protocol.messages import Receipt
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.backup.directory import BackupDirectory, UnreadableObjectError
from fedkin.server.backup.formats import ClientPage, Manifest

CONCURRENT_READER_COUNT = 16
_ROWS_PER_STEP = 4096


@dataclass
class ClientRows:
    rows: dict[int, bytes]
    """By client index."""
    required_ids: NDArray[np.int64]
    """See `list_required_ids`."""
    pinned_ids: NDArray[np.int64]
    """Those, and the others that never expire. See `list_referenced_ids`."""
    counters: dict[str, tuple[int, int]]
    """By client_id, its highest sequence and its version."""
    damage: str
    """Why a row may be outdated or absent. It is empty if later pages supersede every damaged one."""

    def is_pinned(self, upload_id: int) -> bool:
        index = self.pinned_ids.searchsorted(upload_id)
        return bool(index < len(self.pinned_ids) and self.pinned_ids[index] == upload_id)

    def knows_upload(self, receipt: Receipt) -> bool:
        """Otherwise the client's row is outdated, and a retry of the upload would be applied again."""
        return receipt.sequence <= self.counters.get(receipt.client_id, (0, 0))[0]

    def knows_model(self, model: Model) -> bool:
        return model.version <= self.counters.get(model.client_id, (0, 0))[1]


async def read_client_rows(directory: BackupDirectory, manifest: Manifest) -> ClientRows:
    latest: dict[int, tuple[int, bytes]] = {}
    errors: dict[int, ArchiveContentError | UnreadableObjectError] = {}

    async def read_page(page_index: int, name: str) -> None:
        try:
            rows = (await directory.read_value(name, ClientPage)).clients
        except (ArchiveContentError, UnreadableObjectError) as error:
            errors[page_index] = error
            return
        indexes = await asyncio.to_thread(lambda: [CLIENT_DECODER.decode(row).index for row in rows])
        for index, row in zip(indexes, rows, strict=True):
            latest[index] = max(latest.get(index, (-1, b"")), (page_index, row))

    await gather_calls(
        (read_page(*each) for each in enumerate(manifest.client_names)), CONCURRENT_READER_COUNT
    )
    damage, client_count = "", manifest.summary.client_count if manifest.summary else 0
    oldest_page_index = min((latest.get(index, (-1,))[0] for index in range(client_count)), default=0)
    if needed_errors := [
        errors[each] for each in sorted(errors) if client_count and each > oldest_page_index
    ]:
        for error in (each for each in needed_errors if isinstance(each, UnreadableObjectError)):
            raise error
        damage = str(needed_errors[-1])
    elif len(latest) < client_count:
        damage = f"it has {len(latest)} clients, expected {client_count}"
    rows = {index: latest[index][1] for index in sorted(latest)}
    return ClientRows(rows, *await asyncio.to_thread(_inspect_rows, list(rows.values())), damage)


def _inspect_rows(
    rows: list[bytes],
) -> tuple[NDArray[np.int64], NDArray[np.int64], dict[str, tuple[int, int]]]:
    required_ids, pinned_ids, counters = [np.empty(0, np.int64)], [np.empty(0, np.int64)], {}
    for start in range(0, len(rows), _ROWS_PER_STEP):
        clients = list(map(CLIENT_DECODER.decode, rows[start : start + _ROWS_PER_STEP]))
        required_ids.append(list_required_ids(clients))
        pinned_ids += [
            list_input_ids(each.model for each in clients if each.model and each.has_erased_input),
            np.array([each.replaced_upload_id for each in clients if _has_replaced_upload(each)], np.int64),
        ]
        counters.update({each.client_id: (each.highest_sequence, each.version) for each in clients})
    distinct_ids = np.unique(np.concatenate(required_ids))
    return distinct_ids, np.union1d(distinct_ids, np.concatenate(pinned_ids)), counters


async def read_imported_clients(federation: Federation, backfill: Backfill) -> ClientRows:
    """Return what `backfill` needs of the clients. Their pages in the archive may have changed since."""
    pinned_ids, counters, clients = [np.empty(0, np.int64)], {}, federation.clients_by_index
    last_id = backfill.base.upload_id + backfill.id_offset
    for start in range(0, len(clients), _ROWS_PER_STEP):
        stop = min(start + _ROWS_PER_STEP, len(clients))
        pinned_ids.append(list_referenced_ids(federation.table.header_address, start, stop, last_id))
        marks = ((each.client_id, each.restore_mark) for each in clients[start:stop])
        counters.update({client_id: (mark.sequence, mark.version) for client_id, mark in marks if mark})
        await asyncio.sleep(0)
    source_ids = await asyncio.to_thread(np.unique, np.concatenate(pinned_ids) - backfill.id_offset)
    return ClientRows({}, np.empty(0, np.int64), source_ids, counters, "")


def _has_replaced_upload(client: ClientRow) -> bool:
    sequence = client.upload.sequence if client.upload else 0
    return bool(client.replaced_upload_id) and sequence < client.highest_sequence
