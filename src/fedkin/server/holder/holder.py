"""Stores a round's fragments and blends this node's slice, on the threads of the links."""

import functools
import threading
import time
from collections.abc import Generator
from contextlib import closing

import numba
import numpy as np
from numba import types
from numpy.typing import NDArray
from prometheus_client import Counter

from fedkin.attention.blend import blend_rows, blend_stream
from fedkin.cluster.network.round_trips import FRAME_ROUND_TRIP_COUNT
from fedkin.compiled.kernel_cache import IS_CACHE_WRITABLE
from fedkin.compiled.memory import INTEGERS, Integers, copy_ranges, get_row_addresses
from fedkin.protocol.errors import UploadRefusedError
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES, Bytes
from fedkin.server.holder.cache import SliceCache, get_target_count
from fedkin.server.holder.caches import SliceCaches
from fedkin.server.holder.catch_up import CatchUp
from fedkin.server.holder.frames import BlendReply, BlendRows, InputState, Uploads, serve_blends
from fedkin.server.holder.inbox import Inbox
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime, get_start_positions
from fedkin.server.timeouts import (
    BLEND_TIMEOUT_S,
    FAILURE_TIMEOUT_S,
    IN_FLIGHT_TIMEOUT_S,
    TRANSFER_TIMEOUT_S,
    UPLOAD_TIMEOUT_S,
)
from fedkin.storage.records import RecordBatch

MAX_LOAD_BYTES = MAX_PAYLOAD_BYTES
"""The fragments that a blend reads from the disk at once, unless one alone is larger."""
MAX_LOAD_COUNT = 4
"""Loads whose buffers exist at the same time."""

_DECLINED_ROWS = Counter(
    "fedkin_declined_blends", "Models that this node did not blend, for lack of an input."
)


