"""Checks retained uploads against the durability rule by reading every fragment."""

import asyncio
from contextlib import suppress
from itertools import islice

import numpy as np

from fedkin.cluster.network.peers import PeerError
from fedkin.ledger.placement.grid import create_node_mask
from fedkin.ledger.records import get_start_position
from fedkin.ledger.state import Upload
from fedkin.protocol.admin import Shard
from fedkin.protocol.errors import FedkinError, UnavailableError
from fedkin.protocol.messages import FragmentReport
from fedkin.server.holder.reader import ReadFragments, UploadReader
from fedkin.server.runtime.offload import run_kernel
from fedkin.server.state.context import NodeContext

_CONCURRENT_UPLOAD_COUNT = 8


async def verify_uploads(
    context: NodeContext, reader: UploadReader, after_upload_id: int, limit: int, shard: Shard
) -> list[FragmentReport]:
    """Report on the next `limit` retained uploads of `shard`. A shorter list means that there are no more."""
    context.check_serving()
    await context.ledger.wait_until_current()
    if not await context.replica.write_checkpoint():
        raise UnavailableError("this node's disk is full, so it cannot list the uploads")
    reports: list[FragmentReport] = []
    async for page in context.replica.iterate_retained_uploads(after_upload_id, shard):
        remaining = filter(context.is_retained, page)
        while uploads := list(islice(remaining, min(_CONCURRENT_UPLOAD_COUNT, limit - len(reports)))):
            results = await asyncio.gather(*(_verify_upload(context, reader, upload) for upload in uploads))
            if not all(report.is_durable for report in results):
                # Another node may have expired the upload before this one.
                await context.ledger.wait_until_current()
            reports += (
                report for upload, report in zip(uploads, results, strict=True) if context.is_retained(upload)
            )
            if len(reports) >= limit:
                return reports
    return reports


async def _verify_upload(context: NodeContext, reader: UploadReader, upload: Upload) -> FragmentReport:
    grid, holders = context.grid, await _find_holders(context, reader, upload)
    # The rule counts only the nodes that must have parity.
    parity_counts = {node: context.get_parity_count(upload, node) for node in range(grid.node_count)}
    parity_count = max(parity_counts.values())
    holder_mask = create_node_mask(node for node in holders or () if parity_counts[node] == parity_count)
    return FragmentReport(
        upload.upload_id,
        upload.federation,
        upload.get_receipt(),
        -(-grid.data_count // len(grid.list_symbols(0, parity_count))),
        holders or [],
        is_readable=holders is not None,
        is_durable=grid.is_durable(holder_mask, parity_count),
        start_position=get_start_position(upload.attempt_id),
    )


async def _find_holders(context: NodeContext, reader: UploadReader, upload: Upload) -> list[int] | None:
    """Return the nodes whose disks have their fragments correct, or None if the upload is unreadable."""
    try:
        payload = await reader.read_payload(upload)
        codec = context.registry.get_runtime(upload.federation).codec
    except FedkinError:
        return None

    async def check_node(node: int) -> bool:
        with suppress(PeerError):
            (data,) = await reader.request_fragments(
                node, ReadFragments(upload.attempt_id, None), len(payload)
            )
            if data is not None and len(data) >= codec.get_fragment_size(
                context.get_parity_count(upload, node)
            ):
                arguments = payload, node, codec.get_parity_count(len(data))
                return np.array_equal(data, await run_kernel(len(payload), codec.encode_fragment, *arguments))
        return False

    nodes = list(filter(context.peers.is_alive, range(context.config.node_count)))
    results = await asyncio.gather(*map(check_node, nodes))
    return [node for node, is_holder in zip(nodes, results, strict=True) if is_holder]
