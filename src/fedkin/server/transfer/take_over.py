"""Resumes a suspended federation with the changes in the archive, as its new owner or as a rehearsal."""

import asyncio
import itertools
from collections.abc import Mapping, Set
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from fedkin.attention import validate_settings
from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S
from fedkin.ledger.records import ChainClaimRecord, PhaseRecord, SettingsRecord
from fedkin.ledger.state import Client, Federation
from fedkin.object_store import ObjectStore, ObjectStoreError
from fedkin.protocol.admin import MAX_CREDENTIAL_COUNT, CredentialState
from fedkin.protocol.archive import (
    IDENTITY_KEY,
    ArchivedCredential,
    ControlRecord,
    TakeOverPlan,
    TakeOverRequest,
    TakeOverResult,
    WriterProgress,
)
from fedkin.protocol.errors import ConfigurationError, ConflictError, PermissionDeniedError, UnavailableError
from fedkin.protocol.messages import Receipt
from fedkin.protocol.rollback_log import list_missing_rollbacks
from fedkin.protocol.take_over import check_statements, list_changed_settings, merge_settings
from fedkin.protocol.transfer import ARCHIVE_SOURCE_MARKER, COUNTER_MARGIN, PhaseStatus, get_cluster_id
from fedkin.server.archive.archiver import Archiver
from fedkin.server.archive.chains import may_be_rehearsal
from fedkin.server.archive.comparison import compare_with_chain, list_edited_settings
from fedkin.server.archive.objects import RESET_ADVICE, ArchiveContentError
from fedkin.server.archive.owners import OwnerMonitor, find_other_owner
from fedkin.server.archive.writer import read_progress
from fedkin.server.node import Node
from fedkin.server.operations.preconditions import Precondition, check_generation
from fedkin.server.replacement.repetition import RollbackRepeater, read_archived_logs
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import (
    compute_counter_floor,
    create_phase_status,
    create_rehearsal_origin_id,
    get_history_id,
    has_archive,
    has_rehearsal_origin,
)
from fedkin.server.state.visibility import filter_archive_error

_ARCHIVE_TIMEOUT_S = 10.0


class BackupReader(Protocol):
    """See `fedkin.server.backup.later_changes`, whose package depends on this one."""

    async def find_later_upload(
        self, context: NodeContext, store: ObjectStore, federation: Federation, origin_id: str
    ) -> Receipt | None: ...

    async def find_unarchived_sequences(
        self, context: NodeContext, store: ObjectStore, federation: Federation, origin_id: str
    ) -> dict[str, int]: ...

    async def find_later_renewals(
        self, store: ObjectStore, name: str, origin_id: str, states: Mapping[str, CredentialState]
    ) -> dict[str, CredentialState]: ...


class _Findings(NamedTuple):
    plan: TakeOverPlan
    states: Mapping[str, CredentialState] = {}
    archived_override_ids: Set[str] = frozenset()
    origin_id: str = ""
    progress: WriterProgress | None = None
    """Of the writer of `plan.head`."""


