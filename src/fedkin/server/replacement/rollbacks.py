"""Plans and starts a rollback. `fedkin.server.replacement.driver` completes it."""

import asyncio
from collections.abc import Iterable, Set
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import FenceRecord, HistoryKey, RollbackLogRecord
from fedkin.ledger.replacement_types import RollbackPoint
from fedkin.ledger.state import Client, Federation, Upload
from fedkin.protocol.errors import (
    ConflictError,
    ExpiredError,
    InvalidRequestError,
    NotFoundError,
    OutcomeUnknownError,
    UnavailableError,
)
from fedkin.protocol.replacement import RollbackPlan, RollbackRequest, RollbackStatus, RollbackTarget
from fedkin.protocol.rollback_log import LoggedRollback
from fedkin.server.operations.admin import AdminService
from fedkin.server.operations.preconditions import Precondition, check_generation
from fedkin.server.replacement.clocks import measure_skew_s
from fedkin.server.replacement.copies import CopyPlan, plan_copy
from fedkin.server.replacement.points import PointFinder
from fedkin.server.replacement.scopes import add_versions, encode_scope
from fedkin.server.replacement.sources import Source, add_unblended_uploads, find_inputs, find_sources
from fedkin.server.runtime.wall_clock import assign_time_ms
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import get_history_id, get_time_ms

MAX_CLOCK_LEAD_S = 60
"""A target may be this far in the future, since the operator's clock is not the node's."""
_MAX_NAMED_CLIENT_COUNT = 5


class Sources(NamedTuple):
    sources: list[Source]
    uploads: dict[int, Upload]
    """Their inputs, by id."""


async def load_sources(
    context: NodeContext, federation: Federation, point: RollbackPoint, clients: Iterable[Client]
) -> Sources:
    """Raises `UnavailableError`."""
    replica, versions = context.replica, {client.index: client.version for client in clients}
    await replica.sync_history()
    replica.check_absence()
    sources = await asyncio.to_thread(find_sources, replica.database.history, federation, point, versions)
    uploads = await asyncio.to_thread(find_inputs, replica.database.history, federation.name, sources)
    sources = await asyncio.to_thread(
        add_unblended_uploads, replica.database.history, federation.name, point, sources, uploads
    )
    if context.state.federations.get(federation.name) is not federation:
        raise UnavailableError(f"this node's state of federation {federation.name!r} was replaced meanwhile")
    return Sources(sources, uploads)


