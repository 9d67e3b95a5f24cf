"""Node i blends slice i of every model, and node i + 1 is its standby. The product works this way."""

import asyncio
from typing import Any

import msgspec
import numpy as np
from node import PrototypeNode, Upload, detach_array

from fedkin.attention.blend import blend_range
from fedkin.cluster.peers import Call
from fedkin.protocol.schema import Buffer, Bytes


class BlendSlices(msgspec.Struct, array_like=True):
    """Attachments, if the upload is to be stored: the node's slice, its standby slice and its parity."""

    keys: list[bytes]
    weights: list[float]
    slice_indexes: list[int]


class SliceNode(PrototypeNode):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.peers.register(BlendSlices, self._blend_slices)

    async def store_and_blend(self, payload: Bytes, inputs: list[Upload], weights: list[float]) -> Bytes:
        node_count = self.config.node_count
        keys = [upload.key for upload in inputs]

        def start_call(node_index: int, slice_indexes: list[int], buffers: list[Buffer]) -> Call[None]:
            return self.peers.start_call(
                node_index, BlendSlices(keys, weights, slice_indexes), type(None), buffers
            )

        fragments = self.code.encode(payload)
        assignments = [
            [node] if self.peers.is_alive((node - 1) % node_count) else [node, (node - 1) % node_count]
            for node in range(node_count)
        ]
        calls = [
            start_call(node, assignments[node], [fragment[0], fragments[node - 1][0], fragment[1]])
            for node, fragment in enumerate(fragments)
        ]
        slices = {}
        for assignment, result in zip(assignments, await self.wait_for_holders(calls), strict=True):
            if not isinstance(result, BaseException):
                slices.update(zip(assignment, result[1], strict=True))
        for index in set(range(node_count)) - slices.keys():
            _, (slices[index],) = await start_call((index + 1) % node_count, [index], [])
        return np.concatenate([slices[index] for index in range(node_count)])[: len(payload)]

    async def _blend_slices(self, message: BlendSlices, buffers: list[Bytes]) -> tuple[None, list[Bytes]]:
        own_index = self.config.node_index
        writes = []
        if buffers:
            own_slice, standby_slice, parity = buffers
            writes.append(self.fragments.write(message.keys[0], [own_slice, parity]))
            self.cache[message.keys[0]] = (detach_array(own_slice), detach_array(standby_slice))
        outputs = []
        for index in message.slice_indexes:
            inputs = [self.cache[key][index != own_index] for key in message.keys]
            outputs.append(np.empty(self.code.slice_size, np.uint8))
            blend_range(self.schema, index * self.code.slice_size, inputs, message.weights, outputs[-1])
        await asyncio.gather(*writes)
        return None, outputs