class TakeOverService:
    def __init__(self, node: Node, backups: BackupReader) -> None:
        self._backups = backups
        self._node = node
        self._context = node.context
        self._owners = OwnerMonitor()
        self._repeater = RollbackRepeater(node.context, node.admin)

    async def get_plan(self, name: str, *, is_rehearsal: bool) -> TakeOverPlan:
        federation = await self._node.admin.read_federation(name)
        return (await self._create_plan(federation, is_rehearsal)).plan

    async def resume_federation(
        self, name: str, request: TakeOverRequest, precondition: Precondition, *, may_set_quotas: bool = False
    ) -> TakeOverResult:
        """Every step can be repeated, and the federation serves only after the last one."""
        context, federation = self._context, await self._node.admin.read_federation(name)
        precondition.check_history(context, federation)
        lifecycle = federation.lifecycle
        is_resumed = (lifecycle.phase, lifecycle.generation) == ("active", request.expected_generation + 1)
        if not is_resumed or (request.is_rehearsal and not lifecycle.is_rehearsal):
            history_id = get_history_id(context.config.cluster_id, context.state, federation)
            precondition = Precondition(precondition.is_abandoned, history_id, request.expected_generation)
            await self._run_steps(name, request, precondition, may_set_quotas)
        federation = context.registry.get_runtime(name).federation
        status = create_phase_status(context.config, context.state, federation)
        return TakeOverResult(status, self._node.credentials.list_dependent_ids(name))

    async def check_replacement(
        self, name: str, history_id: str, credential_time_ms: int | None
    ) -> int | None:
        """As `check_removal`, if the federation has `history_id`."""
        await self._node.admin.wait_until_current()
        context, federation = self._context, self._context.state.federations.get(name)
        if federation and get_history_id(context.config.cluster_id, context.state, federation) == history_id:
            return await self.check_removal(name, credential_time_ms, is_deletion=False)
        return credential_time_ms

    async def check_removal(
        self, name: str, credential_time_ms: int | None, *, is_deletion: bool
    ) -> int | None:
        """Raise if the deletion or replacement of an unowned copy would lose an acknowledged change.

        Return the `credential_time_ms` that the removal must expect, which is the caller's if it has one.
        """
        if not (federation := self._context.state.federations.get(name)):
            return credential_time_ms
        status = create_phase_status(self._context.config, self._context.state, federation)
        if status.phase != "suspended" or status.archive_state not in ("unowned", "none"):
            return credential_time_ms
        client_ids, setting_names = (
            _list_changed_clients(federation),
            list_edited_settings(federation, status),
        )
        rollbacks = [each for each in status.rollback_log if each.history_id == status.history_id]
        if credential_time_ms is None:
            credential_time_ms = status.credential_time_ms
        elif status.archive_state == "none":  # The caller has saved those that it can.
            saved_ids = set(
                federation.clients if status.has_served else federation.lifecycle.overriding_client_ids
            )
            client_ids = [each for each in client_ids if each not in saved_ids]
            if status.has_served:
                rollbacks, setting_names = [], [] if is_deletion else setting_names
        if not (client_ids or setting_names or rollbacks or is_deletion):
            return credential_time_ms
        plan, archived_states, archived_override_ids, *_ = await self._create_plan(
            federation, is_rehearsal=False
        )
        if plan.chain_state == "unreachable":
            raise UnavailableError(
                f"federation {name!r} is unchanged, since the archive is unreachable: {plan.cause}"
            )
        if plan.is_owner_running:  # Only this copy can be meant, and it has completed no change.
            return credential_time_ms
        client_ids = [
            each
            for each in client_ids
            if not _is_change_archived(
                federation, each, archived_states.get(each), each in archived_override_ids
            )
        ]
        if later := plan.later_settings:  # An interrupted resumption may have repeated them.
            differing_names = list_changed_settings(federation.settings, later)
            setting_names = [each for each in setting_names if each in differing_names]
        if client_ids:
            reason = f"only this copy has the changes of {len(client_ids):,} clients, such as {client_ids[0]}"
        elif setting_names:
            reason = f"only this copy has the change of {', '.join(setting_names)}"
        elif list_missing_rollbacks(plan.head.rollback_log if plan.head else [], rollbacks):
            reason = "only this copy has the rollback of its models"
        elif is_deletion and plan.head and plan.head.phase in ("active", "suspended"):
            reason = (
                "this copy cannot record its deletion, so the continuous backup and the tokens would stay"
            )
        else:
            return credential_time_ms
        raise ConflictError(
            f"federation {name!r} was not {'deleted' if is_deletion else 'replaced'}, because {reason}. "
            f"First run 'fedkin federation resume {name}', or with --rehearsal if only this copy is meant"
            + ". To keep the archive's later uploads, pass --rehearsal, restore, and then repeat the change"
            * bool(plan.later_upload)
        )

    async def _run_steps(
        self, name: str, request: TakeOverRequest, precondition: Precondition, may_set_quotas: bool
    ) -> None:
        federation = self._get_suspended_federation(name, precondition)
        settings, settings_generation = federation.settings, federation.settings_generation
        lifecycle, history_key = federation.lifecycle, federation.lifecycle.history_key
        if has_rehearsal_origin(lifecycle.origin_id) and not lifecycle.is_rehearsal:
            request = replace(request, is_rehearsal=True)
        plan, states, archived_override_ids, origin_id, _ = await self._create_plan(
            federation, request.is_rehearsal
        )
        is_real = not (request.is_rehearsal or federation.lifecycle.is_rehearsal)
        writer_id = self._context.state.cluster.archive.writer_id
        if is_real:
            check_statements(name, plan, request)
            is_foreign = plan.head and plan.head.writer_id != writer_id
            if is_foreign and request.expected_record_count not in (None, plan.record_count):
                raise ConflictError(
                    f"federation {name!r} has changed in the archive meanwhile: repeat the command"
                )
        elif not lifecycle.is_rehearsal and self._is_owner(federation, plan):
            raise ConflictError(  # A rehearsal would detach the only real copy for good.
                f"this cluster owns federation {name!r}, so it cannot become a rehearsal: check the admin "
                "file, or resume it without --rehearsal"
            )
        later_settings = merge_settings(settings, plan, request.later_settings)
        quotas = {(each.share, each.max_storage_bytes) for each in (settings, later_settings)}
        if len(quotas) > 1 and not (may_set_quotas or plan.later_settings):
            raise PermissionDeniedError("share and max_storage_bytes need an owner of the whole cluster")
        if later_settings != settings:
            validate_settings(later_settings)
        archiver, head = self._node.archive.archiver, plan.head
        archived_logs = (
            await read_archived_logs(archiver.objects, federation, head) if archiver and head else []
        )
        changed_ids = {*request.pending_client_ids, *plan.changes}
        changed_ids.update(
            key for key, each in states.items() if each.partition != federation.get_credential(key).partition
        )
        await self._repeater.check_request(federation, archived_logs, request, precondition, changed_ids)
        if request.is_dry_run:
            return
        if later_settings != settings:  # It comes first, since a partition change raises the generation too.
            record = SettingsRecord(name, settings_generation, later_settings, history_key)
            await self._node.admin.commit_record(record)
        skipped_ids = set(request.skipped_erasure_ids)
        items = (
            (client_id, replace(state, erased_time_ms=0) if client_id in skipped_ids else state)
            for client_id, state in states.items()
        )
        while batch := dict(itertools.islice(items, MAX_CREDENTIAL_COUNT)):
            await self._node.credentials.repeat_changes(name, batch, precondition, archived_override_ids)
        federation = self._get_suspended_federation(name, precondition)
        await self._repeater.prepare_models(federation, archived_logs, request, precondition)
        if is_real and (archiver := self._node.archive.archiver):
            await self._claim_chain(archiver, name, origin_id, plan.record_count, precondition)
        lifecycle = self._get_suspended_federation(name, precondition).lifecycle
        starts_rehearsal = request.is_rehearsal and not lifecycle.is_rehearsal
        floor = max(_compute_floor(plan), request.min_counter_floor, lifecycle.history_start_ms + 1)
        await self._node.admin.commit_record(
            PhaseRecord(
                name,
                lifecycle.generation,
                "active",
                None,
                floor,
                history=lifecycle.history_key,
                rehearsal_origin_id=create_rehearsal_origin_id(federation) if starts_rehearsal else "",
            )
        )

    def _get_suspended_federation(self, name: str, precondition: Precondition) -> Federation:
        federation = self._context.registry.get_runtime(name).federation
        precondition.check_history(self._context, federation)
        lifecycle = federation.lifecycle
        if lifecycle.phase != "suspended":
            raise ConflictError(f"federation {name!r} is {lifecycle.phase}, expected suspended")
        check_generation(f"the phase of federation {name!r}", lifecycle.generation, precondition.generation)
        return federation

    async def _create_plan(self, federation: Federation, is_rehearsal: bool) -> _Findings:
        """With `is_rehearsal`, it does not check whether another owner runs."""
        context, archiver = self._context, self._node.archive.archiver
        try:
            findings = await self._read_archive(federation, is_rehearsal)
            status = create_phase_status(context.config, context.state, federation)
            plan = _add_changes(federation, findings)
            plan = replace(plan, kept_setting_names=list_edited_settings(federation, status))
            if archiver and (head := plan.head):
                plan = await compare_with_chain(
                    archiver.objects, context.state, federation, status, plan, head
                )
            if plan.chain_state != "unreachable" and not federation.lifecycle.is_rehearsal:
                plan = await self._add_owner(federation, findings._replace(plan=plan), is_rehearsal)
            may_be_outdated = status.has_served or (
                status.phase == "suspended" and ARCHIVE_SOURCE_MARKER in (status.source_id or "")
            )
            if archiver and may_be_outdated and plan.head and plan.head.phase != "deleted":
                store, origin_id = archiver.objects.store, findings.origin_id
                receipt = await self._backups.find_later_upload(context, store, federation, origin_id)
                plan = replace(plan, later_upload=receipt)
        except (ObjectStoreError, ArchiveContentError, ConfigurationError) as error:
            return _Findings(TakeOverPlan("unreachable", filter_archive_error(str(error))))
        lifecycle = federation.lifecycle  # Only the suspension that ends the import needs the statement.
        omissions = lifecycle.imported.omissions if lifecycle.imported and lifecycle.generation == 1 else []
        text = next((each.description for each in omissions if each.is_required), "")
        has_replaced = lifecycle.is_replacement and lifecycle.generation == 1
        plan = replace(plan, required_omission=text, needs_training_statement=has_replaced)
        return findings._replace(plan=replace(plan, cause=filter_archive_error(plan.cause)))

    def _is_owner(self, federation: Federation, plan: TakeOverPlan) -> bool:
        """Whether this cluster has served the real federation last, and has no sign of being a copy."""
        context, lifecycle = self._context, federation.lifecycle
        if lifecycle.chain and lifecycle.chain.is_resuming:  # An interrupted take-over can be given up.
            return False
        if head := plan.head:
            is_own = head.writer_id == context.state.cluster.archive.writer_id
            return is_own and head.phase in ("active", "suspended")
        if lifecycle.chain:
            return True
        if has_rehearsal_origin(lifecycle.origin_id) or may_be_rehearsal(
            context.config.cluster_id, federation
        ):
            return False
        return _was_served_last(federation, create_phase_status(context.config, context.state, federation))

    async def _add_owner(
        self, federation: Federation, findings: _Findings, is_rehearsal: bool
    ) -> TakeOverPlan:
        plan, progress = findings.plan, findings.progress
        context, head, archiver = self._context, plan.head, self._node.archive.archiver
        if head and self._is_other_cluster(head, progress):
            if federation.lifecycle.is_fenced:
                plan = replace(plan, unconfirmed_erasure_ids=plan.erased_ids)
            if archiver and federation.lifecycle.phase == "suspended" and not federation.lifecycle.hand_over:
                sequences = await self._backups.find_unarchived_sequences(
                    context, archiver.objects.store, federation, findings.origin_id
                )
                plan = replace(plan, unarchived_sequences=sequences)
        owner = find_other_owner(context.config, context.state, federation, head, progress)
        if not owner and plan.lacks_history:  # The chain says nothing about the backup's cluster.
            owner, progress = find_other_owner(context.config, context.state, federation, None, None), None
        if not owner:
            return plan
        origin_id = federation.lifecycle.origin_id
        is_running = not is_rehearsal and await owner.is_serving(federation.name, origin_id)
        if not (is_rehearsal or is_running) and archiver and progress and head and head.phase == "active":
            is_running = await self._owners.is_running(archiver.objects, head.writer_id, progress)
        return replace(plan, other_owner=owner.describe(), is_owner_running=is_running)

    def _is_other_cluster(self, head: ControlRecord, progress: WriterProgress | None) -> bool:
        """Whether `head` is no record of this cluster before a rollback. A clone has only other addresses."""
        addresses = {each.get_address(each.http_port) for each in self._context.peers.members}
        has_other_addresses = bool(progress and addresses.isdisjoint(progress.node_addresses or addresses))
        return has_other_addresses or get_cluster_id(head.history_id) != self._context.config.cluster_id

    async def _read_archive(self, federation: Federation, is_rehearsal: bool) -> _Findings:
        if not has_archive(self._context.config, self._context.state):
            return _Findings(TakeOverPlan("no_archive"))
        if federation.lifecycle.is_rehearsal:
            return _Findings(TakeOverPlan("no_chain"))
        if not (archiver := self._node.archive.archiver):
            return _Findings(TakeOverPlan("unreachable", self._node.archive.error))
        # The federation that a restore has replaced may have records left.
        if await self._node.archive.wait_until_archived(federation.name, _ARCHIVE_TIMEOUT_S) == "pending":
            return _Findings(TakeOverPlan("unreachable", self._node.archive.describe_errors(federation.name)))
        return await self._read_chain(archiver, federation, is_rehearsal)

    async def _read_chain(self, archiver: Archiver, federation: Federation, is_rehearsal: bool) -> _Findings:
        objects, chain = archiver.objects, federation.lifecycle.chain
        written_count = chain.next_index if chain else 0
        if not is_rehearsal:
            await archiver.probe_archive()
            await archiver.writer.detect_rollback()  # A clone must not pass for the owner.
        origin_id = await objects.find_origin_id(federation, self._context.config.cluster_id)
        content = await objects.read_chain(federation.name, origin_id)
        if content.record_count < written_count:
            raise ArchiveContentError(f"the archive lacks this cluster's last records. {RESET_ADVICE}")
        if not (head := content.head):
            count = content.record_count
            plan = TakeOverPlan("incomplete" if count else "no_chain", content.defect, count)
            return _Findings(plan, origin_id=origin_id)
        imported = federation.lifecycle.imported
        if imported and imported.source_id == head.history_id and head.location:
            is_destination = head.location.cluster_id == self._context.config.cluster_id
            head = replace(head, location=None) if is_destination else head  # No other cluster has served.
        progress = await read_progress(objects, head.writer_id)
        if not progress or progress.identity_time_ns != await objects.store.get_change_time_ns(IDENTITY_KEY):
            content.defect = "the archive is a copy, and the original may have later records"
        elif progress.s3_url not in ("", objects.s3_url):
            content.defect = f"it may be an outdated copy of {progress.s3_url}, to which the owner wrote"
        plan = TakeOverPlan(
            "incomplete" if content.defect else "complete",
            content.defect,
            content.record_count,
            replace(head, credentials={}),
            last_write_time_ms=max(head.time_ms, progress.time_ms if progress else 0),
        )
        states = {
            client_id: convert_credential(credential, federation.clients.get(client_id))
            for client_id, credential in content.credentials.items()
        }
        if head.settings.token_lifetime_s and federation.lifecycle.phase == "suspended" and not chain:
            states |= await self._backups.find_later_renewals(
                objects.store, federation.name, origin_id, states
            )
        history_id = get_history_id(self._context.config.cluster_id, self._context.state, federation)
        override_ids = await objects.find_archived_overrides(federation, origin_id, history_id)
        return _Findings(plan, states, override_ids, origin_id, progress)

    async def _claim_chain(
        self, archiver: Archiver, name: str, origin_id: str, record_count: int, precondition: Precondition
    ) -> None:
        """Return once the archive has all credentials, in records that directly follow those read."""
        context, archive = self._context, self._node.archive
        for _ in range(round(_ARCHIVE_TIMEOUT_S / HEARTBEAT_INTERVAL_S)):
            await archiver.attach_archive()
            if context.state.cluster.archive.archive_id:
                break
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        await archive.wait_until_archived(name, _ARCHIVE_TIMEOUT_S)
        lifecycle = self._get_suspended_federation(name, precondition).lifecycle
        archive_id, chain = context.state.cluster.archive.archive_id, lifecycle.chain
        if archive_id and not (chain and chain.is_resuming and record_count <= chain.next_index):
            index = max(record_count, chain.next_index if chain else 0)
            await context.ledger.commit(
                ChainClaimRecord(
                    name, archive_id, lifecycle.generation, index, lifecycle.history_key, origin_id
                )
            )
        if await archive.wait_until_archived(name, _ARCHIVE_TIMEOUT_S) != "archived":
            cause = (
                archive.describe_errors(name) or "the write is not finished, or another cluster came first"
            )
            raise UnavailableError(f"federation {name!r} was not taken over in the archive yet: {cause}")


