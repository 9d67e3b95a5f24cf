"""Checks retained uploads against the durability rule by reading every fragment."""

import asyncio
import functools
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import compress, islice

import numpy as np

from fedkin.cluster.network.peers import PeerError
from fedkin.ledger.placement.configuration import Configuration
from fedkin.ledger.placement.grid import create_node_mask
from fedkin.ledger.records import get_start_position
from fedkin.ledger.state import Upload
from fedkin.protocol.admin import Shard
from fedkin.protocol.errors import FedkinError, UnavailableError
from fedkin.protocol.messages import FragmentReport
from fedkin.protocol.schema import Bytes
from fedkin.server.holder.codec import FragmentCodec
from fedkin.server.holder.copier import BATCH_BYTES
from fedkin.server.holder.reader import (
    ReadFragments,
    UploadReader,
    get_required_parity_count,
    get_upload_keys,
)
from fedkin.server.holder.symbols import list_fragment_views
from fedkin.server.state.context import NodeContext

_CALL_ATTEMPT_COUNT = 2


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
        while uploads := list(islice(remaining, limit - len(reports))):
            results = await _check_uploads(context, reader, uploads)
            reports += (
                report for upload, report in zip(uploads, results, strict=True) if context.is_retained(upload)
            )
            if len(reports) >= limit:
                return reports
    return reports


async def _check_uploads(
    context: NodeContext, reader: UploadReader, uploads: list[Upload]
) -> list[FragmentReport]:
    """A resize that switches meanwhile removes the checked layout, so the check is repeated."""
    while True:
        configuration = context.state.cluster.configuration
        holders: dict[Upload, list[int]] = {}
        for batch in _split_uploads(context, uploads):
            holders |= await _find_holders(context, configuration, reader, batch)
        reports = [_create_report(context, configuration, each, holders.get(each)) for each in uploads]
        if not all(report.is_durable for report in reports):
            # Another node may have expired the upload, or switched, before this one.
            await context.ledger.wait_until_current()
        if configuration.generation == context.state.cluster.configuration.generation:
            return reports


def _split_uploads(context: NodeContext, uploads: list[Upload]) -> Iterator[list[Upload]]:
    """Yield batches of one federation and size each. A federation that was deleted has none."""
    for name in {upload.federation for upload in uploads}:
        if runtime := context.registry.runtimes.get(name):
            groups = defaultdict(list)
            for upload in (each for each in uploads if each.federation == name):
                groups[runtime.get_schema(upload.attempt_id).size_bytes].append(upload)
            for size_bytes, members in groups.items():
                count = max(1, BATCH_BYTES // size_bytes)
                yield from (members[start : start + count] for start in range(0, len(members), count))


def _create_report(
    context: NodeContext, configuration: Configuration, upload: Upload, holders: list[int] | None
) -> FragmentReport:
    """`holders` is None for an unreadable upload."""
    grid = configuration.grid
    # The rule counts only the nodes that must have parity.
    parity_counts = {
        node: get_required_parity_count(configuration, upload, node) for node in range(grid.node_count)
    }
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
        read_position=context.state.cluster.position,
    )


async def _find_holders(
    context: NodeContext, configuration: Configuration, reader: UploadReader, uploads: list[Upload]
) -> dict[Upload, list[int]]:
    """Return, for each readable upload, the nodes whose disks have their fragments correct.

    A late heartbeat or one failed call says nothing about a disk, so such a node is awaited and asked again.
    """
    peers, nodes = context.peers, range(configuration.node_count)
    for node in nodes:
        await peers.wait_until_alive(node)
    try:
        schema = context.registry.get_runtime(uploads[0].federation).get_schema(uploads[0].attempt_id)
        codec = FragmentCodec(configuration.grid, schema.size_bytes)
        results = zip(uploads, await reader.read_payloads(uploads), strict=True)
    except FedkinError:
        return {}
    payloads = {upload: result for upload, result in results if not isinstance(result, FedkinError)}
    request = ReadFragments(get_upload_keys(list(payloads), configuration).tobytes())

    def is_correct(node: int, upload: Upload, data: Bytes) -> bool:
        if len(data) < codec.get_fragment_size(get_required_parity_count(configuration, upload, node)):
            return False
        return np.array_equal(
            data, codec.encode_fragment(payloads[upload], node, codec.get_parity_count(len(data)))
        )

    async def check_node(node: int) -> list[bool]:
        for _ in range(_CALL_ATTEMPT_COUNT):
            if not (payloads and await peers.wait_until_alive(node)):
                break
            with suppress(PeerError):
                fragments = await reader.request_fragments(node, request, len(payloads) * codec.payload_size)
                checks = map(functools.partial(is_correct, node), payloads, list_fragment_views(fragments))
                return await asyncio.to_thread(list, checks)
        return [False] * len(payloads)

    columns = await asyncio.gather(*map(check_node, nodes))
    return {
        upload: list(compress(nodes, row))
        for upload, row in zip(payloads, zip(*columns, strict=True), strict=True)
    }
