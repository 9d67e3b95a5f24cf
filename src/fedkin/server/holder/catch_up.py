"""Copies the fragments that this node lacks, in bulk: for a slow, a restarted and a wiped node alike."""

import asyncio
import bisect
import contextlib
import itertools
import time
from array import array
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from operator import attrgetter

import numpy as np
import structlog
from prometheus_client import Counter

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S
from fedkin.compiled.memory import Integers, copy_ranges, get_address
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import FedkinError
from fedkin.protocol.schema import Bytes
from fedkin.server.holder.caches import SliceCaches
from fedkin.server.holder.codec import FragmentCodec
from fedkin.server.holder.reader import UploadLostError, UploadReader
from fedkin.server.state.context import NodeContext
from fedkin.server.timeouts import FAILURE_TIMEOUT_S
from fedkin.storage.key_table import KEY_DTYPE, Keys
from fedkin.storage.records import RecordBatch

BATCH_BYTES = 4 * 2**20
STREAM_COUNT = 4
"""Batches in progress, each from its own sources. That is the fixed share of the links and disks."""
MAX_BATCH_COUNT = 256
# A lost upload becomes readable if an old disk returns, and is forgotten once it has expired.
_LOST_RETRY_INTERVAL_S = 30.0

_REPAIRS = Counter("fedkin_repaired_fragments", "Fragments that this node rebuilt from those of its peers.")
_logger = structlog.get_logger()


@dataclass(eq=False)
class _Backlog:
    """Ids of uploads that may be missing. They can repeat, and the last ones are copied first."""

    needs_full_copy: bool = False
    upload_ids: "array[int]" = field(default_factory=lambda: array("q"))
    failed_ids: "array[int]" = field(default_factory=lambda: array("q"))
    active_count: int = 0
    lookup_count: int = MAX_BATCH_COUNT
    """The ids to take for the next batch. An id does not show its upload's size."""

    def __len__(self) -> int:
        return len(self.upload_ids) + len(self.failed_ids) + self.active_count


