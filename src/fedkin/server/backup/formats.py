"""The objects of a continuous backup. They hold the rows of an export, and are never overwritten.

    backups/NAME.ORIGIN_ID.CLAIM_INDEX/NUMBER.NONCE.definition    `ExportDefinition`
    backups/NAME.ORIGIN_ID.CLAIM_INDEX/NUMBER.NONCE.copy          The same again
    backups/NAME.ORIGIN_ID.CLAIM_INDEX/NUMBER.NONCE.segment       See `Segment`
    backups/NAME.ORIGIN_ID.CLAIM_INDEX/NUMBER.NONCE.clients       `ClientPage`
    backups/NAME.ORIGIN_ID.CLAIM_INDEX/NUMBER.NONCE.manifest      `ClientPage` with a `Manifest`

CLAIM_INDEX is the owner's first index in the federation's chain, so no two owners share a directory. NUMBER
is that of the first manifest that lists the object.
"""

import re
import secrets
import zlib
from dataclasses import dataclass, field
from typing import Annotated, Literal, NamedTuple, TypeAlias, TypeVar

import blake3
import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from fedkin.ledger.rules.backfill import PositionMark
from fedkin.ledger.rules.imports import MODEL_DECODER
from fedkin.protocol.archive import encode_origin_id
from fedkin.protocol.messages import Receipt
from fedkin.protocol.transfer import (
    AgeMarks,
    BackfillCursor,
    Counter,
    ExportBase,
    ExportCursor,
    ExportedUpload,
    ExportSummary,
    Omission,
)
from fedkin.server.archive.objects import ArchiveContentError

ROOT_PREFIX = "backups"
MAX_SEGMENT_BYTES = 16 * 2**20
"""A segment with one payload may be larger."""
_OBJECT_NAME_PATTERN = r"^[0-9]{12}\.[0-9a-f]{16}\.[a-z]+\Z"
_DIGEST_BYTES = 32
_MAX_BLOCK_BYTES = 2**30

ObjectKind: TypeAlias = Literal["definition", "copy", "segment", "clients", "manifest"]
ObjectName: TypeAlias = Annotated[str, Meta(pattern=_OBJECT_NAME_PATTERN)]
Size: TypeAlias = Annotated[int, Meta(ge=0, le=_MAX_BLOCK_BYTES)]
T = TypeVar("T")


class BackupId(NamedTuple):
    federation: str
    origin_id: str
    claim_index: int

    @classmethod
    def parse_name(cls, name: str) -> "BackupId | None":
        if not (match := re.fullmatch(r"(.+)\.(?:([0-9A-Za-z]+)|_((?:[0-9a-f]{2})*))\.([0-9]{12})", name)):
            return None
        return cls(match[1], match[2] or bytes.fromhex(match[3]).decode(errors="replace"), int(match[4]))

    def format_name(self) -> str:
        return f"{self.federation}.{encode_origin_id(self.origin_id)}.{self.claim_index:012d}"


class Segment(Struct, frozen=True, array_like=True, gc=False):
    """An object with payloads, a block with their `SegmentIndex`, and a block with `SegmentRows`.

    So a restore can find and read single payloads without the history around them.
    """

    name: ObjectName
    first_upload_id: Counter
    last_upload_id: Counter
    first_position: Counter
    last_position: Counter
    """Of its lineages. A range is 0 to 0 without rows."""
    payload_count: Size
    payload_bytes: Size
    index_bytes: Size
    block_bytes: Size
    """Of both blocks."""
    uncompressed_bytes: Size
    """Of both blocks."""
    erasure_count: Counter
    """The `Manifest.erasure_count` whose erasures it lacks."""
    checked_at_s: float
    """The ledger time at which its expired rows were last removed."""


SegmentIndex: TypeAlias = list[tuple[ExportedUpload, Size]]
"""The upload and the size of each payload."""


class SegmentRows(Struct, frozen=True, array_like=True):
    uploads: list[ExportedUpload]
    """Those without payloads."""
    models: list[bytes]


class Predecessor(Struct, frozen=True):
    """An earlier backup with the rows up to the base of an incomplete one."""

    claim_index: Counter
    base: ExportBase
    """The common rows, by the ids and positions of the earlier backup."""
    id_offset: int = 0
    import_position: Counter = 0
    """Of the import that has converted the ids and positions. It is 0 if they are unchanged."""
    last_number: Counter = 0
    """If both backups share a directory, the objects up to this number are the earlier one's."""
    id_offsets: list[tuple[int, int]] = []
    position_marks: list[PositionMark] = []
    """Both describe an import without a backfill, from level 2. Its positions are exact only in their age."""


class ScrubCursor(Struct, frozen=True):
    """A pass that rereads the objects up to `last_number`, in the order of their names."""

    started_at_s: float
    last_number: Counter
    checked_name: str = ""


