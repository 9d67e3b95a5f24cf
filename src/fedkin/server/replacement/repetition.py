"""Repeats in a suspended federation the rollbacks that its backup lacks, and refuses replaced training."""

import asyncio
import functools
import math
import secrets
import time
from collections.abc import Callable, Mapping, Set

import numpy as np
from numpy.typing import NDArray

from fedkin.ledger.records import RollbackLogRecord
from fedkin.ledger.state import Client, Federation
from fedkin.object_store import ObjectStoreError
from fedkin.protocol.archive import ControlRecord, TakeOverRequest
from fedkin.protocol.errors import ConflictError, ExpiredError, InvalidRequestError, UnavailableError
from fedkin.protocol.replacement import RollbackRequest, RollbackTarget
from fedkin.protocol.rollback_log import (
    MAX_LOGGED_ROLLBACK_COUNT,
    LoggedRollback,
    decode_scope,
    has_discarded_training,
    has_dropped_rollbacks,
    list_missing_rollbacks,
    sort_rollbacks,
)
from fedkin.server.archive.objects import ArchiveObjects
from fedkin.server.operations.admin import AdminService
from fedkin.server.operations.preconditions import Precondition
from fedkin.server.replacement import scopes
from fedkin.server.replacement.rollbacks import RollbackService
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import check_logged_time, get_history_id

_COMPLETION_TIMEOUT_S = 5.0
_POLL_INTERVAL_S = 0.1


class RollbackRepeater:
    def __init__(self, context: NodeContext, admin: AdminService) -> None:
        self._context, self._admin = context, admin
        self._rollbacks = RollbackService(context, admin)

    async def check_request(
        self,
        federation: Federation,
        archived_logs: list[list[LoggedRollback]],
        request: TakeOverRequest,
        precondition: Precondition,
        changed_ids: Set[str],
    ) -> None:
        """Raise, before anything is changed, what `prepare_models` would for the present clients.

        `changed_ids` will be added, or get another credential or partition, before that call.
        """
        if not request.is_dry_run:  # Its sender has not added the clients that a mask can have.
            _check_log(federation, request.rollback_log)
        logs = [*archived_logs, request.rollback_log]
        if _lacks_rollbacks(federation, logs) and not (request.accepts_missing or request.skips_rollbacks):
            raise ConflictError(
                f"federation {federation.name!r} stays suspended, because only the last "
                f"{MAX_LOGGED_ROLLBACK_COUNT} rollbacks since its backup are known: restore a later backup, "
                "or repeat the earlier ones with 'fedkin federation rollback' and pass --accept-missing"
            )
        missing = list_missing_rollbacks(federation.lifecycle.rollback_log, *logs)
        if federation.lifecycle.pending_rollback:
            return
        for rollback, target, clients in self._plan_steps(federation, missing, request)[0]:
            has_scope = changed_ids <= federation.clients.keys() or scopes.has_known_order(
                federation, rollback
            )
            if target and clients and has_scope and not rollback.allows_expired:
                target = _select_clients(target, clients)
                if await self._rollbacks.has_expired_inputs(
                    federation.name, target, precondition, changed_ids
                ):
                    raise _create_expiry_error(federation.name)

    async def prepare_models(
        self,
        federation: Federation,
        archived_logs: list[list[LoggedRollback]],
        request: TakeOverRequest,
        precondition: Precondition,
    ) -> None:
        """Call it once the federation has all its clients.

        Raises `UnavailableError` while a rollback is unfinished. Another call continues.
        """
        missing = list_missing_rollbacks(
            federation.lifecycle.rollback_log, *archived_logs, request.rollback_log
        )
        if missing or request.discards_training or self._has_discarded_training(federation):
            await self._wait_for_completion(federation.name)
        steps, versions = self._plan_steps(federation, missing, request)
        for rollback, target, clients in steps:
            if target:
                await self._roll_back(federation, target, clients, precondition, rollback.allows_expired)
            else:
                await self._refuse_training(federation, clients, precondition)
        kept_versions = self._find_kept_versions(federation, missing, request) if versions else {}
        # One record for each, since together they may exceed an entry.
        for rollback in reversed(missing):  # An interruption must not leave an undone rollback as the last.
            min_base_versions = [
                (index, kept_versions.get(index, version))
                for index, version in versions.get(rollback, {}).items()
                if index in kept_versions or version > federation.clients_by_index[index].min_base_version
            ]
            await self._admin.commit_record(
                RollbackLogRecord(
                    federation.name, federation.lifecycle.history_key, rollback, min_base_versions
                )
            )
        if self._has_discarded_training(federation):  # Clients have been enrolled since.
            await self._refuse_training(federation, federation.clients_by_index, precondition)
        elif request.discards_training:
            await self._start_rollback(federation, self._get_present(federation), True, precondition, False)

    def _plan_steps(
        self, federation: Federation, missing: list[LoggedRollback], request: TakeOverRequest
    ) -> tuple[
        list[tuple[LoggedRollback, RollbackTarget | None, list[Client]]], dict[LoggedRollback, dict[int, int]]
    ]:
        repeated = [] if request.skips_rollbacks else missing
        has_versions = self._context.state.cluster.level >= 2
        versions = {each: scopes.find_versions(federation, each) for each in repeated if has_versions}
        steps = _plan_repetitions(federation, repeated, versions)
        if not self._has_discarded_training(federation):
            _check_training_statement(
                federation, request, {each.index for *_, group in steps for each in group}
            )
        return steps, versions

    def _find_kept_versions(
        self, federation: Federation, missing: list[LoggedRollback], request: TakeOverRequest
    ) -> dict[int, int]:
        """Return by index the version of each client's last rollback, if the training since then is kept."""
        is_kept = request.discards_training is False or not (
            request.discards_training or _has_replaced_state(federation)
        )
        if not is_kept or self._has_discarded_training(federation):
            return {}
        lifecycle, last_versions = federation.lifecycle, dict[int, float]()
        round_id, _ = lifecycle.restore_point or (0, 0.0)
        for rollback in (
            *missing,
            *(each for each in lifecycle.rollback_log if each.start_round_id > round_id),
        ):
            versions = scopes.find_versions(federation, rollback)
            for index in np.flatnonzero(scopes.select_clients(federation, rollback)).tolist():
                last_versions[index] = max(last_versions.get(index, 0), versions.get(index, math.inf))
        return {
            index: int(version)
            for index, version in last_versions.items()
            if (mark := federation.clients_by_index[index].restore_mark) and mark.version < version < math.inf
        }

    def _has_discarded_training(self, federation: Federation) -> bool:
        """Whether all clients were rolled back during the present suspension."""
        history_id = get_history_id(self._context.config.cluster_id, self._context.state, federation)
        return has_discarded_training(federation.lifecycle.rollback_log, history_id)

    def _get_present(self, federation: Federation) -> RollbackTarget:
        return RollbackTarget(federation.get_round_id(self._context.state.cluster.position))

    async def _refuse_training(
        self, federation: Federation, clients: list[Client], precondition: Precondition
    ) -> None:
        """Copy the current model of those that were not rolled back since the restore."""
        clients = [client for client in clients if not _is_rolled_back(federation, client)]
        await self._roll_back(federation, self._get_present(federation), clients, precondition, True)

    async def _roll_back(
        self,
        federation: Federation,
        target: RollbackTarget,
        clients: list[Client],
        precondition: Precondition,
        allows_expired: bool,
    ) -> None:
        if clients:
            target = _select_clients(target, clients)
            await self._start_rollback(federation, target, allows_expired, precondition, True)

    async def _start_rollback(
        self,
        federation: Federation,
        target: RollbackTarget,
        allows_expired: bool,
        precondition: Precondition,
        is_repeated: bool,
    ) -> None:
        name, status = federation.name, await self._rollbacks.get_status(federation.name)
        request = RollbackRequest(
            target, status.history_id, status.generation, secrets.token_hex(16), allows_expired
        )
        try:
            await self._rollbacks.start_rollback(name, request, precondition, is_repeated=is_repeated)
        except ExpiredError as error:
            raise _create_expiry_error(name) from error
        await self._wait_for_completion(name)

    async def _wait_for_completion(self, name: str) -> None:
        deadline = time.monotonic() + _COMPLETION_TIMEOUT_S
        while count := (await self._rollbacks.get_status(name)).pending_count:
            if time.monotonic() > deadline:
                raise UnavailableError(f"a rollback of federation {name!r} has {count:,} clients left")
            await asyncio.sleep(_POLL_INTERVAL_S)


