"""Checks what an import sends, stores its payloads and commits its rows. Every step can be repeated."""

import asyncio
import itertools

from msgspec.structs import replace

from fedkin.ledger.records import (
    BackfillStartRecord,
    HistoryKey,
    ImportPageRecord,
    ImportRowsRecord,
    ImportUploadsRecord,
    TokenRevocationRecord,
)
from fedkin.ledger.rules.ages import find_age
from fedkin.ledger.rules.backfill import list_position_marks
from fedkin.ledger.rules.export_checks import check_export_definition, decode_rows
from fedkin.ledger.rules.imports import check_rows
from fedkin.ledger.state import Federation, ImportProgress
from fedkin.protocol.errors import ConflictError
from fedkin.protocol.schema import compute_digest, view_bytes
from fedkin.protocol.transfer import (
    ExportBase,
    ExportDefinition,
    ImportStatus,
    PageRows,
    UploadBatch,
    check_import_level,
    get_backup_history_id,
    is_same_import,
)
from fedkin.server.node import Node
from fedkin.server.operations.admin import create_deletion_record
from fedkin.server.operations.preconditions import Precondition
from fedkin.server.state.phases import get_history_id
from fedkin.server.transfer.conversion import check_required_uploads, convert_rows
from fedkin.server.transfer.import_steps import (
    commit_import_record,
    encode_rows,
    reject_invalid,
    store_uploads,
    wait_for_upload,
)


class Importer:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._context = node.context

    async def start_import(
        self,
        definition: ExportDefinition,
        replaced_history_id: str,
        precondition: Precondition,
        credential_time_ms: int | None = None,
        *,
        skipped_claim_index: int | None = None,
    ) -> ImportStatus:
        """Create the federation in the phase `importing`, or return the progress of the same import.

        A replacement is a conflict if `credential_time_ms` is not that of the replaced federation. Unless
        that is an unfinished import, pass the result of `TakeOverService.check_replacement`.
        """
        with reject_invalid():
            shapes = await asyncio.to_thread(check_export_definition, definition)
        await self._node.admin.wait_until_current()
        name, source_id, state = definition.name, definition.source_id, self._context.state
        check_import_level(definition, state.cluster.level)
        old, deletions = state.federations.get(name), []
        precondition.check_history(self._context, old)
        if old and (self._get_history_id(old) == replaced_history_id or _is_outdated(old, definition)):
            deletions = [replace(create_deletion_record(old), expected_credential_time_ms=credential_time_ms)]
            _check_same_origin(old, definition)
        if old and deletions and (extended := _add_later_shapes(definition, old)):
            with reject_invalid():
                shapes = await asyncio.to_thread(check_export_definition, definition := extended)
        if deletions or not old:
            await self._revoke_ambiguous_tokens(definition, old)
            payload, settings = view_bytes(definition.initial_payload), definition.settings
            await self._node.admin.commit_creation(
                name,
                shapes.get_schema(shapes.newest_index).declared,
                payload,
                settings,
                definition.origin_id,
                definition.sketch_seed,
                source_id,
                deletions,
                definition.restore_branches,
                definition.earlier_shapes,
                definition.source_endpoints,
                skipped_claim_index,
            )
        federation = self._context.registry.get_runtime(name).federation
        if (progress := self._get_progress(name, federation.lifecycle.history_key)).source_id != source_id:
            raise ConflictError(
                f"federation {name!r} already exists in this cluster, as an unfinished import from another "
                "source: finish it, or end it with 'move --cancel' or 'fedkin federation delete' here"
            )
        if definition.base and not (progress.last_source_upload_id or progress.summary):
            await self._start_backfill(federation, definition.base)
            progress = self._get_progress(name, federation.lifecycle.history_key)
        history_id = self._get_history_id(federation)
        return ImportStatus(source_id, progress.last_source_upload_id, progress.cursor, history_id)

    async def import_uploads(self, name: str, batch: UploadBatch, precondition: Precondition) -> None:
        """Concurrent batches store their payloads in parallel, and then commit in order."""
        history = (await self._read_federation(name, precondition)).lifecycle.history_key
        last_id = self._get_progress(name, history).last_source_upload_id
        uploads = [upload for upload in batch.uploads if upload.upload_id > last_id]
        imported = await store_uploads(self._node, name, batch, uploads)
        await wait_for_upload(
            self._context,
            batch.after_upload_id,
            lambda: self._get_progress(name, history).last_source_upload_id,
        )
        await commit_import_record(
            self._context, ImportUploadsRecord(name, batch.after_upload_id, imported, history)
        )

    async def import_rows(self, name: str, rows: PageRows, precondition: Precondition) -> None:
        """A page counts as complete, which permits the import's end, only if every model can be served."""
        federation = await self._read_federation(name, precondition)
        history = federation.lifecycle.history_key
        replica, progress = self._context.replica, self._get_progress(name, history)
        base_upload_id = backfill.base.upload_id if (backfill := federation.lifecycle.backfill) else 0
        with reject_invalid():
            if rows.summary.extension_count > len(federation.definition.earlier_shapes):
                raise ValueError("the federation was extended after the start of its export")
            models, clients = await asyncio.to_thread(decode_rows, name, federation.settings, rows)
            await replica.sync_history()
            models, clients = await asyncio.to_thread(
                convert_rows, replica.database.history, name, progress, base_upload_id, models, clients
            )
            check_rows(federation, [], clients)
        # A lineage expires by its position here, so each age needs an entry of its own.
        for age_s, run in itertools.groupby(models, lambda each: find_age(rows.model_ages, each.round_id)):
            for group in encode_rows(list(run)):
                await commit_import_record(self._context, ImportRowsRecord(name, group, [], history, age_s))
        for group in encode_rows(clients):
            await commit_import_record(self._context, ImportRowsRecord(name, [], group, history))
        if rows.is_complete:
            await self._check_complete(name, rows.summary.client_count)
        await commit_import_record(
            self._context,
            ImportPageRecord(
                name, rows.summary, rows.next_cursor, rows.is_complete, history, rows.upload_ages
            ),
        )

    async def _revoke_ambiguous_tokens(self, definition: ExportDefinition, old: Federation | None) -> None:
        """Without an `origin_id`, only the backup's history shows that the named tokens are its own."""
        backup_id = get_backup_history_id(definition.source_id)
        if definition.origin_id or (old and is_same_import(self._get_history_id(old), backup_id)):
            return
        for token in list(self._context.state.cluster.tokens.values()):
            if (token.federation, token.origin_id, token.is_revoked) == (definition.name, "", False):
                await self._context.ledger.commit(TokenRevocationRecord(token.token_hash))

    async def _start_backfill(self, federation: Federation, base: ExportBase) -> None:
        """Empty records advance the log past the positions that the old lineages will get."""
        context, name, history = self._context, federation.name, federation.lifecycle.history_key
        end_position = federation.lifecycle.import_position + list_position_marks(base)[-1].reserved_count
        while context.state.cluster.position < end_position:
            await commit_import_record(context, ImportRowsRecord(name, [], [], history))
        await commit_import_record(context, BackfillStartRecord(name, base, history))

    async def _check_complete(self, name: str, client_count: int) -> None:
        replica = self._context.replica
        await replica.sync_history()
        clients = self._context.registry.get_runtime(name).federation.clients_by_index.copy()
        with reject_invalid():
            if len(clients) != client_count:
                raise ValueError(f"it has {len(clients)} clients, expected {client_count}")
            await asyncio.to_thread(check_required_uploads, replica.database.history, name, clients)

    async def _read_federation(self, name: str, precondition: Precondition) -> Federation:
        federation = await self._node.admin.read_federation(name)
        precondition.check_history(self._context, federation)
        return federation

    def _get_history_id(self, federation: Federation) -> str:
        return get_history_id(self._context.config.cluster_id, self._context.state, federation)

    def _get_progress(self, name: str, history: HistoryKey) -> ImportProgress:
        lifecycle = self._context.registry.get_runtime(name).federation.lifecycle
        if lifecycle.history_key != history:
            raise ConflictError(f"the import of federation {name!r} was replaced meanwhile")
        if lifecycle.phase != "importing" or not lifecycle.imported:
            raise ConflictError(
                f"federation {name!r} already exists in this cluster, and is {lifecycle.phase}"
            )
        return lifecycle.imported


