"""Copies the fragments that this node lacks in one configuration, in bulk.

It serves a slow, a restarted and a wiped node alike, and the conversion for a resize.
"""

import asyncio
import bisect
import itertools
import statistics
import time
from array import array
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from operator import attrgetter

import msgspec
import numpy as np
import structlog
from prometheus_client import Counter

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S
from fedkin.compiled.memory import Integers, copy_ranges
from fedkin.ledger.outcomes import convert_uploads
from fedkin.ledger.placement.configuration import Configuration
from fedkin.ledger.placement.grid import SYMBOLS_PER_SLICE
from fedkin.ledger.placement.keys import create_keys
from fedkin.ledger.row_types import UPLOAD_ROW_DTYPE, create_struct
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import FedkinError
from fedkin.server.holder.builder import BuiltFragments, FragmentBuilder
from fedkin.server.holder.caches import SliceCaches
from fedkin.server.holder.reader import get_required_parity_count, get_upload_keys, is_converted
from fedkin.server.holder.symbols import get_symbol_sizes
from fedkin.server.state.context import NodeContext
from fedkin.server.timeouts import FAILURE_TIMEOUT_S, UPLOAD_TIMEOUT_S
from fedkin.storage.records import RecordBatch

BATCH_BYTES = 4 * 2**20
STREAM_COUNT = 4
"""Batches in progress, each from its own sources. That is the fixed share of the links and disks."""
MAX_BATCH_COUNT = 256
# A lost upload becomes readable if an old disk returns, and is forgotten once it has expired.
LOST_RETRY_INTERVAL_S = 30.0

_REPAIRS = Counter("fedkin_repaired_fragments", "Fragments that this node rebuilt from those of its peers.")
_HOLDER_STRUCT = create_struct(UPLOAD_ROW_DTYPE, ("attempt_id", "holder_mask", "data_fragment_count"))
_logger = structlog.get_logger()


@dataclass(eq=False)
class _Backlog:
    """Ids of uploads that may be missing. They can repeat, and the last ones are copied first."""

    upload_ids: "array[int]" = field(default_factory=lambda: array("q"))
    failed_ids: "array[int]" = field(default_factory=lambda: array("q"))
    active_count: int = 0
    lookup_count: int = MAX_BATCH_COUNT
    """The ids to take for the next batch. An id does not show its upload's size."""

    def __len__(self) -> int:
        return len(self.upload_ids) + len(self.failed_ids) + self.active_count