class Holder:
    """A blend has its inputs in memory or on this node's disk, or else it is declined."""

    def __init__(self, context: NodeContext, caches: SliceCaches, catch_up: CatchUp) -> None:
        self._context = context
        self._caches = caches
        self._catch_up = catch_up
        self._own_slice = context.grid.get_slice_index(context.config.node_index)
        self._has_stored = threading.Condition(threading.Lock())
        self._store_count = 0
        self._write_duration_s = 0.0
        self._load_slots = threading.Semaphore(MAX_LOAD_COUNT)
        self._stream_lock = threading.Lock()
        inbox = self._inbox = Inbox(self._store_batch)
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

    def _store_batch(self, federation_ids: Integers, uploads: Uploads, batch: RecordBatch) -> int:
        """Return the incarnation that has synced `batch`, or 0."""
        context, started_at = self._context, time.monotonic()
        if not context.is_serving:
            return 0
        # Such an attempt can no longer commit, and a purge may have removed its client's bytes already.
        is_current = get_start_positions(uploads) >= context.state.cluster.attempt_horizon
        if not is_current.all():
            if not is_current.any():
                return 0
            federation_ids, uploads = federation_ids[is_current], uploads[is_current]
            batch = _select_records(batch, is_current)
        are_cached = [
            self._cache_slices(each, federation_ids, uploads, batch) for each in set(federation_ids.data)
        ]
        self._notify_blends()
        try:
            context.fragments.write_batch(batch)
        except UploadRefusedError:
            return 0
        # Frames queue behind a write. The limit keeps one stall of the disk from blocking later blends.
        self._write_duration_s = min(time.monotonic() - started_at, FAILURE_TIMEOUT_S)
        if not all(are_cached):
            self._notify_blends()
        return context.incarnation

    def _cache_slices(
        self, federation_id: int, federation_ids: Integers, uploads: Uploads, batch: RecordBatch
    ) -> bool:
        """Return whether all uploads of the federation are cached. Those of an import are not."""
        if not (runtime := self._context.registry.find_runtime(federation_id)):
            return False
        is_member = federation_ids == federation_id
        is_selected = is_member & (uploads["client_index"] >= 0)
        rows = (is_selected & (batch.sizes >= runtime.codec.slice_size)).nonzero()[0]
        cache, target_count = (
            self._caches.get_cache(runtime, self._own_slice),
            get_target_count(runtime.latest_count),
        )
        have_fit = cache.put_slices(uploads.take(rows), batch.addresses.take(rows), target_count)
        return have_fit and len(rows) == is_member.sum()

    def blend_slice(self, federation_id: int, slice_index: int, rows: BlendRows) -> BlendReply:
        runtime = self._context.registry.find_runtime(federation_id)
        if not runtime or slice_index != self._own_slice:
            states = np.full(len(rows.inputs), InputState.MISSING, np.uint8)
            return BlendReply(states, np.empty((len(rows.input_counts), 0), np.uint8))
        cache = self._caches.get_cache(runtime, slice_index)
        states = self._wait_for_inputs(runtime, slice_index, cache, rows.inputs)
        row_count = len(rows.input_counts)
        reply = BlendReply(states, np.empty((row_count, cache.slice_size), np.uint8))
        self._blend_group(runtime, slice_index, cache, rows, slice(0, row_count), reply)
        if declined_count := row_count - len(rows.list_complete_rows(reply.states)):
            missing_ids = rows.inputs["upload_id"] * (reply.states != 0)
            reply.states[np.isin(missing_ids, list(self._catch_up.lost_ids))] = InputState.LOST
            self._catch_up.request_uploads(federation_id, missing_ids[missing_ids > 0])
            _DECLINED_ROWS.inc(declined_count)
        return reply

    def _notify_blends(self) -> None:
        with self._has_stored:
            self._store_count += 1
            self._has_stored.notify_all()

    def _wait_for_inputs(
        self, runtime: FederationRuntime, slice_index: int, cache: SliceCache, inputs: Uploads
    ) -> Bytes:
        """Wait briefly for frames in flight. Return the inputs' states."""
        transit_s = FRAME_ROUND_TRIP_COUNT * max(self._context.peers.round_trips_s)
        deadline = (
            time.monotonic()
            + max(IN_FLIGHT_TIMEOUT_S, min(transit_s, FAILURE_TIMEOUT_S))
            + self._write_duration_s
        )
        required_size = cache.slice_size
        states = np.zeros(len(inputs), np.uint8)
        store_count, missing = self._store_count, cache.find_uncached(inputs["key"])
        while len(missing):
            is_missing = self._context.fragments.get_sizes(inputs["key"][missing]) < required_size
            missing = missing[is_missing]
            # A node that is behind expects only the uploads of the round itself.
            is_behind = not self._catch_up.is_in_sync and inputs["upload_id"][missing].all()
            if not len(missing) or is_behind or (remaining_s := deadline - time.monotonic()) <= 0:
                break
            with self._has_stored:
                if store_count == self._store_count:
                    self._has_stored.wait(remaining_s)
            store_count, missing = self._store_count, missing[cache.find_uncached(inputs["key"][missing])]
        states[missing] = InputState.MISSING
        return states

    def _blend_group(
        self,
        runtime: FederationRuntime,
        slice_index: int,
        cache: SliceCache,
        rows: BlendRows,
        group: slice,
        reply: BlendReply,
    ) -> None:
        """Inputs from the disk need memory of their own, so a group with too many is divided."""
        counts = rows.input_counts.tolist()
        span = slice(sum(counts[: group.start]), sum(counts[: group.stop]))
        inputs, size = rows.inputs[span], cache.slice_size

        def blend_addresses(addresses: Integers) -> None:
            outputs = get_row_addresses(reply.slices[group])
            arrays = _arrange_complete_rows(addresses, rows.weights[span], rows.input_counts[group], outputs)
            blend_rows(runtime.schema, slice_index * size, size, *arrays)

        with cache.pin_slices(inputs["key"]) as addresses:
            if 0 not in addresses.data:
                return blend_addresses(addresses)
            # A row that lacks an input is declined, so its other inputs are not read.
            is_complete = np.isin(range(len(counts)), rows.list_complete_rows(reply.states))
            if not (is_loaded := (addresses == 0) & is_complete.repeat(counts)[span]).any():
                return blend_addresses(addresses)
            if self._context.fragments.get_sizes(np.unique(inputs["key"][is_loaded])).sum() <= MAX_LOAD_BYTES:
                with self._load_slots:
                    _buffer, addresses[is_loaded] = self._caches.load_slices(
                        runtime, slice_index, inputs[is_loaded]
                    )
                    reply.states[span][is_loaded] = addresses[is_loaded] == 0
                    return blend_addresses(addresses)
            if group.stop - group.start == 1:
                stream = self._stream_inputs(runtime, slice_index, inputs, addresses, reply.states[span])
                # Its sums can be larger than a load.
                with self._stream_lock, closing(stream):
                    output = reply.slices[group.start]
                    return blend_stream(
                        runtime.schema, slice_index * size, stream, rows.weights[span], output
                    )
        middle = (group.start + group.stop) // 2
        for half in slice(group.start, middle), slice(middle, group.stop):
            self._blend_group(runtime, slice_index, cache, rows, half, reply)
        return None

    def _stream_inputs(
        self,
        runtime: FederationRuntime,
        slice_index: int,
        inputs: Uploads,
        addresses: Integers,
        states: Bytes,
    ) -> Generator[int, None, None]:
        """Yield each input's address, and load those that are 0. A failed load sets `states` and ends it."""
        count = max(1, MAX_LOAD_BYTES // max(1, self._context.fragments.get_sizes(inputs["key"]).max()))
        for start in range(0, len(inputs), count):
            batch = addresses[start : start + count].copy()
            missing = np.flatnonzero(batch == 0)
            with self._load_slots:
                buffer, batch[missing] = self._caches.load_slices(
                    runtime, slice_index, inputs[start + missing]
                )
                states[start + missing] = batch[missing] == 0
                if not batch.all():
                    return
                yield from batch.tolist()
                del buffer


def _select_records(batch: RecordBatch, is_selected: NDArray[np.bool_]) -> RecordBatch:
    selection = RecordBatch(batch.keys[is_selected], batch.sizes[is_selected])
    copy_ranges(selection.addresses, batch.addresses[is_selected], selection.sizes)
    return selection


@numba.njit((INTEGERS, types.float64[::1], INTEGERS, INTEGERS), cache=IS_CACHE_WRITABLE)
def _arrange_complete_rows(
    addresses: Integers, weights: NDArray[np.float64], counts: Integers, outputs: Integers
) -> tuple[NDArray[np.uintp], NDArray[np.float64], Integers, NDArray[np.uintp]]:
    """Return the arrays of `blend_rows`, without the rows that have an address of 0."""
    address_rows = np.zeros((len(counts), counts.max()), np.uintp)
    weight_rows, is_complete = np.zeros(address_rows.shape), np.zeros(len(counts), np.bool_)
    start = 0
    for row, count in enumerate(counts):
        address_rows[row, :count], weight_rows[row, :count] = (
            addresses[start:][:count],
            weights[start:][:count],
        )
        is_complete[row] = address_rows[row, :count].all()
        start += count
    return (
        address_rows[is_complete],
        weight_rows[is_complete],
        counts[is_complete],
        outputs[is_complete].view(np.uintp),
    )
