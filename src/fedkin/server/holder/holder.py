"""Stores a round's items and blends this node's slice, on the threads of the links."""

import functools
import time

import numpy as np
from numpy.typing import NDArray
from prometheus_client import Counter

from fedkin.cluster.network.round_trips import FRAME_ROUND_TRIP_COUNT
from fedkin.compiled.memory import copy_ranges
from fedkin.ledger.placement.keys import get_attempt_ids
from fedkin.ledger.records import ATTEMPT_ID_DTYPE
from fedkin.protocol.errors import UploadRefusedError
from fedkin.protocol.schema import Bytes
from fedkin.server.holder.cached_blend import blend_cached_rows, start_inputs
from fedkin.server.holder.caches import SliceCaches, SliceFormat
from fedkin.server.holder.catch_up import CatchUp
from fedkin.server.holder.frames import BlendRequest, InputState, Items, serve_blends
from fedkin.server.holder.inbox import Inbox
from fedkin.server.holder.loading_blend import LoadingBlender
from fedkin.server.state.context import NodeContext
from fedkin.server.timeouts import (
    BLEND_TIMEOUT_S,
    FAILURE_TIMEOUT_S,
    IN_FLIGHT_TIMEOUT_S,
    TRANSFER_TIMEOUT_S,
    UPLOAD_TIMEOUT_S,
)
from fedkin.storage.key_table import KEY_DTYPE
from fedkin.storage.records import RecordBatch

_DECLINED_ROWS = Counter(
    "fedkin_declined_blends", "Models that this node did not blend, for lack of an input."
)