async def read_archived_logs(
    objects: ArchiveObjects, federation: Federation, head: ControlRecord
) -> list[list[LoggedRollback]]:
    """Return the log of `head`, and earlier ones as far back as the restored state. Each has a fixed size."""
    logs = [head.rollback_log]
    if _lacks_rollbacks(federation, logs):
        try:
            async for record in objects.iterate_records(head.federation, head.origin_id):
                if record.rollback_log != logs[-1]:
                    logs.append(record.rollback_log)
                    if not _lacks_rollbacks(federation, logs):
                        break
        except ObjectStoreError as error:
            raise UnavailableError(f"the earlier rollbacks in the archive are unreadable: {error}") from error
    return logs


def _lacks_rollbacks(federation: Federation, logs: list[list[LoggedRollback]]) -> bool:
    round_id, _ = federation.lifecycle.restore_point or (0, 0.0)
    times_ms = (each.time_ms for each in federation.lifecycle.rollback_log if each.start_round_id <= round_id)
    return has_dropped_rollbacks(logs, max(times_ms, default=-1))


def assign_clients(
    present: list[LoggedRollback],
    missing: list[LoggedRollback],
    select_clients: Callable[[LoggedRollback], NDArray[np.bool_]],
    targets: Mapping[LoggedRollback, RollbackTarget | None] = {},
) -> list[tuple[LoggedRollback, list[int]]]:
    """Return those of `missing` that decide a client's model, each with the indexes of those clients.

    A rollback to a point before an earlier rollback undoes that one, so the log is read backward. Of the
    others, the one with the earliest of `targets` decides.
    """
    if not missing:
        return []
    choices = np.full(len(select_clients(missing[0])), -1)
    kept_times_ms = np.full(len(choices), np.iinfo(np.int64).max)
    kept_round_ids = kept_times_ms.copy()
    for rollback in reversed(sort_rollbacks(present, missing)):
        is_affected = select_clients(rollback) & (rollback.time_ms <= kept_times_ms)
        kept_times_ms[is_affected] = rollback.point_time_ms
        if rollback in missing:
            round_id = rollback.kept_round_id if targets.get(rollback) else np.iinfo(np.int64).max
            is_affected &= round_id <= kept_round_ids
            choices[is_affected], kept_round_ids[is_affected] = missing.index(rollback), round_id
    return [
        (rollback, indexes)
        for index, rollback in enumerate(missing)
        if (indexes := np.flatnonzero(choices == index).tolist())
    ]


