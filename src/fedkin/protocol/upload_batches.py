"""Splits the uploads of an export's pages into batches of a bounded size."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from fedkin.protocol.transfer import (
    MAX_BATCH_PAYLOAD_BYTES,
    MAX_BATCH_PAYLOAD_COUNT,
    MAX_BATCH_UPLOAD_COUNT,
    BatchKind,
    ExportedUpload,
    ExportPage,
    UploadBatch,
)


def split_uploads(
    uploads: Iterable[ExportedUpload], payload_size_bytes: int, after_upload_id: int, kind: BatchKind
) -> Iterator[UploadBatch]:
    """Yield consecutive batches, still without their payloads."""
    limit = min(MAX_BATCH_PAYLOAD_COUNT, max(1, MAX_BATCH_PAYLOAD_BYTES // payload_size_bytes))
    group: list[ExportedUpload] = []
    payload_count = 0
    for upload in uploads:
        group.append(upload)
        payload_count += upload.is_retained
        if payload_count == limit or len(group) == MAX_BATCH_UPLOAD_COUNT:
            yield UploadBatch(after_upload_id, group, {}, kind)
            after_upload_id, group, payload_count = upload.upload_id, [], 0
    if group:
        yield UploadBatch(after_upload_id, group, {}, kind)


@dataclass
class PageSplitter:
    """Pages can repeat uploads. Their batches do not."""

    last_upload_id: int = 0
    last_backfill_id: int = 0
    required_ids: set[int] = field(default_factory=set)

    def split_page(self, page: ExportPage) -> list[UploadBatch]:
        required = [each for each in page.required_uploads if each.upload_id not in self.required_ids]
        uploads = [each for each in page.uploads if each.upload_id > self.last_upload_id]
        batches = [
            *split_uploads(required, page.payload_size_bytes, 0, "required"),
            *split_uploads(uploads, page.payload_size_bytes, self.last_upload_id, "new"),
        ]
        self.required_ids.update(each.upload_id for each in required)
        self.last_upload_id = uploads[-1].upload_id if uploads else self.last_upload_id
        return batches

    def split_backfill(self, uploads: list[ExportedUpload], payload_size_bytes: int) -> list[UploadBatch]:
        uploads = [
            each
            for each in uploads
            if each.upload_id > self.last_backfill_id and each.upload_id not in self.required_ids
        ]
        batches = list(split_uploads(uploads, payload_size_bytes, self.last_backfill_id, "backfill"))
        self.last_backfill_id = uploads[-1].upload_id if uploads else self.last_backfill_id
        return batches
