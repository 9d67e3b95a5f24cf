"""The operations on parameter bytes that the main process delegates."""

from typing import NamedTuple

from fedkin.attention import Sketch
from fedkin.cluster.config import NodeConfig
from fedkin.cluster.frames import join_buffers
from fedkin.cluster.peer_calls import PeerCalls
from fedkin.cluster.stragglers import StragglerDetector
from fedkin.ledger.state import Upload
from fedkin.protocol.schema import Bytes, compute_digest
from fedkin.server.federations import PayloadLayout
from fedkin.server.offload import encode_fragments, run_kernel
from fedkin.server.slices.fragment_reader import FragmentReader
from fedkin.server.slices.handler import SliceHandler
from fedkin.server.slices.holder import SliceHolder
from fedkin.server.sync.assembler import Assembler, AssemblyTask, ModelBytes
from fedkin.server.sync.distributor import Distributor, StoredUpload
from fedkin.server.workers.channel import Channel
from fedkin.server.workers.heap import Heap


class PayloadSummary(NamedTuple):
    digest: str
    sketch: Sketch


class Worker:
    """Holds no ledger state. It runs in each worker process, or in the main process if there is none."""

    def __init__(
        self, config: NodeConfig, peers: PeerCalls, heap: Heap, holder: Channel[SliceHolder]
    ) -> None:
        stragglers = StragglerDetector(config.worker_count or 1)
        self._node_index = config.node_index
        self._heap = heap
        self._holder = holder
        self._layouts: dict[str, PayloadLayout] = {}
        self._distributor = Distributor(config, peers, stragglers)
        self._assembler = Assembler(peers, heap, stragglers)
        self._reader = FragmentReader(peers, holder)
        self._handler = SliceHandler(peers, heap, holder, self._get_layout)

    async def summarize_payload(self, federation: str, payload: Bytes) -> PayloadSummary:
        """Raises `InvalidUploadError` if a value is not finite."""
        return await run_kernel(len(payload), _summarize_payload, await self._get_layout(federation), payload)

    async def store_upload(
        self, federation: str, payload: Bytes, inputs: bytes, position: int
    ) -> tuple[StoredUpload, ModelBytes | None]:
        """Return the model too if the round trip blended all its slices. Raises `UploadRefusedError`."""
        layout = await self._get_layout(federation)
        stored = await self._distributor.store_upload(layout, payload, inputs, position)
        if len(stored.blended_slices) < layout.node_count:
            return stored, None
        model = await self._assembler.join_slices(layout, stored.blended_slices)
        return stored._replace(blended_slices={}), model

    async def assemble_model(self, federation: str, task: AssemblyTask) -> ModelBytes:
        return await self._assembler.assemble_model(await self._get_layout(federation), task)

    async def read_payload(self, upload: Upload) -> Bytes:
        return self._heap.adopt(
            await self._reader.read_payload(await self._get_layout(upload.federation), upload)
        )

    async def decode_slices(self, upload: Upload, slice_indexes: set[int]) -> dict[int, Bytes]:
        layout = await self._get_layout(upload.federation)
        payload = await self._reader.read_payload(layout, upload)
        return {index: self._heap.adopt(layout.get_slice(payload, index)) for index in slice_indexes}

    async def rebuild_fragment(self, upload: Upload) -> Bytes:
        """Return this node's fragment, ahead of all waiting reads. The caller bounds its concurrency."""
        layout = await self._get_layout(upload.federation)
        payload = await self._reader.read_payload_now(layout, upload)
        fragments = await encode_fragments(layout.get_code(upload.data_fragment_count), payload)
        return join_buffers(fragments[self._node_index], self._heap.allocate)

    async def find_holders(self, upload: Upload) -> list[int]:
        return await self._reader.find_holders(await self._get_layout(upload.federation), upload)

    def discard_layout(self, federation: str) -> None:
        """A layout takes one byte for each parameter."""
        self._layouts.pop(federation, None)

    async def _get_layout(self, federation: str) -> PayloadLayout:
        if federation not in self._layouts:
            self._layouts[federation] = await self._holder.call(SliceHolder.get_layout, federation)
        return self._layouts[federation]


def _summarize_payload(layout: PayloadLayout, payload: Bytes) -> PayloadSummary:
    layout.schema.check_finite(payload)
    return PayloadSummary(compute_digest(payload), layout.sketcher.compute_sketch(payload))