def _check_same_origin(replaced: Federation, definition: ExportDefinition) -> None:
    """A replacement is no deletion in the archive, so the backup of an unrelated federation would stay."""
    origin_id = replaced.lifecycle.origin_id
    if replaced.lifecycle.chain and origin_id and definition.origin_id not in ("", origin_id):
        raise ConflictError(
            f"the backup is of another federation than {replaced.name!r} here, which only has the same name: "
            "to replace that one, run 'fedkin federation delete' first"
        )


def _add_later_shapes(definition: ExportDefinition, replaced: Federation) -> ExportDefinition | None:
    """Return `definition` with the extensions that only `replaced` has. Its clients still upload in those."""
    later, count = replaced.definition, len(definition.earlier_shapes)
    if (
        (replaced.lifecycle.origin_id, replaced.settings.encoding)
        != (definition.origin_id, definition.settings.encoding)
        or len(later.earlier_shapes) <= count
        or later.earlier_shapes[:count] != definition.earlier_shapes
        or later.earlier_shapes[count].tensors != definition.tensors
        or later.earlier_shapes[count].initial_digest != compute_digest(definition.initial_payload)
    ):
        return None
    return replace(
        definition,
        tensors=later.tensors,
        initial_payload=later.initial_payload,
        earlier_shapes=later.earlier_shapes,
    )


def _is_outdated(federation: Federation, definition: ExportDefinition) -> bool:
    """Whether it is an unfinished import of the same source, which has been extended since."""
    lifecycle = federation.lifecycle
    return (
        lifecycle.phase == "importing"
        and lifecycle.imported is not None
        and lifecycle.imported.source_id == definition.source_id
        and len(federation.definition.earlier_shapes) < len(definition.earlier_shapes)
    )
