"""Loads uncached slices: for the blends that wait for them, and in the background to warm the cache."""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Mapping
from contextlib import suppress
from typing import TypeAlias

from prometheus_client import Counter

from fedkin.cluster.peers import HEARTBEAT_INTERVAL_S, PeerError
from fedkin.ledger.ledger import READ_TIMEOUT_S
from fedkin.ledger.placement import choose_placement, get_part_key, list_assigned_slices
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import FedkinError, UnavailableError
from fedkin.protocol.schema import Bytes
from fedkin.server.context import NodeContext
from fedkin.server.slices.cache import SliceKey
from fedkin.server.slices.messages import ReadParts
from fedkin.server.slices.reader import UploadLostError, UploadReader

MAX_LOAD_COUNT = 65_536
_WARM_BATCH_SIZE = 128
_MAX_PEER_READS_PER_LOAD = 8
"""Half of the reader's limit, so that a blend does not queue behind a whole batch of the warming."""
_MAX_REQUEST_BYTES = 2 * 2**20
_BUSY_QUEUE_DELAY_S = 0.5

_LOADS = Counter("fedkin_slice_loads", "Slices loaded into the cache, by source.", ["source"])

_Results: TypeAlias = dict[SliceKey, Bytes | FedkinError]


class SliceLoader:
    def __init__(self, context: NodeContext, reader: UploadReader) -> None:
        self._context = context
        self._reader = reader
        self._loads: dict[SliceKey, asyncio.Task[_Results]] = {}

    async def load_slices(
        self, upload_ids: Mapping[SliceKey, int], position: int = 0
    ) -> dict[SliceKey, Bytes]:
        """Return the slices, whose uploads are committed at `position`. Cancellation stops no load.

        Raises `UnavailableError` or `UploadLostError`.
        """
        results: _Results = {}
        new_ids, tasks = {}, set()
        for key, upload_id in upload_ids.items():
            if entry := self._context.cache.tables[key[0]].get(key[1]):
                results[key] = entry.data
            elif key in self._loads:
                tasks.add(self._loads[key])
            else:
                new_ids[key] = upload_id
        if new_ids:
            tasks.add(self._start_load(new_ids, position))
        for task in tasks:
            results |= await asyncio.shield(task)
        slices = {key: result for key in upload_ids if not isinstance(result := results[key], FedkinError)}
        failed_keys = upload_ids.keys() - slices.keys()
        if lost_ids := {upload_ids[key] for key in failed_keys if isinstance(results[key], UploadLostError)}:
            raise UploadLostError(sorted(lost_ids))
        if failed_keys:
            raise UnavailableError(str(results[failed_keys.pop()]))
        return slices

    async def warm_cache(self) -> None:
        """Follow the node's assignment, and load the resident slices that the cache lacks."""
        context, peers = self._context, self._context.peers
        while True:
            context.cache.assign_slices(self._list_assigned_slices())
            context.cache.evict_slices(context.hedging.get_delay_s(0))
            # Standby slices wait until syncs do not, and a slow node loads nothing until the load allows.
            index_count = 1 if peers.local_status.queue_delay_s > _BUSY_QUEUE_DELAY_S else None
            uploads = context.cache.take_missing(
                _WARM_BATCH_SIZE, 0 if peers.node_index in context.slow_nodes else index_count
            )
            with suppress(UnavailableError, UploadLostError):
                slices = await self.load_slices({key: upload.upload_id for key, upload in uploads.items()})
                for key, data in slices.items():
                    context.cache.put_slice(*key, data)
                if slices:
                    await asyncio.sleep(0)
                    continue
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    def _list_assigned_slices(self) -> list[int]:
        context, peers = self._context, self._context.peers
        statuses, nodes = peers.get_serving_nodes(), range(peers.node_count)
        # Without a quorum, the unreachable nodes are more likely to be starting than lost.
        slices = list_assigned_slices(
            peers.node_index, len(nodes), statuses if context.has_peer_quorum else nodes
        )
        placement = choose_placement(len(nodes), set(nodes).difference(context.slow_nodes))
        if not placement.has_parity:
            return slices
        # A slice has only two caches, and a slow node's is cold. Its substitute stays until both are warm.
        others = [status for node, status in statuses.items() if node != peers.node_index]
        substituted = set(placement.slices[peers.node_index]).union(
            index
            for index in context.cache.get_missing_counts()
            if sum(index in status.warm_slices for status in others) < 2
        )
        return slices + sorted(substituted.difference(slices))

    def _start_load(self, upload_ids: dict[SliceKey, int], position: int) -> asyncio.Task[_Results]:
        if len(self._loads) >= MAX_LOAD_COUNT:
            raise UnavailableError(f"{len(self._loads)} slices are being loaded")
        task = asyncio.create_task(self._run_load(upload_ids, position))
        self._loads |= dict.fromkeys(upload_ids, task)
        return task

    async def _run_load(self, upload_ids: dict[SliceKey, int], position: int) -> _Results:
        """Read from this node's disk, and then the rest from other nodes."""
        context = self._context
        results: _Results = dict.fromkeys(upload_ids, UnavailableError("an input's upload is not known here"))
        try:
            keys = {get_part_key(attempt_id, index): (index, attempt_id) for index, attempt_id in upload_ids}
            for part_key, data in (await context.fragments.read_all(keys)).items():
                results[keys[part_key]] = data
                context.cache.put_slice(*keys.pop(part_key), data)
            _LOADS.labels("local").inc(len(upload_ids) - len(keys))
            slice_indexes = defaultdict(list)
            for key in keys.values():
                slice_indexes[upload_ids[key]].append(key[0])
            if slice_indexes and context.is_serving:
                with suppress(TimeoutError):
                    await asyncio.wait_for(context.ledger.wait_for_position(position), READ_TIMEOUT_S)
                uploads = context.replica.find_uploads(list(slice_indexes))
                for key, data in (await self._copy_raw_slices(uploads, slice_indexes)).items():
                    results[key] = data
                    slice_indexes[upload_ids[key]].remove(key[0])
                uploads = [upload for upload in uploads if slice_indexes[upload.upload_id]]

                async def read_uploads() -> None:
                    while uploads:
                        upload = uploads.pop()
                        await self._read_upload(upload, slice_indexes[upload.upload_id], results)

                await asyncio.gather(
                    *(read_uploads() for _ in range(min(len(uploads), _MAX_PEER_READS_PER_LOAD)))
                )
            return results
        finally:
            for key in upload_ids:
                del self._loads[key]

    async def _copy_raw_slices(
        self, uploads: list[Upload], slice_indexes: Mapping[int, list[int]]
    ) -> dict[SliceKey, Bytes]:
        """Ask each node for many slices at once. Return those that arrive in time, without a second attempt.

        With one request for each upload, a node catches up more slowly than uploads arrive.
        """
        context, peers = self._context, self._context.peers
        nodes = sorted(
            peers.get_serving_nodes().keys() - {peers.node_index},
            key=context.list_skipped_nodes().__contains__,
        )
        keys_by_node: defaultdict[int, list[SliceKey]] = defaultdict(list)
        slice_size = 1
        for upload in uploads:
            placement = context.get_placement(upload)
            if placement.target_mask and (runtime := context.registry.runtimes.get(upload.federation)):
                slice_size = max(slice_size, runtime.slice_size)
                targets = [node for node in nodes if node in placement.targets]
                for index in slice_indexes[upload.upload_id]:
                    if holders := [node for node in targets if index in placement.slices[node]]:
                        keys_by_node[holders[0]].append((index, upload.attempt_id))
        count = _MAX_REQUEST_BYTES // slice_size
        slices: dict[SliceKey, Bytes] = {}

        async def copy_slices(node: int, keys: list[SliceKey]) -> None:
            with suppress(PeerError):
                for start in range(0, len(keys), count):
                    request = ReadParts(keys[start : start + count], True)
                    timeout_s = 2 * context.hedging.get_delay_s(len(request.parts) * slice_size)
                    positions, buffers = await peers.call(node, request, list[int], timeout_s=timeout_s)
                    for position, data in zip(positions, buffers, strict=True):
                        slices[request.parts[position]] = data
                        context.cache.put_slice(*request.parts[position], data)

        await asyncio.gather(*(copy_slices(*each) for each in keys_by_node.items() if count > 1))
        _LOADS.labels("peer").inc(len(slices))
        return slices

    async def _read_upload(self, upload: Upload, slice_indexes: Collection[int], results: _Results) -> None:
        cache = self._context.cache
        try:
            slices = await self._reader.read_slices(
                upload, slice_indexes, cache.list_missing_slices(upload.attempt_id)
            )
        except FedkinError as error:
            results |= {(index, upload.attempt_id): error for index in slice_indexes}
            return
        _LOADS.labels("peer").inc(len(slices))
        for index, data in slices.items():
            results[index, upload.attempt_id] = data
            cache.put_slice(index, upload.attempt_id, data)
