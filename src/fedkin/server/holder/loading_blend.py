"""Blends rows with inputs from this node's disk, in bounded memory."""

import threading
from collections.abc import Generator
from contextlib import closing

import numpy as np
from numpy.typing import NDArray

from fedkin.attention.blend import blend_row, blend_stream
from fedkin.compiled.memory import Integers, copy_ranges, get_address
from fedkin.ledger.placement.keys import create_keys
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES, Bytes
from fedkin.server.holder.caches import SliceCaches, SliceFormat
from fedkin.server.holder.frames import BlendRequest, Uploads
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime

MAX_LOAD_BYTES = MAX_PAYLOAD_BYTES
"""The fragments that a blend reads from the disk at once, unless one alone is larger."""
MAX_LOAD_COUNT = 4
"""Loads whose buffers exist at the same time."""


class LoadingBlender:
    def __init__(self, context: NodeContext, caches: SliceCaches) -> None:
        self._context = context
        self._caches = caches
        self._load_slots = threading.Semaphore(MAX_LOAD_COUNT)
        self._stream_lock = threading.Lock()

    def blend_open_rows(
        self,
        runtime: FederationRuntime,
        slice_format: SliceFormat,
        request: BlendRequest,
        is_uncached: NDArray[np.bool_],
        states: Bytes,
    ) -> None:
        """Blend the rows that have an uncached input and no missing one. A failed read sets `states`."""
        rows = request.rows
        open_rows = set(rows.list_complete_rows(states)) - set(
            rows.list_complete_rows(is_uncached.view(np.uint8))
        )
        if open_rows:
            self._blend_group(runtime, slice_format, request, sorted(open_rows), states)

    def _blend_group(
        self,
        runtime: FederationRuntime,
        slice_format: SliceFormat,
        request: BlendRequest,
        group: list[int],
        states: Bytes,
    ) -> None:
        """Inputs from the disk need memory of their own, so a group of rows with too many is divided."""
        counts, size = request.rows.input_counts, slice_format.slice_size
        positions = np.flatnonzero(np.isin(range(len(counts)), group).repeat(counts))
        inputs, weights = request.rows.inputs[positions], request.rows.weights[positions]
        keys = create_keys(inputs["key"], slice_format.layout_tag)
        with self._caches.cache.pin_slices(keys, size) as addresses:
            is_loaded = addresses == 0
            if self._context.fragments.get_sizes(np.unique(keys[is_loaded])).sum() <= MAX_LOAD_BYTES:
                with self._load_slots:
                    _buffer, addresses[is_loaded] = self._caches.load_slices(
                        runtime.federation_id, slice_format, inputs[is_loaded]
                    )
                    states[positions] = addresses == 0
                    for row, end in zip(group, counts[group].cumsum(), strict=True):
                        if (sources := addresses[(span := slice(end - counts[row], end))]).all():
                            output = request.outputs[row]
                            blend_row(
                                slice_format.program_address, sources.view(np.uintp), weights[span], output
                            )
                return
            if len(group) == 1:
                row_states = states[positions[0] :][: len(positions)]
                stream = self._stream_inputs(runtime, slice_format, inputs, addresses, row_states)
                # Its sums can be larger than a load.
                with self._stream_lock, closing(stream):
                    result = np.empty(size, np.uint8)
                    blend_stream(slice_format.schema, request.slice_index * size, stream, weights, result)
                    copy_ranges(request.outputs[group], np.array([get_address(result)]), np.array([size]))
                return
        for half in group[: len(group) // 2], group[len(group) // 2 :]:
            self._blend_group(runtime, slice_format, request, half, states)

    def _stream_inputs(
        self,
        runtime: FederationRuntime,
        slice_format: SliceFormat,
        inputs: Uploads,
        addresses: Integers,
        states: Bytes,
    ) -> Generator[int, None, None]:
        """Yield each input's address, and load those that are 0. A failed load sets `states` and ends it."""
        sizes = self._context.fragments.get_sizes(create_keys(inputs["key"], slice_format.layout_tag))
        count = max(1, MAX_LOAD_BYTES // max(1, sizes.max()))
        for start in range(0, len(inputs), count):
            batch = addresses[start : start + count].copy()
            missing = np.flatnonzero(batch == 0)
            with self._load_slots:
                buffer, batch[missing] = self._caches.load_slices(
                    runtime.federation_id, slice_format, inputs[start + missing]
                )
                states[start + missing] = batch[missing] == 0
                if not batch.all():
                    return
                yield from batch.tolist()
                del buffer