class CatchUp:
    def __init__(self, context: NodeContext, reader: UploadReader, caches: SliceCaches) -> None:
        self.lost_ids: set[int] = set()
        """The retained uploads that this node lacks and that the fragments on all nodes do not recover."""
        self._context = context
        self._reader = reader
        self._caches = caches
        self._loop = asyncio.get_running_loop()
        # In the order of their priority. The requests are by federation id and `needs_full_copy`.
        self._requests: dict[tuple[int, bool], _Backlog] = {}
        self._latest, self._latest_copies = _Backlog(), _Backlog(needs_full_copy=True)
        self._scanned, self._lost = _Backlog(), _Backlog()
        self._has_work = asyncio.Event()
        self._active_ids: set[int] = set()
        self._recent_uploads: list[Upload] = []
        self._stands_in = False
        # The corrupt fragment count at the last scan of all uploads. None requests a scan.
        self._scanned_corrupt_count: int | None = None
        self._is_scanning = False

    @property
    def is_in_sync(self) -> bool:
        """Whether this node has the latest uploads, except for frames in flight."""
        return self._scanned_corrupt_count is not None and not self._latest

    @property
    def is_copying(self) -> bool:
        """Whether a missing upload is more likely in a backlog than in a frame in flight."""
        return not self.is_in_sync or bool(self._latest_copies)

    @property
    def is_repaired(self) -> bool:
        """Whether this node has everything for which it may have been counted as a holder.

        An upload that it misses while it serves was committed as durable without it.
        """
        is_incomplete = self._needs_scan() or self._is_scanning or self._context.replica.history_gap
        return not is_incomplete and not self._scanned

    @property
    def is_complete(self) -> bool:
        """Whether this node is repaired, and no upload was lost in the repair."""
        return self.is_repaired and not self._latest and not self.lost_ids

    def get_backlog_size(self) -> int:
        """Return about the number of missing fragments, but at least 1 until the node is repaired."""
        return max(len(self._scanned), len(self._latest), int(not self.is_repaired))

    def handle_upload(self, upload: Upload) -> None:
        context = self._context
        is_holder = upload.holder_mask >> context.config.node_index & 1
        # A fragment can turn out corrupt before its commit, and the scan that follows does not list it yet.
        if (not is_holder or context.fragments.corrupt_count) and context.is_serving:
            self._recent_uploads.append(upload)

    def handle_reset(self) -> None:
        self._scanned_corrupt_count = None

    def request_uploads(self, federation_id: int, upload_ids: Integers, needs_full_copy: bool) -> None:
        """Copy the inputs of a declined blend first. Any thread may call this."""
        arguments = federation_id, set(upload_ids.tolist()), needs_full_copy
        self._loop.call_soon_threadsafe(self._add_requests, *arguments)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._scan_uploads())
            tasks.create_task(self._check_recent_uploads())
            tasks.create_task(self._check_excluded_uploads())
            for _ in range(STREAM_COUNT):
                tasks.create_task(self._copy_backlogs())

    def _list_backlogs(self) -> tuple[_Backlog, ...]:
        return self._latest, self._latest_copies, self._scanned, self._lost

    def _add_ids(self, backlog: _Backlog, upload_ids: Iterable[int]) -> None:
        backlog.upload_ids.extend(upload_ids)
        self._has_work.set()

    def _add_requests(self, federation_id: int, upload_ids: set[int], needs_full_copy: bool) -> None:
        backlog = self._requests.setdefault((federation_id, needs_full_copy), _Backlog(needs_full_copy))
        # A blend that is still awaited asks again, so only the newest requests are kept.
        del backlog.upload_ids[: -16 * MAX_BATCH_COUNT]
        self._add_ids(backlog, upload_ids - self.lost_ids)
        if needs_full_copy and not self._stands_in:
            self._stands_in = True
            for runtime in self._context.registry.runtimes.values():
                self._add_ids(self._latest_copies, runtime.copy_latest_uploads()["upload_id"].tolist())

    def _needs_scan(self) -> bool:
        return self._scanned_corrupt_count != self._context.fragments.corrupt_count

    async def _scan_uploads(self) -> None:
        context = self._context
        while True:
            if self._needs_scan():
                self._is_scanning, corrupt_count = True, context.fragments.corrupt_count
                self._scan_latest_uploads()
                self._scanned_corrupt_count = corrupt_count
                while not await context.replica.write_checkpoint():
                    await asyncio.sleep(FAILURE_TIMEOUT_S)
                async for uploads in context.replica.iterate_verified_uploads():
                    missing = await asyncio.to_thread(self._select_missing, uploads)
                    self._add_ids(self._scanned, (upload.upload_id for upload in missing))
                self._is_scanning = False
                _logger.info("repair_scan_finished", backlog=len(self._scanned))
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    def _scan_latest_uploads(self) -> None:
        for runtime in self._context.registry.runtimes.values():
            latest = runtime.copy_latest_uploads()
            missing_ids = latest["upload_id"][self._context.fragments.get_sizes(latest["key"]) == 0]
            self._add_ids(self._latest, np.sort(missing_ids).tolist())

    async def _check_recent_uploads(self) -> None:
        """Find the uploads whose frames their coordinators have given up, and retry the failed copies."""
        context, lost_retried_at = self._context, time.monotonic()
        while True:
            uploads, self._recent_uploads = self._recent_uploads, []
            await asyncio.sleep(FAILURE_TIMEOUT_S)
            if uploads:
                sizes = await asyncio.to_thread(context.fragments.get_sizes, get_keys(uploads))
                self._add_ids(
                    self._latest, (uploads[index].upload_id for index in np.flatnonzero(sizes == 0))
                )
            if time.monotonic() - lost_retried_at > _LOST_RETRY_INTERVAL_S and not self._lost:
                self._add_ids(self._lost, self.lost_ids)
                lost_retried_at = time.monotonic()
            if self._stands_in and not self._caches.stands_in:
                self._stands_in, self._latest_copies = False, _Backlog(needs_full_copy=True)
            for backlog in filter(attrgetter("failed_ids"), self._list_backlogs()):
                self._add_ids(backlog, backlog.failed_ids)
                del backlog.failed_ids[:]

    async def _check_excluded_uploads(self) -> None:
        """Try again the uploads that only other nodes have reported as lost, since this one has its part."""
        while True:
            await asyncio.sleep(_LOST_RETRY_INTERVAL_S)
            for runtime in list(self._context.registry.runtimes.values()):
                for upload in runtime.excluded_uploads.copy():
                    with contextlib.suppress(FedkinError):
                        if not self._context.is_retained(upload):
                            runtime.excluded_uploads.discard(upload)
                        elif upload.upload_id not in self.lost_ids:
                            await self._reader.read_payload(upload)
                            runtime.include_upload(upload)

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
        context = self._context
        taken_ids = set(backlog.upload_ids[-backlog.lookup_count :])
        del backlog.upload_ids[-backlog.lookup_count :]
        upload_ids, failed_ids = taken_ids - self._active_ids, taken_ids & self._active_ids
        self._active_ids |= upload_ids
        backlog.active_count += len(taken_ids)
        uploads = await asyncio.to_thread(context.replica.find_uploads, list(upload_ids))
        missing = self._select_missing(uploads, backlog.needs_full_copy)
        self._forget_lost(upload_ids.difference(upload.upload_id for upload in missing), uploads)
        batch = self._limit_batch(backlog, missing)
        self._active_ids -= upload_ids - (batch_ids := {upload.upload_id for upload in batch})
        batch.sort(key=attrgetter("federation"))
        groups = [list(group) for _, group in itertools.groupby(batch, attrgetter("federation"))]
        results = await asyncio.gather(
            *(self._copy_uploads(each, backlog.needs_full_copy) for each in groups)
        )
        if backlog not in self._requests.values():
            backlog.failed_ids.extend(failed_ids.union(*results))
        self._active_ids -= batch_ids
        backlog.active_count -= len(taken_ids)

    def _limit_batch(self, backlog: _Backlog, uploads: list[Upload]) -> list[Upload]:
        """Return the newest uploads that fit into `BATCH_BYTES`, and give the others back to `backlog`."""
        uploads, runtimes = (
            sorted(uploads, key=attrgetter("upload_id"))[::-1],
            self._context.registry.runtimes,
        )
        ends = list(itertools.accumulate(runtimes[each.federation].codec.padded_size for each in uploads))
        count = max(1, bisect.bisect(ends, BATCH_BYTES))
        self._add_ids(backlog, (upload.upload_id for upload in reversed(uploads[count:])))
        backlog.lookup_count = min(2 * (count if uploads[count:] else backlog.lookup_count), MAX_BATCH_COUNT)
        return uploads[:count]

    async def _copy_uploads(self, uploads: list[Upload], needs_full_copy: bool) -> set[int]:
        """Store this node's fragments of one federation's uploads. Return the ids to try again."""
        context, failed_ids = self._context, {upload.upload_id for upload in uploads}
        parity_counts = {upload: self._get_parity_count(upload, needs_full_copy) for upload in uploads}
        try:
            codec = context.registry.get_runtime(uploads[0].federation).codec
            fragments: dict[Upload, Bytes] = {}
            if plain := [upload for upload in uploads if not parity_counts[upload]]:
                slices = await self._reader.read_slices(
                    plain, context.grid.get_slice_index(context.config.node_index)
                )
                fragments = {
                    upload: data for upload, data in zip(plain, slices, strict=True) if data is not None
                }
            others = [upload for upload in uploads if upload not in fragments]
            results = dict(zip(others, await self._reader.read_payloads(others), strict=True))
            payloads = {upload: data for upload, data in results.items() if not isinstance(data, FedkinError)}
            if fragments or payloads:
                await asyncio.to_thread(self._write_fragments, codec, fragments, payloads, parity_counts)
            stored_ids = {upload.upload_id for upload in (*fragments, *payloads)}
            _REPAIRS.inc(len(stored_ids))
            self._forget_lost(stored_ids, uploads)
            failed_ids -= stored_ids
            if lost := [upload for upload, result in results.items() if isinstance(result, UploadLostError)]:
                await self._report_lost(lost)
                failed_ids -= {upload.upload_id for upload in lost}
        except FedkinError as error:
            _logger.debug("catch_up_failed", cause=str(error))
        return failed_ids

    async def _report_lost(self, uploads: list[Upload]) -> None:
        # A node that is behind, as after a pause, still lists uploads that the others have collected.
        await self._context.ledger.wait_until_current()
        for upload in filter(self._context.is_retained, uploads):
            if upload.upload_id not in self.lost_ids:
                names = {"federation": upload.federation, "client_id": upload.client_id}
                _logger.error("upload_lost", **names, sequence=upload.sequence)
            self.lost_ids.add(upload.upload_id)
            self._context.registry.runtimes[upload.federation].exclude_uploads([upload])

    def _forget_lost(self, upload_ids: set[int], uploads: list[Upload]) -> None:
        """These ids are no longer missing. Those of `uploads` can be chosen as neighbors again."""
        if found_ids := self.lost_ids & upload_ids:
            self.lost_ids -= found_ids
            for upload in uploads:
                if upload.upload_id in found_ids and self._context.is_retained(upload):
                    self._context.registry.runtimes[upload.federation].include_upload(upload)

    def _write_fragments(
        self,
        codec: FragmentCodec,
        fragments: dict[Upload, Bytes],
        payloads: dict[Upload, Bytes],
        parity_counts: dict[Upload, int],
    ) -> None:
        node = self._context.config.node_index
        for count in {parity_counts[upload] for upload in payloads}:
            group = {
                upload: payload for upload, payload in payloads.items() if parity_counts[upload] == count
            }
            fragments.update(
                zip(group, codec.encode_node_fragments(list(group.values()), node, count), strict=True)
            )
        batch = RecordBatch(get_keys(list(fragments)), np.array(list(map(len, fragments.values()))))
        copy_ranges(batch.addresses, np.array(list(map(get_address, fragments.values()))), batch.sizes)
        self._context.fragments.write_batch(batch)
        self._caches.needs_warming = True

    def _get_parity_count(self, upload: Upload, needs_full_copy: bool = False) -> int:
        context = self._context
        if needs_full_copy:
            return context.grid.full_parity_count
        return context.get_parity_count(upload, context.config.node_index)

    def _select_missing(self, uploads: Sequence[Upload], needs_full_copy: bool = False) -> list[Upload]:
        context = self._context
        sizes = context.fragments.get_sizes(get_keys(uploads := list(filter(context.is_retained, uploads))))
        return [
            upload
            for upload, size in zip(uploads, sizes.tolist(), strict=True)
            if (runtime := context.registry.runtimes.get(upload.federation))
            and size < runtime.codec.get_fragment_size(self._get_parity_count(upload, needs_full_copy))
        ]


def get_keys(uploads: Sequence[Upload]) -> Keys:
    return np.frombuffer(b"".join(upload.attempt_id for upload in uploads), KEY_DTYPE)
