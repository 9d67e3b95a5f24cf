"""Chooses the backup to restore, and creates its import. Nothing is deleted for an unchecked backup."""

import asyncio
import time

from msgspec.structs import replace

from fedkin.ledger.records import AcceptMissingRecord
from fedkin.ledger.rules.imports import CLIENT_DECODER
from fedkin.ledger.sequences import contains_sequence
from fedkin.ledger.state import Federation
from fedkin.object_store import ObjectStore
from fedkin.protocol.archive import MAX_BACKUP_LAG_S
from fedkin.protocol.errors import ConflictError, NotFoundError
from fedkin.protocol.transfer import ARCHIVE_SOURCE_MARKER, ExportSummary, Omission
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.backup.client_rows import read_client_rows
from fedkin.server.backup.directory import BackupDirectory, MissingObjectError, list_backups
from fedkin.server.backup.formats import BackupId, Manifest, get_object_number
from fedkin.server.backup.later_changes import is_own_backup, list_missing_receipts, list_unarchived_receipts
from fedkin.server.backup.predecessors import find_source_backup
from fedkin.server.backup.restore_source import find_omissions
from fedkin.server.backup.restorer import find_restored_backup
from fedkin.server.node import Node
from fedkin.server.operations.preconditions import Precondition
from fedkin.server.state.phases import get_history_id
from fedkin.server.transfer.import_steps import commit_import_record
from fedkin.server.transfer.importer import Importer
from fedkin.server.transfer.take_over import TakeOverService

_MAX_CHECK_AGE_S = 30.0
_MAX_LISTED_OMISSION_COUNT = 5