class RollbackService:
    def __init__(self, context: NodeContext, admin: AdminService) -> None:
        self._context = context
        self._admin = admin
        self._lock = asyncio.Lock()
        """A retry waits for the attempt before it, instead of reading the history beside it."""

    async def get_status(self, name: str) -> RollbackStatus:
        return self._describe_status(await self._admin.read_federation(name))

    async def plan_rollback(
        self, name: str, target: RollbackTarget, precondition: Precondition
    ) -> RollbackPlan:
        async with self._lock:
            federation = await self._admin.read_changeable_federation(name, precondition)
            return (await self._create_plan(federation, target))[0]

    async def has_expired_inputs(
        self, name: str, target: RollbackTarget, precondition: Precondition, changed_ids: Set[str]
    ) -> bool:
        """Whether the rollback lacks an input, whatever happens to the clients `changed_ids` before it."""
        async with self._lock:
            federation = await self._admin.read_changeable_federation(name, precondition)
            plan, point, _ = await self._create_plan(federation, target)
            if not (plan.expired_ids and changed_ids):
                return bool(plan.expired_ids)
            clients = [federation.clients[each] for each in plan.expired_ids if each not in changed_ids]
            sources, uploads = await load_sources(self._context, federation, point, clients)
        uploads = {
            key: each
            for key, each in uploads.items()
            if each.client_id not in changed_ids
            and each.sequence > federation.clients[each.client_id].erased_sequence
        }
        return bool(_list_expired_ids(federation, sources, uploads))

    async def start_rollback(
        self, name: str, request: RollbackRequest, precondition: Precondition, *, is_repeated: bool = False
    ) -> RollbackStatus:
        async with self._lock:
            federation = await self._admin.read_changeable_federation(name, precondition)
            job, status = federation.lifecycle.rollback, self._describe_status(federation)
            if job and job.request_id == request.request_id:
                return status
            check_generation(
                f"the last rollback of federation {name!r}", status.generation, request.expected_generation
            )
            if status.pending_count:
                raise ConflictError(f"another rollback of federation {name!r} is not finished")
            history, planned_count = federation.lifecycle.history_key, len(federation.clients)
            plan, point, (sources, uploads) = await self._create_plan(federation, request.target)
            # After a concurrent resumption, `sources` can have clients with new uploads.
            check_generation(
                f"the phase of federation {name!r}", federation.lifecycle.generation, precondition.generation
            )
            mask = np.zeros(len(federation.clients), bool)
            mask[[source.client.index for source in sources]] = True
            if sources and request.target.client_ids is None:
                mask[planned_count:] = True
            client_mask = np.packbits(mask).tobytes()
            # One that changes nothing must not displace others. In a suspension it also covers later clients.
            is_logged = not is_repeated and (sources or federation.lifecycle.phase == "suspended")
            logged = (
                await self._create_log_entry(federation, request, point, client_mask) if is_logged else None
            )
            while True:
                if not request.allows_expired and (
                    expired_ids := plan.expired_ids or _list_expired_ids(federation, sources, uploads)
                ):
                    raise _create_expiry_error(expired_ids)
                record = FenceRecord(
                    name,
                    history,
                    status.generation,
                    request.request_id,
                    point,
                    client_mask,
                    federation.retention.expired_at_s,
                    logged,
                )
                verdict = (await self._context.ledger.commit(record)).verdict
                if verdict is Verdict.APPLIED:
                    if logged and sources:
                        await self._log_versions(federation, history, logged, np.flatnonzero(mask).tolist())
                    return self._describe_status(federation)
                if (
                    verdict is not Verdict.INPUT_EXPIRED
                    or self._context.state.federations.get(name) is not federation
                ):
                    raise UnavailableError(f"the ledger rejected the rollback: {verdict.value}")

    async def _log_versions(
        self, federation: Federation, history: HistoryKey, logged: LoggedRollback, indexes: list[int]
    ) -> None:
        """Without them, a restore from an earlier backup also refuses the training after this rollback."""
        clients = [federation.clients_by_index[index] for index in indexes]
        log = federation.lifecycle.rollback_log
        if self._context.state.cluster.level >= 2 and (completed := add_versions(logged, clients, log)):
            with suppress(UnavailableError, OutcomeUnknownError):
                await self._context.ledger.commit(RollbackLogRecord(federation.name, history, completed))

    async def _create_log_entry(
        self, federation: Federation, request: RollbackRequest, point: RollbackPoint, client_mask: bytes
    ) -> LoggedRollback:
        log, point_time_ms = federation.lifecycle.rollback_log, point.time_ms
        time_ms = max([assign_time_ms(), *(each.time_ms + 1 for each in log)])
        is_restored_state, kept_round_id = _is_restored_state(federation, point.round_id), point.round_id
        if is_restored_state and (restore_point := federation.lifecycle.restore_point):
            kept_round_id = restore_point[0]  # A later backup of the original history has this round too.
        if request.target.round_id is not None and is_restored_state:
            point_time_ms = time_ms  # It undoes none of the rollbacks that the backup lacks.
        elif request.target.round_id is not None:
            uploads = await asyncio.to_thread(
                self._context.replica.database.history.find_uploads, [point.upload_id], federation.name
            )
            times_ms = [int(1000 * upload.received_at_s) for upload in uploads]
            times_ms += [each.time_ms for each in log if each.start_round_id <= point.round_id]
            point_time_ms = max(times_ms, default=0)
        # The log's times tell which rollbacks this one undoes, so they must agree with the rounds.
        undone_times_ms = [each.time_ms - 1 for each in log if each.start_round_id > point.round_id]
        return LoggedRollback(
            request.request_id,
            time_ms,
            0,
            max(0, min([point_time_ms, *undone_times_ms])),
            request.target.round_id,
            request.allows_expired,
            encode_scope(federation, client_mask, request.target.client_ids),
            request.history_id,
            kept_round_id,
        )

    async def _create_plan(
        self, federation: Federation, target: RollbackTarget
    ) -> tuple[RollbackPlan, RollbackPoint, Sources]:
        """The result has only the sources of the clients that get a new version."""
        point = await self._find_point(federation, target)
        found = await load_sources(self._context, federation, point, _select_clients(federation, target))
        all_copies = await asyncio.to_thread(
            list, (plan_copy(federation, source.client, source, found.uploads) for source in found.sources)
        )
        copies = await asyncio.to_thread(
            list, (copy for copy in all_copies if not _is_current_rollback(copy, point))
        )
        changes_upload = any(each.client.upload or each.inputs for each in copies)
        if changes_upload and federation.lifecycle.phase != "suspended":
            # Any other client could blend a discarded upload before the fence.
            changed_indexes = {each.client.index for each in copies}
            copies = [
                each
                for each in all_copies  # A copy of an expired source would replace a model from that point.
                if each.client.index in changed_indexes or not (each.source.is_expired and each.client.model)
            ]
        sources = [copy.source for copy in copies]
        plan = RollbackPlan(
            point.round_id,
            len(sources),
            len(found.sources) - len(sources),
            [each.client.client_id for each in copies if not (each.is_exact or each.has_expired_input)],
            # An earlier rollback with `allows_expired` has not restored the model at this point either.
            [each.client.client_id for each in all_copies if each.has_expired_input],
        )
        inputs = {each.upload_id: each for copy in copies for each in copy.inputs}
        return plan, point, Sources(sources, inputs)

    async def _find_point(self, federation: Federation, target: RollbackTarget) -> RollbackPoint:
        replica, cluster, time_ms = self._context.replica, self._context.state.cluster, get_time_ms()
        last_upload_id, round_id = cluster.last_upload_id, federation.get_round_id(cluster.position)
        if (target.round_id is None) == (target.time_s is None):
            raise InvalidRequestError("exactly one of round_id and time_s must be set")
        if (target.round_id or 0) > round_id:
            raise InvalidRequestError(f"round_id {target.round_id} is after the current round, {round_id}")
        if (lead_s := (target.time_s or 0) - time_ms / 1000) > MAX_CLOCK_LEAD_S:
            raise InvalidRequestError(f"the time is {lead_s:,.0f} s in the future: check its time zone")
        has_backfill = federation.lifecycle.pending_backfill
        await replica.sync_history()
        skew_s = 0.0 if target.time_s is None else await measure_skew_s(self._context, target.time_s)
        finder = PointFinder(replica.database.history, federation, last_upload_id, round_id)
        point = await asyncio.to_thread(finder.find_point, target, skew_s)
        if has_backfill and not _is_restored_state(federation, point.round_id):
            raise ConflictError(
                f"federation {federation.name!r} still lacks old uploads and lineages of its move or "
                "restore: let that command finish, or repeat it"
            )
        return point

    def _describe_status(self, federation: Federation) -> RollbackStatus:
        history_id = get_history_id(self._context.config.cluster_id, self._context.state, federation)
        if not (job := federation.lifecycle.rollback):
            return RollbackStatus(history_id)
        return RollbackStatus(
            history_id,
            job.generation,
            job.point.round_id,
            job.client_count,
            job.pending_count,
            job.inexact_count,
        )


