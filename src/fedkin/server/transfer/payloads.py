"""Reads and stores the bytes of uploads outside a sync."""

import asyncio
import time

from msgspec.structs import replace

from fedkin.ledger.records import UploadRecord
from fedkin.ledger.state import Upload
from fedkin.protocol.schema import Bytes
from fedkin.server.federations import FederationRuntime
from fedkin.server.node import Node
from fedkin.server.sync.coordinator import Coordinator
from fedkin.server.workers.worker import Worker


async def read_payload(node: Node, upload: Upload) -> Bytes:
    return await node.workers.call(Worker.read_payload, upload)


async def store_payloads(
    node: Node, runtime: FederationRuntime, records: list[UploadRecord], payloads: list[Bytes]
) -> list[UploadRecord]:
    """Make each payload durable, and return its record with the description of the fragments."""
    coordinator, slots = Coordinator(node.context, node.workers), asyncio.Semaphore(16)

    async def store_payload(record: UploadRecord, payload: Bytes) -> UploadRecord:
        async with slots:
            stored, _ = await coordinator.store_upload(
                runtime.federation.name, node.context.heap.adopt(payload), None, time.monotonic()
            )
        return replace(
            record,
            attempt_id=stored.attempt_id,
            data_fragment_count=stored.data_fragment_count,
            holder_incarnations=stored.holder_incarnations,
        )

    return await asyncio.gather(*map(store_payload, records, payloads))
