"""Converts whole payloads to the shape of a model, and blends them. See journal/extensions.md."""

import asyncio
import threading
from collections.abc import Generator, Iterator
from contextlib import ExitStack, closing, contextmanager
from typing import NamedTuple

import numpy as np
from prometheus_client import Counter

from fedkin.attention.blend import blend_rows, blend_stream
from fedkin.compiled.memory import Integers, copy_ranges, get_address, get_row_addresses
from fedkin.ledger.placement.keys import create_keys
from fedkin.ledger.state import Upload
from fedkin.protocol.errors import FedkinError, UnavailableError
from fedkin.protocol.schema import Bytes
from fedkin.protocol.shapes import Conversion
from fedkin.server.holder.cache import SliceCache
from fedkin.server.holder.codec import get_slice_size
from fedkin.server.holder.frames import Uploads
from fedkin.server.holder.reader import UploadLostError, UploadReader
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.sync.plan import BlendPlan, create_rows
from fedkin.server.timeouts import BLEND_TIMEOUT_S, extend_timeout_s

MAX_BATCH_BYTES = 32 * 2**20
"""The inputs of a row that are in memory at once, unless one alone is larger."""
MAX_RUNNING_ROWS = 8

_BLENDS = Counter("fedkin_mixed_shape_blends", "Models that this node has blended from several shapes.")
_READS = Counter("fedkin_mixed_shape_reads", "Inputs of those models that were not whole in its memory.")


class _Row(NamedTuple):
    runtime: FederationRuntime
    plan: BlendPlan
    own_payload: Bytes | None


class MixedBlender:
    """Construct it on the event loop, and call it on other threads."""

    def __init__(self, context: NodeContext, reader: UploadReader, cache: SliceCache) -> None:
        self._context = context
        self._reader = reader
        self._cache = cache
        self._loop = asyncio.get_running_loop()
        self._slots = threading.Semaphore(MAX_RUNNING_ROWS)

    def blend_plan(self, runtime: FederationRuntime, plan: BlendPlan, own_payload: Bytes | None) -> Bytes:
        """Return the model, in the first input's shape. Raises `UnavailableError` or `UploadLostError`."""
        _BLENDS.inc()
        row, (_, inputs, weights) = _Row(runtime, plan, own_payload), create_rows([plan])
        schema, count = (
            runtime.get_schema(plan.own_input[0]),
            max(1, MAX_BATCH_BYTES // runtime.schema.size_bytes),
        )
        output = np.empty(schema.size_bytes, np.uint8)
        with self._slots:
            if len(inputs) > count:
                with closing(self._stream_inputs(row, inputs, count)) as addresses:
                    blend_stream(schema, 0, addresses, weights, output)
            else:
                with self._load_inputs(row, inputs, 0) as batch:
                    outputs = np.array([get_address(output)], np.uintp)
                    arguments = batch.view(np.uintp)[None], weights[None], np.array([len(batch)]), outputs
                    blend_rows(schema, 0, len(output), *arguments)
        return output

    def _stream_inputs(self, row: _Row, inputs: Uploads, count: int) -> Generator[int, None, None]:
        for start in range(0, len(inputs), count):
            with self._load_inputs(row, inputs[start : start + count], start) as addresses:
                yield from addresses.tolist()

    @contextmanager
    def _load_inputs(self, row: _Row, inputs: Uploads, start: int) -> Iterator[Integers]:
        """Yield the addresses of `inputs` in the model's shape. They are the row's from index `start`."""
        shapes, configuration = row.runtime.shapes, self._context.state.cluster.configuration
        indexes, target = (
            shapes.get_upload_indexes(inputs["key"]),
            shapes.get_upload_index(row.plan.own_input[0]),
        )
        members = {index: np.flatnonzero(indexes == index) for index in set(indexes.tolist())}
        addresses, buffers = np.zeros(len(inputs), np.int64), []
        with ExitStack() as stack:
            if configuration.grid.slice_count == 1:  # The slice is the whole payload.
                keys = create_keys(inputs["key"], configuration.layout_tag)
                for index, positions in members.items():
                    size = get_slice_size(configuration.grid, shapes.get_schema(index).size_bytes)
                    addresses[positions] = stack.enter_context(self._cache.pin_slices(keys[positions], size))
            if start == 0 and row.own_payload is not None:
                addresses[0] = get_address(row.own_payload)
            if missing := np.flatnonzero(addresses == 0).tolist():
                buffers += self._read_payloads(row, [start + each for each in missing])
                addresses[missing] = list(map(get_address, buffers))
            for index, positions in members.items():
                if index != target:
                    matrix = convert_payloads(shapes.get_conversion(index, target), addresses[positions])
                    addresses[positions] = get_row_addresses(matrix)
                    buffers.append(matrix.reshape(-1))
            yield addresses

    def _read_payloads(self, row: _Row, positions: list[int]) -> list[Bytes]:
        """Read the row's inputs at `positions` from the fragments on any nodes."""
        _READS.inc(len(positions))
        neighbors = row.plan.neighbors
        uploads = [neighbors[each - 1] if each else self._find_own_upload(row) for each in positions]
        timeout_s = extend_timeout_s(BLEND_TIMEOUT_S, len(uploads) * row.runtime.schema.size_bytes)
        call = asyncio.run_coroutine_threadsafe(self._reader.read_payloads(uploads), self._loop)
        try:
            results = call.result(timeout_s)
        except TimeoutError:
            call.cancel()
            raise UnavailableError(f"its inputs were not read within {timeout_s:.0f} s") from None
        if lost := [
            each for each, result in zip(uploads, results, strict=True) if isinstance(result, UploadLostError)
        ]:
            row.runtime.exclude_uploads(each for each in lost if each in neighbors)
            raise UploadLostError([each.upload_id for each in lost])
        for error in (each for each in results if isinstance(each, FedkinError)):
            raise error
        return [each for each in results if not isinstance(each, FedkinError)]

    def _find_own_upload(self, row: _Row) -> Upload:
        upload_id = row.plan.own_input[1]
        for upload in self._context.replica.find_uploads([upload_id], row.runtime.federation.name):
            return upload
        raise UnavailableError(f"this node has no record of upload {upload_id}")


def convert_payloads(conversion: Conversion, addresses: Integers) -> Bytes:
    """Return `conversion.convert_payload` of the payload at each address as a row, in one compiled call."""
    matrix = np.empty((len(addresses), len(conversion.unchanged)), np.uint8)
    starts, source_starts, sizes, is_added = np.array(conversion.ranges).T
    sources = np.where(is_added, get_address(conversion.unchanged), addresses[:, None]) + source_starts
    targets = get_row_addresses(matrix)[:, None] + starts
    copy_ranges(targets.ravel(), sources.ravel(), np.tile(sizes, len(addresses)))
    matrix[:, conversion.mask_offsets] &= conversion.masks
    return matrix
