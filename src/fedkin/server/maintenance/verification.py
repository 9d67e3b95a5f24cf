"""Checks retained uploads against the durability rule by reading every fragment."""

import asyncio
from itertools import islice

from fedkin.ledger.records import get_start_position
from fedkin.ledger.state import Upload
from fedkin.protocol.admin import Shard
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.messages import FragmentReport
from fedkin.server.context import NodeContext
from fedkin.server.slices.reader import UploadReader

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
    holders = await reader.find_holders(upload)
    return FragmentReport(
        upload.upload_id,
        upload.federation,
        upload.get_receipt(),
        upload.data_fragment_count,
        holders or [],
        is_readable=holders is not None,
        is_durable=context.get_placement(upload).is_durable(holders or []),
        start_position=get_start_position(upload.attempt_id),
    )
