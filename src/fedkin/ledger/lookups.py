"""The history lookups of `Replica` for the event loop, which must not wait for a frozen or slow disk.

They raise `UnavailableError`.
"""

import asyncio
import copy
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import TypeVar

from fedkin.ledger.replica import Replica
from fedkin.ledger.state import Client, Model, Upload
from fedkin.protocol.concurrency import ThreadPool
from fedkin.protocol.errors import UnavailableError

LOOKUP_TIMEOUT_S = 2.0
# Lookups that hang must not use up the threads of the loop's default executor.
_executor = ThreadPool(4, "history-lookup")
# A miss by sequence or version reads the index of every piece, which must not delay the reads of models.
_scan_executor = ThreadPool(4, "history-scan")

ResultT = TypeVar("ResultT")


async def find_upload(replica: Replica, federation: str, client: Client, sequence: int) -> Upload | None:
    if client.upload and client.upload.sequence == sequence:
        return client.upload
    client = copy.copy(client)
    return await _run_lookup(
        replica, lambda: replica.find_upload(federation, client, sequence), _scan_executor
    )


async def find_model(replica: Replica, federation: str, client: Client, version: int) -> Model | None:
    if client.model and client.model.version == version:
        return client.model
    client = copy.copy(client)
    return await _run_lookup(replica, lambda: replica.find_model(federation, client, version), _scan_executor)


async def find_skipping_upload(
    replica: Replica, federation: str, client_id: str, sequence: int
) -> Upload | None:
    return await _run_lookup(replica, lambda: replica.find_skipping_upload(federation, client_id, sequence))


async def find_uploads(
    replica: Replica, upload_ids: Sequence[int], federation: str | None = None
) -> list[Upload]:
    return await _run_lookup(replica, lambda: replica.find_uploads(upload_ids, federation))


async def find_last_uploads(replica: Replica, clients: Sequence[Client]) -> list[Upload | None]:
    """Return each client's upload with the highest sequence, even if a rollback has replaced it.

    While the history is unreadable, it returns the upload that the rollback has restored.
    """
    uploads = [each.upload for each in clients]
    indexes = {
        client.replaced_upload_id: index
        for index, (client, upload) in enumerate(zip(clients, uploads, strict=True))
        if client.replaced_upload_id and (upload.sequence if upload else 0) < client.highest_sequence
    }
    with suppress(UnavailableError):
        for replaced in await find_uploads(replica, list(indexes)) if indexes else ():
            uploads[indexes[replaced.upload_id]] = replaced
    return uploads


async def find_inputs(replica: Replica, model: Model) -> list[Upload] | None:
    """Return None if the receipt of one has expired."""

    def find_all() -> list[Upload] | None:
        if len(inputs := replica.find_uploads(upload_ids, model.federation)) == len(upload_ids):
            return inputs
        replica.check_absence()
        return None

    upload_ids = model.get_upload_ids()
    return await _run_lookup(replica, find_all)


async def list_models(
    replica: Replica, federation: str, client: Client, max_version: int, limit: int
) -> list[Model]:
    client = copy.copy(client)
    return await _run_lookup(replica, lambda: replica.list_models(federation, client, max_version, limit))


async def _run_lookup(
    replica: Replica, lookup: Callable[[], ResultT], executor: ThreadPool = _executor
) -> ResultT:
    try:
        async with asyncio.timeout(LOOKUP_TIMEOUT_S):
            while True:
                had_gap = replica.history_gap is not None
                result = await asyncio.get_running_loop().run_in_executor(executor, lookup)
                # Otherwise the lookup may have missed a row that arrived before it checked for a gap.
                if not had_gap or replica.history_gap:
                    return result
    except TimeoutError:
        raise UnavailableError(f"the history was not readable within {LOOKUP_TIMEOUT_S} s") from None