class FragmentCopier:
    def __init__(
        self,
        context: NodeContext,
        builder: FragmentBuilder,
        caches: SliceCaches,
        configuration: Configuration,
    ) -> None:
        self.lost_ids: frozenset[int] = frozenset()
        """The retained uploads that this node lacks and that the fragments on all nodes do not recover."""
        self.scanned_count = 0
        """The retained uploads that the last scan has listed so far."""
        self._context = context
        self._builder = builder
        self._caches = caches
        # In the order of their priority. The requests are by federation id.
        self._requests: dict[int, _Backlog] = {}
        self._latest, self._scanned, self._lost = _Backlog(), _Backlog(), _Backlog()
        self._has_work = asyncio.Event()
        self._active_ids: set[int] = set()
        self._recent_uploads = bytearray()
        self._imported_ids: list[int] = []
        # The corrupt fragment count at the last scan of all uploads. None requests a scan.
        self._scanned_corrupt_count: int | None = None
        self._is_scanning = False
        self.set_configuration(configuration)

    @property
    def is_in_sync(self) -> bool:
        """Whether this node has the latest uploads, except for frames in flight."""
        return self._scanned_corrupt_count is not None and not self._latest

    @property
    def is_repaired(self) -> bool:
        """Whether this node has everything for which it may have been counted as a holder.

        An upload that it misses while it serves was committed as durable without it.
        """
        is_incomplete = self._needs_scan() or self._is_scanning or self._context.replica.lacks_history
        return not is_incomplete and not self._scanned

    def get_backlog_size(self) -> int:
        """Return about the number of missing fragments, but at least 1 until the node is repaired."""
        return max(len(self._scanned), len(self._latest), int(not self.is_repaired))

    def set_configuration(self, configuration: Configuration) -> None:
        """Until the switch, no upload's record describes the target, so all of them count as converted."""
        self._is_target = configuration != self._context.state.cluster.configuration
        if self._is_target:
            configuration = msgspec.structs.replace(configuration, base_position=2**63 - 1)
        self._configuration = configuration

    def handle_round(self, upload_rows: bytes | bytearray) -> None:
        """`upload_rows` are the bytes of `UploadRows`."""
        context, first_attempt_id = self._context, self._configuration.base_position.to_bytes(8, "big")
        node_bit = 1 << context.config.node_index
        # Until this disk is registered, the node's bit stands for another one.
        is_holder = context.incarnation and all(
            holder_mask & node_bit and attempt_id >= first_attempt_id and not data_fragment_count
            for attempt_id, holder_mask, data_fragment_count in _HOLDER_STRUCT.iter_unpack(upload_rows)
        )
        # A fragment can turn out corrupt before its commit, and the scan that follows does not list it yet.
        if (not is_holder or context.fragments.corrupt_count) and self._scanned_corrupt_count is not None:
            self._recent_uploads += upload_rows

    def handle_imported_ids(self, upload_ids: list[int]) -> None:
        if self._scanned_corrupt_count is not None:
            self._imported_ids += upload_ids

    def request_scan(self) -> None:
        self._scanned_corrupt_count = None

    def add_requests(self, federation_id: int, upload_ids: set[int]) -> None:
        backlog = self._requests.setdefault(federation_id, _Backlog())
        # A blend that is still awaited asks again, so only the newest requests are kept.
        del backlog.upload_ids[: -16 * MAX_BATCH_COUNT]
        self._add_ids(backlog, upload_ids - self.lost_ids)

    def find_lost_uploads(self) -> list[Upload]:
        """Return those of `lost_ids` whose fragment is still missing. It blocks."""
        return self._select_missing(self._context.replica.find_uploads(sorted(self.lost_ids)))

    def write_fragments(self, results: Sequence[BuiltFragments]) -> list[Upload]:
        """Return the stored uploads, which are not those that were erased since the fetch. It blocks."""
        context, uploads = self._context, [upload for built in results for upload in built.uploads]
        if not any(built.sizes.any() for built in results):
            return []
        sizes = np.concatenate([built.sizes for built in results])
        addresses = np.concatenate([built.addresses for built in results])
        with context.fragments.copy_lock:
            is_stored = (sizes > 0) & np.fromiter(map(context.is_retained, uploads), bool)
            if stored := list(itertools.compress(uploads, is_stored.tolist())):
                batch = RecordBatch(get_upload_keys(stored, self._configuration), sizes[is_stored])
                copy_ranges(batch.addresses, addresses[is_stored], batch.sizes)
                context.fragments.write_batch(batch)
        return stored

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._scan_uploads())
            tasks.create_task(self._check_recent_uploads())
            for _ in range(STREAM_COUNT):
                tasks.create_task(self._copy_backlogs())

    def _list_backlogs(self) -> tuple[_Backlog, ...]:
        return self._latest, self._scanned, self._lost

    def _add_ids(self, backlog: _Backlog, upload_ids: Iterable[int]) -> None:
        backlog.upload_ids.extend(upload_ids)
        self._has_work.set()

    def _needs_scan(self) -> bool:
        return self._scanned_corrupt_count != self._context.fragments.corrupt_count

    async def _scan_uploads(self) -> None:
        context = self._context
        while True:
            if self._needs_scan():
                self._is_scanning, corrupt_count = True, context.fragments.corrupt_count
                self._scanned_corrupt_count, self.scanned_count = corrupt_count, 0
                await self._scan_latest_uploads()
                while not await context.replica.write_checkpoint():
                    await asyncio.sleep(FAILURE_TIMEOUT_S)
                async for uploads in context.replica.iterate_verified_uploads():
                    missing = await asyncio.to_thread(self._select_missing, uploads)
                    self._add_ids(self._scanned, (upload.upload_id for upload in missing))
                    self.scanned_count += len(uploads)
                self._is_scanning = False
                _logger.info("repair_scan_finished", backlog=len(self._scanned))
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def _scan_latest_uploads(self) -> None:
        self._latest.active_count += 1  # The node is not in sync meanwhile.
        try:
            upload_ids = await asyncio.to_thread(self._find_missing_latest_ids)
        finally:
            self._latest.active_count -= 1
        self._add_ids(self._latest, array("q", upload_ids.tobytes()))

    def _find_missing_latest_ids(self) -> Integers:
        batches = [np.zeros(0, np.int64)]
        for runtime in list(self._context.registry.runtimes.values()):
            if runtime.latest_count:
                latest = runtime.copy_latest_uploads()
                keys = create_keys(latest["key"], self._configuration.layout_tag)
                batches.append(latest["upload_id"][self._context.fragments.get_sizes(keys) == 0])
        return np.sort(np.concatenate(batches))

    async def _check_recent_uploads(self) -> None:
        """Find the uploads whose frames their coordinators have given up, and retry the failed copies."""
        lost_retried_at = time.monotonic()
        while True:
            rows, self._recent_uploads = np.frombuffer(self._recent_uploads, UPLOAD_ROW_DTYPE), bytearray()
            imported_ids, self._imported_ids = self._imported_ids, []
            await asyncio.sleep(FAILURE_TIMEOUT_S)
            uploads = convert_uploads(self._context.state, rows)
            if imported_ids:
                uploads += await self._context.replica.wait_for_uploads(imported_ids)
            if uploads and (missing := await asyncio.to_thread(self._select_missing, uploads)):
                self._add_ids(self._latest, (each.upload_id for each in missing))
                converted = (each for each in missing if is_converted(self._configuration, each))
                self._add_ids(self._scanned, (each.upload_id for each in converted))
            if time.monotonic() - lost_retried_at > LOST_RETRY_INTERVAL_S and not self._lost:
                self._add_ids(self._lost, self.lost_ids)
                lost_retried_at = time.monotonic()
            for backlog in filter(attrgetter("failed_ids"), self._list_backlogs()):
                self._add_ids(backlog, backlog.failed_ids)
                del backlog.failed_ids[:]

    async def _copy_backlogs(self) -> None:
        while await self._has_work.wait():
            backlog = self._choose_backlog()
            if backlog is None:
                self._has_work.clear()
            elif self._context.fragments.is_full:
                await asyncio.sleep(FAILURE_TIMEOUT_S)
            else:
                await self._copy_batch(backlog)

    def _choose_backlog(self) -> _Backlog | None:
        """The federations' requests take turns, so that a small one does not wait for a large one."""
        for key in list(self._requests):
            backlog = self._requests.pop(key)
            if backlog.upload_ids or backlog.active_count:
                self._requests[key] = backlog
            if backlog.upload_ids:
                return backlog
        return next(filter(attrgetter("upload_ids"), self._list_backlogs()), None)

    async def _copy_batch(self, backlog: _Backlog) -> None:
        taken_ids = set(backlog.upload_ids[-backlog.lookup_count :])
        del backlog.upload_ids[-backlog.lookup_count :]
        upload_ids, failed_ids = taken_ids - self._active_ids, taken_ids & self._active_ids
        self._active_ids |= upload_ids
        backlog.active_count += len(taken_ids)
        uploads = await self._context.replica.wait_for_uploads(list(upload_ids))
        missing = self._select_missing(uploads)
        self._forget_lost(upload_ids.difference(upload.upload_id for upload in missing), uploads)
        batch = self._limit_batch(backlog, missing)
        self._active_ids -= upload_ids - (batch_ids := {upload.upload_id for upload in batch})
        failed_ids |= await self._copy_uploads(batch)
        if backlog not in self._requests.values():
            backlog.failed_ids.extend(failed_ids)
        self._active_ids -= batch_ids
        backlog.active_count -= len(taken_ids)
        if batch and self._is_target:
            await asyncio.sleep(self._get_conversion_delay_s())

    def _get_conversion_delay_s(self) -> float:
        """Nothing is at risk before the switch, so each stream pauses for as long as a sync now takes."""
        delays_s = [status.queue_delay_s for status in self._context.peers.get_serving_nodes().values()]
        return min(statistics.median(list(filter(None, delays_s)) or [0.0]), UPLOAD_TIMEOUT_S)

    def _limit_batch(self, backlog: _Backlog, uploads: list[Upload]) -> list[Upload]:
        """Return the newest uploads that fit into `BATCH_BYTES`, and give the others back to `backlog`."""
        uploads, runtimes = (
            sorted(uploads, key=attrgetter("upload_id"))[::-1],
            self._context.registry.runtimes,
        )
        ends = list(itertools.accumulate(runtimes[each.federation].schema.size_bytes for each in uploads))
        count = max(1, bisect.bisect(ends, BATCH_BYTES))
        self._add_ids(backlog, (upload.upload_id for upload in reversed(uploads[count:])))
        backlog.lookup_count = min(2 * (count if uploads[count:] else backlog.lookup_count), MAX_BATCH_COUNT)
        return uploads[:count]

    async def _copy_uploads(self, uploads: list[Upload]) -> set[int]:
        """Store this node's fragments of `uploads` in one write. Return the ids to try again."""
        failed_ids, groups = {upload.upload_id for upload in uploads}, defaultdict(list)
        for upload, parity_count in zip(uploads, self._list_parity_counts(uploads), strict=True):
            groups[parity_count].append(upload)
        try:
            results = await asyncio.gather(
                *(
                    self._builder.build_fragments(self._configuration, groups[count], count)
                    for count in groups
                )
            )
            if stored := await asyncio.to_thread(self.write_fragments, results):
                self._caches.unwarmed_names.update(upload.federation for upload in stored)
            _REPAIRS.inc(len(stored))
            self._forget_lost(stored_ids := {upload.upload_id for upload in stored}, uploads)
            failed_ids -= stored_ids
            if lost := [upload for built in results for upload in built.lost_uploads]:
                await self._report_lost(lost)
                failed_ids -= {upload.upload_id for upload in lost}
        except FedkinError as error:
            _logger.debug("catch_up_failed", cause=str(error))
        return failed_ids

    async def _report_lost(self, uploads: list[Upload]) -> None:
        # A node that is behind, as after a pause, still lists uploads that the others have collected.
        await self._context.ledger.wait_until_current()
        uploads = list(filter(self._context.is_retained, uploads))
        for upload in uploads:
            if upload.upload_id not in self.lost_ids:
                names = {"federation": upload.federation, "client_id": upload.client_id}
                _logger.error("upload_lost", **names, sequence=upload.sequence)
            self._context.registry.runtimes[upload.federation].exclude_uploads([upload])
        self.lost_ids |= {upload.upload_id for upload in uploads}

    def _forget_lost(self, upload_ids: set[int], uploads: list[Upload]) -> None:
        """These ids are no longer missing. Those of `uploads` can be chosen as neighbors again."""
        if found_ids := self.lost_ids & upload_ids:
            self.lost_ids -= found_ids
            for upload in uploads:
                if upload.upload_id in found_ids and self._context.is_retained(upload):
                    self._context.registry.runtimes[upload.federation].include_upload(upload)

    def _list_parity_counts(self, uploads: Sequence[Upload]) -> list[int]:
        node = self._context.config.node_index
        return [get_required_parity_count(self._configuration, upload, node) for upload in uploads]

    def _select_missing(self, uploads: Sequence[Upload]) -> list[Upload]:
        context, runtimes = self._context, self._context.registry.runtimes.copy()
        uploads = [each for each in uploads if each.federation in runtimes and context.is_retained(each)]
        schemas = (runtimes[each.federation].get_schema(each.attempt_id) for each in uploads)
        payload_sizes = np.array([schema.size_bytes for schema in schemas], np.int64)
        symbol_counts = SYMBOLS_PER_SLICE + np.array(self._list_parity_counts(uploads), np.int64)
        sizes = context.fragments.get_sizes(get_upload_keys(uploads, self._configuration))
        is_missing = sizes < symbol_counts * get_symbol_sizes(self._configuration.grid, payload_sizes)
        return list(itertools.compress(uploads, is_missing.tolist()))
