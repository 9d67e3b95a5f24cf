"""Every node receives and caches the whole upload, derives its own fragment, and blends locally."""

import asyncio
from typing import Any

import msgspec
from node import PrototypeNode, Upload

from fedkin.attention.blend import blend_parameters
from fedkin.protocol.schema import Bytes


class StoreUpload(msgspec.Struct, array_like=True):
    key: bytes


class BroadcastNode(PrototypeNode):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.peers.register(StoreUpload, self._store_upload)

    async def store_and_blend(self, payload: Bytes, inputs: list[Upload], weights: list[float]) -> Bytes:
        calls = [
            self.peers.start_call(node_index, StoreUpload(inputs[0].key), type(None), [payload])
            for node_index in range(self.config.node_count)
        ]
        payloads = [payload, *(self.cache[upload.key] for upload in inputs[1:])]
        model = await asyncio.to_thread(blend_parameters, self.schema, payloads, weights)
        await self.wait_for_holders(calls)
        return model

    async def _store_upload(self, message: StoreUpload, buffers: list[Bytes]) -> tuple[None, list[Bytes]]:
        self.cache[message.key] = buffers[0]
        await self.fragments.write(message.key, self.code.encode(buffers[0])[self.config.node_index])
        return None, []