def convert_credential(credential: ArchivedCredential, client: Client | None) -> CredentialState:
    """An erasure by release 0.2.0 that `client` lacks gets the earliest time."""
    is_erasure_missing = credential.erased_sequence > (client.erased_sequence if client else 0)
    erased_time_ms = credential.erased_time_ms or int(is_erasure_missing)
    return CredentialState(
        credential.time_ms,
        credential.generation,
        credential.token_hash,
        erased_time_ms,
        credential.partition,
        credential.partition_time_ms,
        credential.erasure_floor_version,
    )


def _add_changes(federation: Federation, findings: _Findings) -> TakeOverPlan:
    changes, erased_ids = {}, []
    overriding_ids = set(federation.lifecycle.overriding_client_ids) - findings.archived_override_ids
    for client_id, state in findings.states.items():
        current = federation.get_credential(client_id)
        latest = current.add_logged_state(state, client_id in overriding_ids)
        if is_erased := latest.erased_time_ms > current.erased_time_ms:
            erased_ids.append(client_id)
        if is_erased or latest.token_hash != current.token_hash or client_id not in federation.clients:
            changes[client_id] = latest
    return replace(findings.plan, changes=changes, erased_ids=sorted(erased_ids))


def _list_changed_clients(federation: Federation) -> list[str]:
    """Return those that were enrolled, rotated, revoked, erased or repartitioned during the suspension."""
    lifecycle = federation.lifecycle
    summary = lifecycle.imported.summary if lifecycle.imported else None
    start_ms = max(lifecycle.history_start_ms, summary.credential_time_ms if summary else 0)
    moved_ids = (each.client_id for each in federation.clients_by_index if each.partition_time_ms > start_ms)
    enrolled_ids = (
        each.client_id
        for each in federation.clients_by_index[summary.client_count if summary else 0 :]
        if not (each.credential_time_ms or each.upload)
        and each.restore_mark
        and each.restore_mark.is_enrolled_later
    )
    return sorted({*lifecycle.overriding_client_ids, *moved_ids, *enrolled_ids})


