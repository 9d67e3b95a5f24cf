"""Pure decisions on which segments to rewrite: without erased and expired rows, or merged."""

import bisect
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

from fedkin.ledger.rules.ages import find_age
from fedkin.ledger.rules.imports import MODEL_DECODER
from fedkin.ledger.state import Retention
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.transfer import AgeMark, ExportedUpload
from fedkin.server.backup.formats import MAX_SEGMENT_BYTES, Segment

MERGED_SEGMENT_COUNT = 16
_MAX_ROW_BYTES = MAX_SEGMENT_BYTES // 4
"""The decoding of a block holds the GIL."""
_MAX_WAIT_FRACTION = 1 / 8
"""Of the history's retention, for which a segment may keep expired rows."""
_NO_ERASURE = 0, 0


@dataclass(frozen=True)
class CompactionPolicy:
    settings: FederationSettings
    retention: Retention
    upload_ages: list[AgeMark]
    clock_s: float
    erasures: Mapping[str, tuple[int, int]]
    erasure_count: int
    merges_segments: bool = True

    def iterate_rewrites(self, segments: Sequence[Segment]) -> Iterator[Sequence[Segment]]:
        """Yield disjoint runs of consecutive segments, each of which is to become one."""
        start = 0
        while start < len(segments):
            count = self._count_mergeable(
                segments[start : start + MERGED_SEGMENT_COUNT * self.merges_segments]
            )
            if count or self._is_outdated(segments[start]):
                yield segments[start : start + max(1, count)]
            start += max(1, count)

    def keeps_payload(self, upload: ExportedUpload) -> bool:
        erased_sequence, _ = self.erasures.get(upload.receipt.client_id, _NO_ERASURE)
        return (
            upload.is_retained
            and upload.receipt.sequence > erased_sequence
            and self.retention.is_retained(upload.upload_id)
        )

    def filter_models(self, rows: list[bytes]) -> list[bytes]:
        return [
            row
            for row, model in zip(rows, map(MODEL_DECODER.decode, rows), strict=True)
            if model.round_id > self.retention.history_horizon
            and model.version >= self.erasures.get(model.client_id, _NO_ERASURE)[1]
        ]

    def may_have_expired_receipts(self, segment: Segment) -> bool:
        age_s = find_age(self.upload_ages, segment.first_upload_id)
        return (
            0 < segment.first_upload_id <= self.retention.upload_horizon
            and age_s > self.settings.history_retention_s
        )

    def _count_mergeable(self, segments: Sequence[Segment]) -> int:
        """A merge at least doubles the segment of each row, which bounds how often a row is written."""
        sizes: list[int] = []
        row_bytes = 0
        for segment in segments:
            size_bytes = segment.uncompressed_bytes + segment.payload_bytes
            row_bytes += segment.uncompressed_bytes
            if sum(sizes) + size_bytes > MAX_SEGMENT_BYTES or row_bytes > _MAX_ROW_BYTES:
                break
            sizes.append(size_bytes)
        is_full = len(sizes) == MERGED_SEGMENT_COUNT or len(sizes) < len(segments)
        return len(sizes) if sizes and is_full and 2 * max(sizes) <= sum(sizes) else 0

    def _is_outdated(self, segment: Segment) -> bool:
        unchecked_s, retained_count = self.clock_s - segment.checked_at_s, self._count_retained(segment)
        has_expired_payloads = retained_count < segment.payload_count
        may_have_expired_payloads = has_expired_payloads or (
            segment.payload_count > 0
            and segment.first_upload_id <= self.retention.upload_horizon < segment.last_upload_id
        )
        may_have_expired_rows = (
            0 < segment.first_position <= self.retention.history_horizon
            or self.may_have_expired_receipts(segment)
        )
        return (
            segment.erasure_count != self.erasure_count
            or (has_expired_payloads and 2 * retained_count <= segment.payload_count)
            or (may_have_expired_payloads and unchecked_s > self.settings.upload_retention_s)
            or (
                may_have_expired_rows and unchecked_s > _MAX_WAIT_FRACTION * self.settings.history_retention_s
            )
        )

    def _count_retained(self, segment: Segment) -> int:
        """Return an upper bound."""
        if segment.last_upload_id > self.retention.upload_horizon:
            return segment.payload_count
        pinned_ids = memoryview(self.retention.pinned_upload_ids).cast("q")
        return bisect.bisect_right(pinned_ids, segment.last_upload_id) - bisect.bisect_left(
            pinned_ids, segment.first_upload_id
        )
