"""Repeats in a suspended federation the rollbacks that its backup lacks."""

import asyncio
import secrets
import time
import zlib

import numpy as np
from numpy.typing import NDArray

from fedkin.ledger.records import RollbackLogRecord
from fedkin.ledger.state import Federation
from fedkin.protocol.errors import ConflictError, ExpiredError, UnavailableError
from fedkin.protocol.replacement import RollbackRequest, RollbackTarget
from fedkin.protocol.rollback_log import LoggedRollback, is_point_before, merge_rollbacks
from fedkin.protocol.transfer import get_backup_history_id
from fedkin.server.operations.admin import AdminService
from fedkin.server.operations.preconditions import Precondition
from fedkin.server.replacement.rollbacks import RollbackService
from fedkin.server.state.context import NodeContext

_COMPLETION_TIMEOUT_S = 5.0
_POLL_INTERVAL_S = 0.1


class RollbackRepeater:
    def __init__(self, context: NodeContext, admin: AdminService) -> None:
        self._admin = admin
        self._rollbacks = RollbackService(context, admin)

    async def repeat_rollbacks(
        self, name: str, missing: list[LoggedRollback], precondition: Precondition
    ) -> None:
        """Raises `UnavailableError` while one is unfinished. Another call continues."""
        federation = await self._admin.read_federation(name)
        imported = federation.lifecycle.imported
        history_id = get_backup_history_id(imported.source_id if imported else None)
        restore_point = federation.lifecycle.restore_point or (0, 0.0)
        for rollback, indexes in assign_clients(
            federation.lifecycle.rollback_log, missing, len(federation.clients)
        ):
            if is_point_before(rollback, history_id, *restore_point):
                await self._wait_for_completion(name)
                await self._start_rollback(federation, rollback, indexes, precondition)
                await self._wait_for_completion(name)

    async def log_rollbacks(self, federation: Federation, missing: list[LoggedRollback]) -> None:
        """One record for each, since their masks together may exceed an entry."""
        for rollback in reversed(missing):  # An interruption must not leave an undone rollback as the last.
            await self._admin.commit_record(
                RollbackLogRecord(federation.name, federation.lifecycle.history_key, rollback)
            )

    async def _start_rollback(
        self, federation: Federation, rollback: LoggedRollback, indexes: list[int], precondition: Precondition
    ) -> None:
        round_id, status = rollback.point_round_id, await self._rollbacks.get_status(federation.name)
        target = RollbackTarget(
            round_id,
            rollback.point_time_ms / 1000 if round_id is None else None,
            [federation.clients_by_index[index].client_id for index in indexes],
        )
        request = RollbackRequest(
            target, status.history_id, status.generation, secrets.token_hex(16), rollback.allows_expired
        )
        try:
            await self._rollbacks.start_rollback(federation.name, request, precondition, is_repeated=True)
        except ExpiredError as error:
            raise ConflictError(
                f"federation {federation.name!r} stays suspended, because its backup has models that a later "
                f"rollback replaced, and inputs of the earlier models have expired. Run 'fedkin federation "
                "rollback' with --allow-expired, or pass --skip-rollbacks to serve the backup's models"
            ) from error

    async def _wait_for_completion(self, name: str) -> None:
        deadline = time.monotonic() + _COMPLETION_TIMEOUT_S
        while count := (await self._rollbacks.get_status(name)).pending_count:
            if time.monotonic() > deadline:
                raise UnavailableError(f"a rollback of federation {name!r} has {count:,} clients left")
            await asyncio.sleep(_POLL_INTERVAL_S)


def assign_clients(
    present: list[LoggedRollback], missing: list[LoggedRollback], client_count: int
) -> list[tuple[LoggedRollback, list[int]]]:
    """Return those of `missing` that decide a client's model, each with the indexes of those clients.

    A rollback to a point before an earlier rollback undoes that one, so the log is read backward.
    """
    kept_times_ms = np.full(client_count, np.iinfo(np.int64).max)
    choices = np.full(client_count, -1)
    for rollback in reversed(merge_rollbacks(present, missing)):
        is_affected = _decode_mask(rollback, client_count) & (rollback.time_ms <= kept_times_ms)
        kept_times_ms[is_affected] = rollback.point_time_ms
        if rollback in missing:
            choices[is_affected] = missing.index(rollback)
    return [
        (rollback, indexes)
        for index, rollback in enumerate(missing)
        if (indexes := np.flatnonzero(choices == index).tolist())
    ]


def _decode_mask(rollback: LoggedRollback, client_count: int) -> NDArray[np.bool_]:
    try:
        mask = zlib.decompressobj().decompress(rollback.compressed_mask, client_count // 8 + 1)
    except zlib.error as error:
        raise ConflictError(
            f"compressed_mask of the rollback {rollback.request_id!r} is damaged: pass --skip-rollbacks"
        ) from error
    return np.unpackbits(np.frombuffer(mask or b"\0", np.uint8), count=client_count).astype(bool)