def _is_change_archived(
    federation: Federation, client_id: str, archived: CredentialState | None, is_override_archived: bool
) -> bool:
    """So is an enrollment during an earlier suspension, and a revocation that the owner has repeated."""
    if not archived:
        return False
    current = federation.get_credential(client_id)
    if client_id not in federation.lifecycle.overriding_client_ids:
        return archived.merge(current) == archived
    has_credential = is_override_archived or not (current.token_hash or archived.token_hash)
    current = replace(current, time_ms=archived.time_ms, generation=archived.generation)
    return has_credential and archived.merge(current) == archived


def _was_served_last(federation: Federation, status: PhaseStatus) -> bool:
    """Whether an administrator has suspended it here, or has replaced it by this cluster's own backup."""
    lifecycle = federation.lifecycle
    if lifecycle.hand_over or lifecycle.suspended_location:
        return False
    if not status.has_served:
        return lifecycle.is_replacement and get_cluster_id(status.source_id or "") == status.cluster_id
    # A suspension for copied disks does not raise the floor to the start of its history.
    return lifecycle.history_start_ms == lifecycle.counter_floor


def _compute_floor(plan: TakeOverPlan) -> int:
    """Return a number above every version of the last owner, even if its clock was ahead of this node's."""
    time_ms = max(compute_counter_floor(), plan.last_write_time_ms)
    last_floor = plan.head.counter_floor if plan.head else 0
    return time_ms if time_ms > last_floor else last_floor + COUNTER_MARGIN