def _is_restored_state(federation: Federation, round_id: int) -> bool:
    """Whether `round_id` keeps all that a suspended federation was restored with."""
    restored_round_id, _ = federation.lifecycle.restore_point or (0, 0.0)
    return federation.lifecycle.phase == "suspended" and round_id >= restored_round_id


def _select_clients(federation: Federation, target: RollbackTarget) -> list[Client]:
    if target.client_ids is None:
        return federation.clients_by_index
    if unknown_ids := set(target.client_ids) - federation.clients.keys():
        raise NotFoundError(
            f"{len(unknown_ids):,} of client_ids are not enrolled in federation {federation.name!r}, "
            f"such as {min(unknown_ids)!r}"
        )
    return [federation.clients[client_id] for client_id in target.client_ids]


def _is_current_rollback(copy: CopyPlan, point: RollbackPoint) -> bool:
    """Whether the client is unchanged since a rollback to the same source, which had all inputs of `copy`."""
    client, source, model = copy.client, copy.source, copy.client.model
    input_ids = set(model.get_upload_ids() if model else ())
    source_ids = source.model.get_upload_ids() if source.model else []
    source_ids += [source.upload.upload_id] if source.upload else []
    has_same_inputs = {each.upload_id for each in copy.inputs} <= input_ids <= set(source_ids)
    lacks_profile = copy.own_upload and not client.upload  # An input was unreadable.
    # The version of an expired source is only a bound, which several points share.
    may_be_source = source.is_expired and max(input_ids, default=0) <= point.upload_id
    return (
        (has_same_inputs or may_be_source)
        and not lacks_profile
        and any(
            (last.kind, last.version, last.sequence) == ("rollback", client.version, client.highest_sequence)
            and (
                last.source_version == source.version
                or (source.is_expired and last.is_initial and not (last.source_version or last.is_exact))
            )
            for last in client.replacements[-1:]
        )
    )


def _list_expired_ids(federation: Federation, sources: list[Source], uploads: dict[int, Upload]) -> list[str]:
    """Return the clients whose lineage or one of whose inputs among `uploads` has expired since the plan."""
    retention = federation.retention
    expired_ids = {upload_id for upload_id in uploads if not retention.is_retained(upload_id)}
    return [
        client.client_id
        for client, version, model, *_, upload in sources
        if (upload and upload.upload_id in expired_ids)
        or (
            model
            and (
                (expired_ids and not expired_ids.isdisjoint(model.get_upload_ids()))
                or (model.round_id <= retention.history_horizon and version != client.version)
            )
        )
    ]


def _create_expiry_error(client_ids: list[str]) -> ExpiredError:
    return ExpiredError(
        f"nothing was changed, because inputs of the models of {len(client_ids):,} clients at that point "
        f"have expired, such as {', '.join(client_ids[:_MAX_NAMED_CLIENT_COUNT])}. Choose a later point, or "
        "pass --allow-expired to blend their remaining inputs"
    )
