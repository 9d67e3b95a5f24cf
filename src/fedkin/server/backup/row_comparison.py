"""Decides whether a federation and its complete backup have every row of a previous backup."""

import asyncio

from fedkin.ledger.rules.ages import find_age
from fedkin.ledger.rules.imports import MODEL_DECODER
from fedkin.ledger.rules.retention import get_expired_round_id
from fedkin.ledger.state import Federation
from fedkin.protocol.archive import BackupProgress
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.transfer import ExportedUpload, is_same_import
from fedkin.server.archive.objects import ArchiveContentError
from fedkin.server.backup.client_rows import read_client_rows
from fedkin.server.backup.directory import BackupDirectory
from fedkin.server.backup.formats import Manifest
from fedkin.server.backup.segment_reader import SegmentReader
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import get_history_id

_AGE_MARGIN = 1 / 16
"""Of the history's retention. A lineage that is this close to its expiry may be missing."""


class RowComparison:
    """It continues after an error. Rows that have expired or were erased here count as present."""

    def __init__(self, context: NodeContext, federation: Federation, directory: BackupDirectory) -> None:
        self.federation = federation
        self._context = context
        self._directory = directory
        self._compared_names: set[str] = set()
        self._indexed_names: set[str] = set()
        self._stored_ids: set[int] = set()
        """The uploads with a payload in the federation's own backup. The cluster can have lost others."""

    async def has_all_rows(self, manifest: Manifest, own: BackupDirectory, progress: BackupProgress) -> bool:
        imported = self.federation.lifecycle.imported
        history_id = get_history_id(self._context.config.cluster_id, self._context.state, self.federation)
        precedes_import = not is_same_import(manifest.history_id, history_id)
        if imported and precedes_import and any(each.is_required for each in imported.omissions):
            return False  # Such an upload can look expired, since no client pins it any more.
        for segment in (await own.read_manifest(progress.manifest_name)).list_segments():
            if segment.payload_count and segment.name not in self._indexed_names:
                self._stored_ids.update(
                    each.upload_id for each in await SegmentReader(own, segment).read_index()
                )
                self._indexed_names.add(segment.name)
        clients = await read_client_rows(self._directory, manifest)
        await self._context.replica.sync_history()
        # The latest rows are the likeliest to be missing.
        for segment in reversed(manifest.list_segments() + manifest.backlog_segments):
            if segment.name in self._compared_names:
                continue
            try:
                content = await SegmentReader(self._directory, segment).read_rows()
            except ArchiveContentError:  # It may return, and have the only copy.
                return False
            uploads = [
                (each, each.upload_id > manifest.upload_horizon or clients.is_pinned(each.upload_id))
                for each in content.uploads
            ]
            has_rows = await asyncio.to_thread(all, (self._has_upload(*each) for each in uploads))
            has_rows = has_rows and await asyncio.to_thread(
                self._has_models, manifest, progress, content.models
            )
            if self._context.state.federations.get(self.federation.name) is not self.federation:
                raise UnavailableError(
                    f"this node's state of federation {self.federation.name!r} was replaced"
                )
            if not has_rows:
                return False
            self._compared_names.add(segment.name)
        return True

    def _has_upload(self, upload: ExportedUpload, is_unexpired: bool) -> bool:
        federation, receipt = self.federation, upload.receipt
        if (
            client := federation.clients.get(receipt.client_id)
        ) and receipt.sequence <= client.erased_sequence:
            return True
        history, needs_payload = self._context.replica.database.history, upload.is_retained and is_unexpired
        if not (found := history.find_upload(federation.name, receipt.client_id, receipt.sequence)):
            return not needs_payload and receipt.round_id <= get_expired_round_id(federation)
        is_expired = not (needs_payload and federation.retention.is_retained(found.upload_id))
        return found.get_receipt() == receipt and (is_expired or found.upload_id in self._stored_ids)

    def _has_models(self, manifest: Manifest, progress: BackupProgress, rows: list[bytes]) -> bool:
        federation, history = self.federation, self._context.replica.database.history
        elapsed_s = self._context.state.cluster.clock_s - progress.started_at_s
        max_age_s = federation.settings.history_retention_s * (1 - _AGE_MARGIN) - elapsed_s
        for model in map(MODEL_DECODER.decode, rows):
            client = federation.clients.get(model.client_id)
            if (
                model.round_id <= manifest.history_horizon
                or find_age(manifest.model_ages, model.round_id) > max_age_s
                or (client and client.is_version_erased(model.version))
            ):
                continue
            found = history.list_models(federation.name, model.client_id, model.version, 1)
            if [(each.version, each.blend.digest) for each in found] != [(model.version, model.blend.digest)]:
                return False
        return True