def _plan_repetitions(
    federation: Federation, missing: list[LoggedRollback], versions: dict[LoggedRollback, dict[int, int]]
) -> list[tuple[LoggedRollback, RollbackTarget | None, list[Client]]]:
    """Without a target, the backup has none of the replaced models, but a client may still train from one.

    A client needs no new version for that if `versions` tells which of its own were replaced.
    """
    select_clients = functools.cache(functools.partial(scopes.select_clients, federation))
    unknown_indexes = {
        index
        for each in missing
        for index in np.flatnonzero(select_clients(each)).tolist()
        if index not in versions.get(each, ())
    }
    steps, targets = [], {each: _find_target(federation, each) for each in missing}
    for rollback, indexes in assign_clients(
        federation.lifecycle.rollback_log, missing, select_clients, targets
    ):
        target = targets[rollback]
        clients = [federation.clients_by_index[each] for each in indexes if target or each in unknown_indexes]
        steps.append((rollback, target, clients))
    return steps


def _select_clients(target: RollbackTarget, clients: list[Client]) -> RollbackTarget:
    return RollbackTarget(target.round_id, target.time_s, [each.client_id for each in clients])


def _create_expiry_error(name: str) -> ConflictError:
    return ConflictError(
        f"federation {name!r} stays suspended, because its backup has models that a later "
        "rollback replaced, and inputs of the earlier models have expired. Run 'fedkin federation "
        "rollback' with --allow-expired, or pass --skip-rollbacks to serve the backup's models"
    )


def _is_rolled_back(federation: Federation, client: Client) -> bool:
    """Whether a rollback since the restore refuses the client's training."""
    round_id, _ = federation.lifecycle.restore_point or (0, 0.0)
    return any(each.kind == "rollback" and each.round_id > round_id for each in client.replacements)


def _find_target(federation: Federation, rollback: LoggedRollback) -> RollbackTarget | None:
    """Return the point of `rollback`, if the restored state can have models that it replaced.

    Rounds decide. Times can only add a repetition, as for a rollback on another branch of the history.
    """
    round_id, (_, scope) = scopes.find_replaced_round(federation, rollback), decode_scope(rollback)
    if round_id is not None and scope:
        return RollbackTarget(round_id)
    restored_round_id, restored_time_s = federation.lifecycle.restore_point or (0, 0.0)
    is_earlier_round = rollback.point_round_id is None or rollback.point_round_id < restored_round_id
    if round_id is None and not (is_earlier_round and rollback.point_time_ms <= 1000 * restored_time_s):
        return None
    if rollback.point_round_id is None:
        return RollbackTarget(time_s=rollback.point_time_ms / 1000)
    return RollbackTarget(rollback.point_round_id)


def _has_replaced_state(federation: Federation) -> bool:
    return federation.lifecycle.is_replacement and federation.lifecycle.generation == 1


def _check_training_statement(federation: Federation, request: TakeOverRequest, indexes: set[int]) -> None:
    """Repairing damage and undoing training need opposite answers. `indexes` are refused in any case."""
    lifecycle = federation.lifecycle
    if (
        _has_replaced_state(federation)
        and request.discards_training is None
        and not (request.is_rehearsal or lifecycle.is_rehearsal)
        and not all(
            each.index in indexes or _is_rolled_back(federation, each)
            for each in scopes.list_earlier_clients(federation)
        )
    ):
        raise ConflictError(
            f"federation {federation.name!r} stays suspended, because it has replaced a later state, whose "
            "training the clients still hold. After a loss or damage, pass --keep-training to let them "
            "upload it. To undo bad training, pass --discard-training, and they reload the backup's models"
        )


def _check_log(federation: Federation, log: list[LoggedRollback]) -> None:
    """Every later record of the archive has the log, and every later rollback a later time."""
    max_bytes = scopes.get_max_mask_bytes(federation)
    for rollback in log:
        if (size_bytes := len(rollback.compressed_mask)) > max_bytes:
            raise InvalidRequestError(f"a compressed_mask has {size_bytes:,} bytes, above {max_bytes:,}")
        check_logged_time("a rollback", rollback.time_ms)