class Manifest(Struct, kw_only=True):
    """A consistent copy of the federation at `summary.round_id`.

    Release 0.5.0 ignores the fields after `erasure_count`, so they list objects only from level 2.
    """

    format_version: Literal[1] = 1
    definition_name: ObjectName
    extension_count: Counter = 0
    """Of that definition."""
    history_id: str = ""
    started_at_s: float = 0.0
    """In ledger time."""
    after_upload_id: Counter
    cursor: ExportCursor
    summary: ExportSummary | None = None
    last_upload: tuple[Counter, Receipt] | None = None
    """With its id. A federation with this receipt descends from the backup, and so has all its uploads."""
    upload_ages: AgeMarks = []
    model_ages: AgeMarks = []
    upload_horizon: Counter = 0
    history_horizon: Counter = 0
    """See `Retention`. Segments can still have rows up to both horizons."""
    client_names: list[ObjectName] = []
    """The objects with client rows, oldest first. The manifest's own object follows them."""
    client_row_count: Counter = 0
    client_erasure_count: Counter = 0
    segments: list[Segment] = []
    """The rows after the base of the export, in order."""
    backfill_segments: list[Segment] = []
    """The rows up to the base, in order."""
    backfill_cursor: BackfillCursor | None = None
    """None once `backfill_segments` is complete."""
    predecessor: Predecessor | None = None
    required_segments: list[Segment] = []
    required_ids: set[int] = set()
    """Until then, the uploads up to the base that clients have required."""
    erasures: dict[str, tuple[int, int]] = {}
    """By client_id, the last erased sequence and the first version that is not erased."""
    erasure_count: Counter = 0
    definition_copy_name: ObjectName | None = None
    backlog_segments: list[Segment] = []
    """Uploads after `cursor`, which no client row knows yet. A restore skips them."""
    backlog_upload_id: Counter = 0
    """The last id that `backlog_segments` covers."""
    checked_at_s: float = 0.0
    """The ledger time at which the last complete scrub began, or at which the backup began."""
    scrub: ScrubCursor | None = None
    omissions: list[Omission] = []
    """Of the damaged rows that an erasure has deleted from a kept backup."""

    def get_number(self) -> int:
        """The last of `client_names` is the manifest's own object."""
        return get_object_number(self.client_names[-1])

    def list_definition_names(self) -> list[str]:
        return list(filter(None, (self.definition_name, self.definition_copy_name)))

    def list_segments(self) -> list[Segment]:
        return [*self.required_segments, *self.backfill_segments, *self.segments]

    def list_later_manifests(self, names: set[str]) -> list[str]:
        """Return those of the listing `names` that `select_manifest` has skipped as damaged."""
        number = self.get_number()
        return sorted(each for each in names if is_manifest(each) and get_object_number(each) > number)

    def list_object_names(self) -> set[str]:
        segment_names = (each.name for each in (*self.list_segments(), *self.backlog_segments))
        return {*self.list_definition_names(), *self.client_names, *segment_names}


class ClientPage(Struct, frozen=True):
    clients: list[bytes]
    manifest: Manifest | None = None


@dataclass
class SegmentContent:
    uploads: list[ExportedUpload] = field(default_factory=list)
    """Sorted by id."""
    payloads: dict[int, memoryview] = field(default_factory=dict)
    models: list[bytes] = field(default_factory=list)
    """Sorted by position."""


def create_object_name(number: int, kind: ObjectKind, nonce_prefix: str = "") -> str:
    return f"{number:012d}.{(nonce_prefix + secrets.token_hex(8))[:16]}.{kind}"


def is_object_name(name: str) -> bool:
    return re.match(_OBJECT_NAME_PATTERN, name) is not None


def is_manifest(name: str) -> bool:
    return name.endswith(".manifest")


def get_object_number(name: str) -> int:
    return int(name[:12] or 0)


def encode_block(data: bytes, compression_level: int = 0) -> bytes:
    data = zlib.compress(data, compression_level)
    return blake3.blake3(data).digest() + data


def decode_block(block: bytes | memoryview, value_type: type[T]) -> T:
    """Raises `ArchiveContentError`."""
    digest, data = bytes(block[:_DIGEST_BYTES]), memoryview(block)[_DIGEST_BYTES:]
    try:
        if blake3.blake3(data).digest() != digest:
            raise ValueError("its digest does not match its content")
        return msgspec.msgpack.decode(
            zlib.decompressobj().decompress(data, _MAX_BLOCK_BYTES), type=value_type
        )
    except (ValueError, zlib.error, msgspec.DecodeError, RecursionError) as error:
        raise ArchiveContentError(f"an object of the continuous backup is damaged: {error!s:.200}") from error


def encode_segment(
    name: str, content: SegmentContent, sizes: dict[int, int], erasure_count: int, clock_s: float
) -> tuple[Segment, list[bytes]]:
    """Return the blocks that follow the payloads. `sizes` has those by upload id, in their order."""
    uploads, by_id = content.uploads, {each.upload_id: each for each in content.uploads}
    indexed = [(by_id[upload_id], size_bytes) for upload_id, size_bytes in sizes.items()]
    others = [replace(each, is_retained=False) for each in uploads if each.upload_id not in sizes]
    parts = [msgspec.msgpack.encode(each) for each in (indexed, SegmentRows(others, content.models))]
    index_block, rows_block = (encode_block(each, compression_level=1) for each in parts)
    positions = [MODEL_DECODER.decode(row).round_id for row in content.models[:1] + content.models[-1:]] or [
        0
    ]
    segment = Segment(
        name,
        uploads[0].upload_id if uploads else 0,
        uploads[-1].upload_id if uploads else 0,
        positions[0],
        positions[-1],
        len(indexed),
        sum(sizes.values()),
        len(index_block),
        len(index_block) + len(rows_block),
        sum(map(len, parts)),
        erasure_count,
        clock_s,
    )
    return segment, [index_block, rows_block]
