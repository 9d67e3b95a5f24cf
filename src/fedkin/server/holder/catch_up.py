"""Runs a `FragmentCopier` for each configuration in the ledger that has this node: two during a resize."""

import asyncio
import contextlib
from collections.abc import Hashable

from fedkin.compiled.memory import Integers
from fedkin.ledger.placement.configuration import Configuration
from fedkin.ledger.records import BackfillUploadsRecord, ImportUploadsRecord, Record
from fedkin.protocol.errors import FedkinError
from fedkin.server.holder.builder import FragmentBuilder
from fedkin.server.holder.caches import SliceCaches
from fedkin.server.holder.copier import LOST_RETRY_INTERVAL_S, FragmentCopier
from fedkin.server.holder.reader import UploadReader
from fedkin.server.state.context import NodeContext


class CatchUp:
    """The properties are those of the current configuration's copier, or on a joining node the target's."""

    def __init__(self, context: NodeContext, reader: UploadReader, caches: SliceCaches) -> None:
        self._context = context
        self._reader = reader
        self._caches = caches
        self._builder = FragmentBuilder(context, reader)
        self._loop = asyncio.get_running_loop()
        self._configurations: list[Configuration] = []
        self._copiers: dict[Hashable, FragmentCopier] = {}
        self._first_copier: FragmentCopier | None = None
        self._has_changed = asyncio.Event()

    @property
    def lost_ids(self) -> frozenset[int]:
        return copier.lost_ids if (copier := self._first_copier) else frozenset()

    @property
    def is_in_sync(self) -> bool:
        return (copier := self._first_copier) is not None and copier.is_in_sync

    @property
    def is_repaired(self) -> bool:
        return (copier := self._first_copier) is not None and copier.is_repaired

    @property
    def is_complete(self) -> bool:
        """Whether this node has its fragments in every layout, and no upload was lost in the repair."""
        copiers = self._copiers.values()
        return self.is_repaired and not any(each.get_backlog_size() or each.lost_ids for each in copiers)

    def get_backlog_size(self) -> int:
        return copier.get_backlog_size() if (copier := self._first_copier) else 1

    def list_lost_ids(self) -> frozenset[int]:
        """Return those of every configuration."""
        return frozenset().union(*(each.lost_ids for each in self._copiers.values()))

    def find_copier(self, configuration: Configuration) -> FragmentCopier | None:
        return self._copiers.get(_get_identity(configuration))

    def handle_round(self, upload_rows: bytes | bytearray) -> None:
        for copier in self._copiers.values():
            copier.handle_round(upload_rows)

    def handle_applied(self, record: Record) -> None:
        if isinstance(record, ImportUploadsRecord):
            federation = self._context.state.federations.get(record.federation)
            if federation and (progress := federation.lifecycle.imported):
                self.handle_imported_ids(
                    [progress.get_upload_id(each.source_upload_id) for each in record.uploads]
                )
        elif isinstance(record, BackfillUploadsRecord):
            federation = self._context.state.federations.get(record.federation)
            if federation and (backfill := federation.lifecycle.backfill):
                stored = (each for each in record.uploads if each.record.attempt_id)
                self.handle_imported_ids([each.source_upload_id + backfill.id_offset for each in stored])

    def handle_imported_ids(self, upload_ids: list[int]) -> None:
        for copier in self._copiers.values():
            copier.handle_imported_ids(upload_ids)

    def handle_reset(self) -> None:
        self.update_copiers()
        for copier in self._copiers.values():
            copier.request_scan()

    def update_copiers(self) -> None:
        """Called after each log entry. The target's copier continues after the switch, without a new scan."""
        context = self._context
        if (configurations := list(context.state.cluster.list_configurations())) == self._configurations:
            return
        copiers = {}
        for each in configurations:
            if context.config.node_index < each.node_count:
                copier = self.find_copier(each) or FragmentCopier(context, self._builder, self._caches, each)
                copier.set_configuration(each)
                copiers[_get_identity(each)] = copier
        self._configurations, self._copiers = configurations, copiers
        self._first_copier = next(iter(copiers.values()), None)
        self._has_changed.set()

    def request_uploads(self, federation_id: int, upload_ids: Integers) -> None:
        """Copy the inputs of a declined blend first. Any thread may call this."""
        if copier := self._first_copier:
            self._loop.call_soon_threadsafe(copier.add_requests, federation_id, set(upload_ids.tolist()))

    async def run(self) -> None:
        running: dict[FragmentCopier, asyncio.Task[None]] = {}
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._check_excluded_uploads())
                while await self._has_changed.wait():
                    self._has_changed.clear()
                    for copier in running.keys() - self._copiers.values():
                        running.pop(copier).cancel()
                    for copier in self._copiers.values() - running.keys():
                        running[copier] = tasks.create_task(copier.run())
        except Exception:  # A copier has lost the batches in progress, so a new one must scan again.
            self._configurations, self._copiers = [], {}
            self.update_copiers()
            raise

    async def _check_excluded_uploads(self) -> None:
        """Try again the uploads that only other nodes have reported as lost, since this one has its part."""
        while True:
            await asyncio.sleep(LOST_RETRY_INTERVAL_S)
            for runtime in list(self._context.registry.runtimes.values()):
                for upload in runtime.excluded_uploads.copy():
                    with contextlib.suppress(FedkinError):
                        if not self._context.is_retained(upload):
                            runtime.excluded_uploads.discard(upload)
                        elif upload.upload_id not in self.lost_ids:
                            await self._reader.read_payload(upload)
                            runtime.include_upload(upload)


def _get_identity(configuration: Configuration) -> Hashable:
    """Return what a target keeps at the switch."""
    return configuration.generation, configuration.layout_tag, configuration.slice_by_node
