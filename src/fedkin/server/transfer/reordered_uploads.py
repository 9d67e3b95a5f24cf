"""Finds the uploads below a client's highest sequence, which do not change the client's row."""

import asyncio

from fedkin.ledger.history.queries import ROWS_PER_PAGE, History
from fedkin.ledger.history.rows import MAX_KEY
from fedkin.ledger.replica import Replica
from fedkin.ledger.state import Federation, Upload
from fedkin.protocol.errors import UnavailableError


async def list_reordered_uploads(
    replica: Replica, federation: Federation, archived_upload_id: int = 0
) -> list[Upload]:
    """Return each client's last upload, if it is one of those and follows the last continuous backup.

    That reaches at least `archived_upload_id`. Without a backup or a readable history, the result is empty.
    """
    if not (last_backup := federation.lifecycle.last_backup):
        return []
    after_id = max(last_backup[1], archived_upload_id)
    try:
        await replica.sync_history()
        uploads = await asyncio.to_thread(
            _list_last_uploads, replica.database.history, federation.name, after_id
        )
    except UnavailableError:
        return []
    return [
        upload
        for upload in uploads
        if (client := federation.clients.get(upload.client_id))
        and client.erased_sequence < upload.sequence < client.highest_sequence
    ]


def _list_last_uploads(history: History, name: str, after_id: int) -> list[Upload]:
    last_ids: dict[bytes, int] = {}
    while len(rows := history.list_rows(name, after_id, MAX_KEY, ROWS_PER_PAGE)):
        last_ids.update(rows[["client_id", "upload_id"]].tolist())
        after_id = int(rows["upload_id"][-1])
    return history.find_uploads(list(last_ids.values()), name)