class Holder:
    """A blend has its inputs in memory or on this node's disk, or else it is declined."""

    def __init__(self, context: NodeContext, caches: SliceCaches, catch_up: CatchUp) -> None:
        self._context = context
        self._caches = caches
        self._catch_up = catch_up
        self._loading_blender = LoadingBlender(context, caches)
        self._write_duration_s = 0.0
        inbox = self._inbox = Inbox(caches.cache, self._store_or_evict)
        self.store_locally = inbox.store_locally
        context.peers.register_channel("store", inbox.serve_channel)
        context.peers.register_channel("blend", functools.partial(serve_blends, self))

    @property
    def is_store_stalled(self) -> bool:
        """Whether frames wait for a disk that has synced nothing for `TRANSFER_TIMEOUT_S`."""
        progress_time = max(self._inbox.batch_started_at, self._context.fragments.synced_at)
        return time.monotonic() - progress_time > TRANSFER_TIMEOUT_S

    @property
    def is_read_stalled(self) -> bool:
        """Whether the disk has finished no read for as long as a blend would wait for it."""
        return self._context.fragments.get_read_stall_duration_s() > UPLOAD_TIMEOUT_S

    @property
    def has_disk_fault(self) -> bool:
        """Whether the catch-up's copies may not reach a blend: reads fail, or writes hang or do not fit."""
        store, now = self._context.fragments, time.monotonic()
        return (
            now - store.unreadable.added_at < BLEND_TIMEOUT_S
            or now - max(store.write_started_at, store.synced_at) > TRANSFER_TIMEOUT_S
            or store.needs_space
        )

    def _store_or_evict(self, items: Items, batch: RecordBatch) -> int:
        """The cache has a frame before the disk does, and keeps only what reaches the disk."""
        if not (incarnation := self._store_batch(items, batch)):
            self._caches.cache.evict_keys(batch.keys)
        return incarnation

    def _store_batch(self, items: Items, batch: RecordBatch) -> int:
        """Return the incarnation that has synced `batch`, or 0."""
        context, started_at = self._context, time.monotonic()
        if not context.is_serving:
            return 0
        # Such an attempt can no longer commit, and a purge may have removed its client's bytes already.
        positions = get_attempt_ids(items["key"]).view(ATTEMPT_ID_DTYPE)["start_position"]
        if min(positions.tolist()) < (horizon := context.state.cluster.attempt_horizon):
            if positions.max() < horizon:
                return 0
            self._caches.cache.evict_keys(batch.keys[positions < horizon])
            batch = _select_records(batch, positions >= horizon)
        try:
            context.fragments.write_batch(batch)
        except UploadRefusedError:
            return 0
        # Frames queue behind a write. The limit keeps one stall of the disk from blocking later blends.
        self._write_duration_s = min(time.monotonic() - started_at, FAILURE_TIMEOUT_S)
        return context.incarnation

    def blend_slice(self, request: BlendRequest) -> Bytes:
        """Return an `InputState` for each input."""
        rows, formats = request.rows, self._find_formats(request)
        states, is_uncached = self._blend_from_memory(request, formats)
        if states is None or not request.may_load:
            return is_uncached.view(np.uint8)
        federation_id = int(request.federation_ids[0])
        if not formats[0] or not (runtime := self._context.registry.find_runtime(federation_id)):
            return is_uncached.view(np.uint8)
        self._loading_blender.blend_open_rows(runtime, formats[0], request, is_uncached, states)
        if declined_count := len(formats) - len(rows.list_complete_rows(states)):
            missing_ids = rows.inputs["upload_id"] * (states != 0)
            states[np.isin(missing_ids, list(self._catch_up.lost_ids))] = InputState.LOST
            self._catch_up.request_uploads(federation_id, missing_ids[missing_ids > 0])
            _DECLINED_ROWS.inc(declined_count)
        return states

    def _find_formats(self, request: BlendRequest) -> list[SliceFormat | None]:
        """Return None for a row whose federation, shape, layout or slice this node does not have."""
        formats: list[SliceFormat | None] = [None] * len(request.outputs)
        context, sizes, indexes = self._context, request.slice_sizes.tolist(), request.shape_indexes.tolist()
        for configuration in self._caches.list_configurations():
            slice_index = configuration.slice_by_node[context.config.node_index]
            if (configuration.layout_tag, slice_index) != (request.layout_tag, request.slice_index):
                continue
            for row, runtime in enumerate(
                map(context.registry.find_runtime, request.federation_ids.tolist())
            ):
                if runtime and 0 <= indexes[row] <= runtime.shapes.newest_index:
                    slice_format = self._caches.get_format(runtime, configuration, indexes[row])
                    formats[row] = slice_format if slice_format.slice_size == sizes[row] else None
        return formats

    def _blend_from_memory(
        self, request: BlendRequest, formats: list[SliceFormat | None]
    ) -> tuple[Bytes | None, NDArray[np.bool_]]:
        """Blend the rows whose inputs are cached, and wait briefly for frames in flight.

        Return the inputs' states on the disk, or None if no row is open, and which inputs are not cached.
        """
        input_counts, inputs, weights = request.rows
        input_words, started_at = inputs.view(np.int64).reshape(len(inputs), -1), time.monotonic()
        key_words, is_awaited, is_uncached = start_inputs(input_words, request.layout_tag % 256)
        table = np.array([each[:2] if each else (0, 0) for each in formats])
        arguments = self._caches.cache.state, table, request.outputs, input_counts, key_words, weights
        keys = key_words.view(KEY_DTYPE)[:, 0]
        while blend_cached_rows(*arguments, is_awaited, is_uncached):
            is_missing, sizes = is_uncached.copy(), table[:, 1].repeat(input_counts)
            is_missing[is_uncached] = (
                self._context.fragments.get_sizes(keys[is_uncached]) < sizes[is_uncached]
            )
            is_awaited = is_missing & (inputs["upload_id"] == 0)
            # A node that is behind expects only the uploads of the round itself.
            if request.may_load and self._catch_up.is_in_sync:
                is_awaited = is_missing
            if not is_awaited.any() or time.monotonic() - started_at >= self._get_in_flight_timeout_s():
                return is_missing.view(np.uint8), is_uncached
        return None, is_uncached

    def _get_in_flight_timeout_s(self) -> float:
        transit_s = FRAME_ROUND_TRIP_COUNT * max(self._context.peers.round_trips_s)
        return max(IN_FLIGHT_TIMEOUT_S, min(transit_s, FAILURE_TIMEOUT_S)) + self._write_duration_s


def _select_records(batch: RecordBatch, is_selected: NDArray[np.bool_]) -> RecordBatch:
    selection = RecordBatch(batch.keys[is_selected], batch.sizes[is_selected])
    copy_ranges(selection.addresses, batch.addresses[is_selected], selection.sizes)
    return selection
