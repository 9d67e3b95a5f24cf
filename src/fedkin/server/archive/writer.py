"""The cluster's own objects in the archive, which reveal its rollback and show others that it runs."""

import secrets
from contextlib import suppress

import structlog
from msgspec.structs import replace

from fedkin.cluster.replica_check import ReplicaCheck
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.ledger.records import ColdStartRecord, RollbackRecord
from fedkin.protocol.archive import (
    IDENTITY_KEY,
    WriterProgress,
    WriterStart,
    encode_object,
    get_progress_key,
    get_start_key,
)
from fedkin.server.archive.objects import ArchiveContentError, ArchiveObjects
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import get_time_ms

_logger = structlog.get_logger()


class UnconfirmedMoveError(ArchiveContentError):
    """A majority of the nodes has new addresses, so they may be clones of the stopped machines."""


async def read_progress(objects: ArchiveObjects, writer_id: str) -> WriterProgress | None:
    """A damaged object counts as missing, so that its writer overwrites it."""
    with suppress(ArchiveContentError):
        return await objects.read_object(get_progress_key(writer_id), WriterProgress)
    return None


class Writer:
    def __init__(self, context: NodeContext, objects: ArchiveObjects, replica_check: ReplicaCheck) -> None:
        self._context = context
        self._replica_check = replica_check
        self._objects = objects
        self._written_start_key = ""

    async def detect_rollback(self) -> None:
        """Suspend every federation if the archive has seen a state of this cluster that the ledger lacks."""
        if not (writer_id := self._context.state.cluster.archive.writer_id):
            return
        progress = await read_progress(self._objects, writer_id)
        if progress and self._is_ahead(progress):
            await self._context.ledger.wait_until_current()  # This node may lag behind the object's author.
        if (progress and self._is_ahead(progress)) or not await self._write_start():
            await self._context.ledger.commit(RollbackRecord(writer_id, get_time_ms()))
            _logger.error(
                "rollback_detected", suspended_federations=self._context.state.list_suspended_names()
            )

    async def record_start(self, previous_start: tuple[str, int]) -> None:
        """Detect a rollback, or write a start after `previous_start`, a `writer_id` and a `start_count`.

        A start follows only one that is in the archive, so no node can skip the conflict of another.
        Raises `UnconfirmedMoveError` instead of a write that would suspend the originals of clones.
        """
        while True:
            await self.detect_rollback()
            archive = self._context.state.cluster.archive
            start = archive.writer_id, archive.start_count
            if archive.start_count and get_start_key(*start) != self._written_start_key:
                continue
            if not archive.unchecked_start and (start != previous_start or not archive.writer_id):
                return
            record = ColdStartRecord(archive.generation, secrets.token_hex(16))
            await self._check_addresses(*start)
            await self._context.ledger.commit(record)

    async def confirm_addresses(self) -> None:
        writer_id = self._context.state.cluster.archive.writer_id
        if progress := await self._read_progress_before_move(writer_id):
            content = encode_object(replace(progress, node_addresses=self._get_addresses()))
            await self._objects.store.overwrite_object(get_progress_key(writer_id), content)

    async def write_progress(self) -> None:
        identity_time_ns = await self._objects.store.get_change_time_ns(IDENTITY_KEY)
        cluster, interval_s = self._context.state.cluster, self._context.config.archive_interval_s
        if cluster.archive.archive_id and not cluster.archive.unchecked_start:
            # An intact node would take the higher counters of a diverged one for a rollback.
            position, last_upload_id = await self._replica_check.read_undisputed_counters()
            progress = WriterProgress(
                position,
                last_upload_id,
                get_time_ms(),
                interval_s,
                identity_time_ns,
                self._get_addresses(),
                self._objects.s3_url,
            )
            key = get_progress_key(cluster.archive.writer_id)
            await self._objects.store.overwrite_object(key, encode_object(progress))

    def _get_addresses(self) -> tuple[str, ...]:
        peers = self._context.peers
        return tuple(member.get_address(member.http_port) for member in peers.members[: peers.node_count])

    async def _read_progress_before_move(self, writer_id: str) -> WriterProgress | None:
        """Return the last progress if a majority of the nodes had other addresses then."""
        if not (writer_id and (progress := await read_progress(self._objects, writer_id))):
            return None
        addresses = self._get_addresses()
        # A resize removes the last nodes, which is no move.
        moved_count = len(set(progress.node_addresses[: len(addresses)]).difference(addresses))
        return progress if moved_count >= get_quorum_size(len(addresses)) else None

    async def _check_addresses(self, writer_id: str, start_count: int) -> None:
        """If the next start exists, the attempt to write it changes nothing, and reveals the rollback."""
        if await self._read_progress_before_move(writer_id) and not await self._objects.read_object(
            get_start_key(writer_id, start_count + 1), WriterStart
        ):
            raise UnconfirmedMoveError(
                "most nodes have new addresses and may be clones, so they do not write to the archive. "
                "If this is the real cluster, run 'fedkin cluster archive confirm-move'"
            )

    def _is_ahead(self, progress: WriterProgress) -> bool:
        """A start commits a few entries before this check, but no upload."""
        cluster = self._context.state.cluster
        position, upload_id = cluster.archive.unchecked_start or (cluster.position, cluster.last_upload_id)
        return progress.position > position or progress.last_upload_id > upload_id

    async def _write_start(self) -> bool:
        """Return False if another start has the number of the ledger's last one."""
        archive = self._context.state.cluster.archive
        key, start = get_start_key(archive.writer_id, archive.start_count), WriterStart(archive.start_nonce)
        if archive.start_count and key != self._written_start_key:
            if start.nonce and await self._objects.create_object(key, start) != start:
                return False
            self._written_start_key = key
        return True