class RestoreStarter:
    def __init__(self, node: Node, store: ObjectStore, take_over: TakeOverService) -> None:
        self._take_over = take_over
        self._node = node
        self._context = node.context
        self._store = store
        self._checks: dict[BackupId, asyncio.Task[tuple[list[Omission], float]]] = {}
        """A check outlasts its request, so that the repetition can use it."""

    async def start_restore(
        self,
        name: str,
        origin_id: str,
        replaced_history_id: str,
        skipped_count: int,
        precondition: Precondition,
        *,
        accepts_missing: bool,
        timeout_s: float | None,
    ) -> bool:
        """Create the import of the latest backup but `skipped_count`. A `Restorer` then feeds it.

        Return False, and change nothing, if the check of the backup still runs after `timeout_s`.
        """
        await self._node.admin.wait_until_current()
        old = self._context.state.federations.get(name)
        if (
            old
            and replaced_history_id
            and accepts_missing
            and old.lifecycle.needs_chain
            and find_restored_backup(old)
        ):
            raise ConflictError(
                f"federation {name!r} serves, and its restore is still running. To leave an unreadable "
                "object out, repeat this without --replace. To delete its new uploads, 'suspend' it first"
            )
        is_resumed = old and old.lifecycle.generation > 1 and not replaced_history_id
        if accepts_missing and is_resumed and await self._record_accept_missing(name):
            return True
        directory, manifest, skipped_index = await self._find_backup(
            name, origin_id, skipped_count, accepts_missing
        )
        definition, backup_id = await directory.read_definition(manifest), directory.backup_id
        source_id = definition.source_id + ARCHIVE_SOURCE_MARKER + backup_id.format_name().removeprefix(name)
        await self._node.admin.wait_until_current()
        state = self._context.state
        if old := state.federations.get(name):
            if get_history_id(self._context.config.cluster_id, state, old) != replaced_history_id:
                _check_same_import(old, source_id, manifest)
                if accepts_missing:
                    await self._record_accept_missing(name)
                return True
            if not accepts_missing:
                await self._check_current(old, directory, manifest, skipped_count)
        # Before level 2 the ledger cannot record an omission, so `resume` could not refuse it.
        if (old or state.cluster.level < 2) and not accepts_missing:
            if (omissions := await self._wait_for_check(directory, timeout_s)) is None:
                return False
            if omissions:
                texts = "; ".join(each.description for each in omissions[:_MAX_LISTED_OMISSION_COUNT])
                raise _create_refusal(name, f"its backup is damaged or incomplete, and lacks: {texts}")
            if old := self._context.state.federations.get(name):
                manifest = await directory.find_latest_manifest() or manifest
                await self._check_current(old, directory, manifest, skipped_count)
        definition = replace(definition, name=name, source_id=source_id, base=None)
        time_ms = await self._take_over.check_replacement(name, replaced_history_id, None)
        await Importer(self._node).start_import(
            definition, replaced_history_id, precondition, time_ms, skipped_claim_index=skipped_index
        )
        if accepts_missing:
            await self._record_accept_missing(name)
        return True

    async def _record_accept_missing(self, name: str) -> bool:
        """Return False if no restore of the federation is running, or if the ledger cannot record it."""
        state = self._context.state
        federation = state.federations.get(name)
        if not (federation and find_restored_backup(federation) and state.cluster.level >= 2):
            return False
        record = AcceptMissingRecord(name, federation.lifecycle.import_position)
        await commit_import_record(self._context, record)
        return True

    async def _find_backup(
        self, name: str, origin_id: str, skipped_count: int, accepts_missing: bool
    ) -> tuple[BackupDirectory, Manifest, int | None]:
        """The last result is the claim index of the latest readable backup, if that is skipped."""
        backup_ids = [
            each
            for each in await list_backups(self._store)
            if each.federation == name and origin_id in ("", each.origin_id)
        ]
        if len(origin_ids := sorted({each.origin_id for each in backup_ids})) > 1:
            raise ConflictError(
                f"the archive has several federations {name!r}: pass --origin with one of "
                f"{', '.join(origin_ids)}"
            )
        backup_count, skipped_index = 0, None
        for backup_id in reversed(backup_ids):
            directory = BackupDirectory(self._store, backup_id, omits_unreadable=accepts_missing)
            try:
                manifest = await directory.find_latest_manifest()
            except ArchiveContentError as error:
                if isinstance(error, MissingObjectError):
                    raise
                if (backup_count := backup_count + 1) > skipped_count:
                    raise ConflictError(f"{error}: pass --previous to restore an earlier backup") from error
                continue
            if manifest and (backup_count := backup_count + 1) > skipped_count:
                return directory, manifest, skipped_index
            if manifest and skipped_index is None:
                skipped_index = backup_id.claim_index
        if backup_count:
            raise NotFoundError(
                f"the archive {self._store.url} has {backup_count - 1} previous backups of federation "
                f"{name!r}, expected at least {skipped_count}"
            )
        raise NotFoundError(f"the archive {self._store.url} has no backup of federation {name!r}")

    async def _check_current(
        self, federation: Federation, directory: BackupDirectory, manifest: Manifest, skipped_count: int
    ) -> None:
        """Raise if the deletion of `federation` would lose more than the loss of the site may."""
        name, chain, backup_id = federation.name, federation.lifecycle.chain, directory.backup_id
        lag_s = self._node.archive.backup_lags.update_lags().get(name)
        if lag_s and lag_s > MAX_BACKUP_LAG_S:
            raise _create_refusal(name, f"its backup lacks the last {lag_s:.0f} s")
        has_ended = lag_s is None or (chain and backup_id.claim_index > chain.first_index)
        if has_ended and await self._has_only_copy_of_uploads(federation, directory, manifest):
            commands = "'fedkin federation suspend' and " * (federation.lifecycle.phase == "moved")
            cause = (
                f"only this copy has its last uploads: first run {commands}'fedkin federation backup' here"
            )
            raise _create_refusal(name, cause)
        if not chain:
            return
        is_earlier = backup_id.origin_id == chain.origin_id and backup_id.claim_index < chain.first_index
        if is_earlier and not skipped_count and not self._has_same_uploads(federation, backup_id, manifest):
            raise _create_refusal(
                name, "its current backup has no manifest, and the previous one has other uploads"
            )
        if not (progress := chain.backup):
            return
        if progress.is_damaged or not progress.is_verified:
            raise _create_refusal(name, "its backup is damaged or unchecked, and the nodes are rewriting it")
        # The owner can confirm one more manifest while this request runs.
        is_behind = manifest.get_number() < get_object_number(progress.manifest_name)
        is_old = time.time() - progress.time_s > MAX_BACKUP_LAG_S
        if backup_id.claim_index == chain.first_index and is_behind and is_old:
            raise _create_refusal(name, f"its backup lacks the manifest {progress.manifest_name}")

    async def _has_only_copy_of_uploads(
        self, federation: Federation, directory: BackupDirectory, manifest: Manifest
    ) -> bool:
        """Whether it has an upload that is in neither its own backups nor that of `manifest`."""
        # This cluster's own backup is ahead of the ledger after a rollback.
        is_own = is_own_backup(self._context, manifest)
        archived_upload_id = manifest.cursor.upload_id if is_own else 0
        receipts = await list_unarchived_receipts(self._context, federation, archived_upload_id)
        if not (receipts and (federation.lifecycle.hand_over or federation.lifecycle.phase == "moved")):
            return bool(await list_missing_receipts(directory, manifest, receipts))
        rows = map(CLIENT_DECODER.decode, (await read_client_rows(directory, manifest)).rows.values())
        used = await asyncio.to_thread(lambda: {row.client_id: row.used_sequences for row in rows})
        return not all(contains_sequence(used.get(each.client_id, ()), each.sequence) for each in receipts)

    def _has_same_uploads(self, federation: Federation, backup_id: BackupId, manifest: Manifest) -> bool:
        """Equal counts prove it only if `federation` has written that backup, or was restored from it."""
        history_id = get_history_id(self._context.config.cluster_id, self._context.state, federation)
        return bool(
            (manifest.history_id == history_id or find_source_backup(federation) == backup_id)
            and manifest.summary
            and manifest.summary.upload_count == federation.table.upload_count
        )

    async def _wait_for_check(
        self, directory: BackupDirectory, timeout_s: float | None
    ) -> list[Omission] | None:
        async def check_backup() -> tuple[list[Omission], float]:
            return await find_omissions(directory), time.monotonic()

        backup_id = directory.backup_id
        if backup_id not in self._checks:
            self._checks[backup_id] = asyncio.create_task(check_backup())
        await asyncio.wait([check := self._checks[backup_id]], timeout=timeout_s)
        if not check.done():
            return None
        if self._checks.get(backup_id) is check:
            del self._checks[backup_id]
        omissions, ended_at = check.result()
        if time.monotonic() > ended_at + _MAX_CHECK_AGE_S:
            return await self._wait_for_check(directory, timeout_s)
        return omissions


def _create_refusal(name: str, cause: str) -> ConflictError:
    return ConflictError(
        f"federation {name!r} was not restored, because {cause}. To restore it anyway, pass --accept-missing"
    )


def _check_same_import(federation: Federation, source_id: str, manifest: Manifest) -> None:
    """Raise `ConflictError` unless `federation` is an import of `manifest` that has never served."""
    lifecycle, name = federation.lifecycle, federation.name
    if not (lifecycle.imported and lifecycle.imported.source_id == source_id and lifecycle.generation <= 1):
        raise ConflictError(
            f"federation {name!r} already exists in this cluster: pass --replace to delete it"
        )
    if lifecycle.phase != "importing" and _get_content_key(lifecycle.imported.summary) != _get_content_key(
        manifest.summary
    ):
        raise ConflictError(
            f"federation {name!r} was restored here before, and its backup has changed since: pass --replace"
        )


def _get_content_key(summary: ExportSummary | None) -> object:
    return summary and (
        summary.upload_count,
        summary.credential_time_ms,
        summary.settings,
        summary.rollback_log,
    )
