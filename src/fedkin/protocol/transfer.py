"""The messages of a federation's export and import. Backup files hold the same messages.

An export is a series of pages. Each has what changed after its cursor, so the federation can serve while it
is read, and any node can answer for any page. The pages up to a complete one are a consistent copy.

A long history gets a base. The pages then begin after it, and have only those earlier uploads that clients
require. The other rows up to the base are the backfill, which follows while the copy already serves.
"""

import re
from typing import Annotated, Literal, NamedTuple, TypeAlias

from msgspec import Meta, Struct

from fedkin.protocol.errors import ConflictError
from fedkin.protocol.extensions import Extension
from fedkin.protocol.messages import ArchiveState, FederationSettings, Location, Phase, Receipt, Shape
from fedkin.protocol.rollback_log import RollbackLog
from fedkin.protocol.schema import TensorSpec

MSGPACK_TYPE = "application/vnd.msgpack"
MAX_BATCH_UPLOAD_COUNT = 2048
MAX_BATCH_PAYLOAD_COUNT = 256
MAX_BATCH_PAYLOAD_BYTES = 8 * 2**20
"""A batch with one payload may be larger."""
PAUSE_TIMEOUT_S = 45.0
"""Ledger time after which a paused federation resumes, so that an interrupted move cannot block it."""

MIN_BACKFILL_UPLOAD_COUNT = 4096
"""A federation with fewer uploads is exported without a base."""

ARCHIVE_SOURCE_MARKER = "-archive"
"""In the `source_id` of a restore from a continuous backup, between its history id and its directory."""

MAX_OMISSION_LENGTH = 2000
_SKETCH_SEED_PREFIX = "sketch-seed:"

MAX_COUNTER = 2**62
COUNTER_MARGIN = 10**6
"""The versions that a client is assumed to have received since a restore that no clock has reached yet."""

Counter: TypeAlias = Annotated[int, Meta(ge=0, le=MAX_COUNTER)]
UnixTime: TypeAlias = Annotated[float, Meta(ge=0, le=1e11)]
Age: TypeAlias = Annotated[int, Meta(ge=0, le=10**11)]
"""Seconds of ledger time."""
AgeMark: TypeAlias = tuple[Counter, Age]
"""A key and an age: all rows up to that key are at least that old. In a list, keys rise and ages fall."""
AgeMarks: TypeAlias = Annotated[list[AgeMark], Meta(max_length=16_384)]
TargetPhase: TypeAlias = Literal["active", "paused", "moved", "suspended"]
BatchKind: TypeAlias = Literal["new", "required", "backfill"]
"""Uploads after the base, those up to it that clients require, or the others."""


class ChangeLogInfo(Struct, frozen=True, omit_defaults=True):
    """A change log, as releases 0.3.0 and 0.4.0 listed it. An empty `path` stands for unlisted logs."""

    host: Annotated[str, Meta(max_length=256)]
    path: Annotated[str, Meta(max_length=4096)]
    cluster_id: Annotated[str, Meta(max_length=64)]
    time_ms: Counter
    """Unix time of its last use, by its own clock. A copy without an entry of that time is outdated."""
    renewal_time_ms: Counter = 0
    """Unix time of a later use that keeps the log listed, but outdates no copy. 0 if there was none."""

    @property
    def last_use_time_ms(self) -> int:
        return max(self.time_ms, self.renewal_time_ms)

    def get_key(self) -> tuple[str, str]:
        return self.host, self.path


class Branch(Struct, frozen=True, array_like=True):
    """A copy of a federation in a change log. Each restore by release 0.4.0 started one."""

    branch_id: Annotated[str, Meta(max_length=128)]
    is_replacement: bool
    """Whether it began in the cluster of its backup, or in one that was created to replace another. A
    rehearsal can do so too."""

    @property
    def is_sketch_seed(self) -> bool:
        """See `add_sketch_seed`."""
        return self.branch_id.startswith(_SKETCH_SEED_PREFIX)


class HandOver(Struct, frozen=True, array_like=True):
    cluster_id: str
    """Of the destination."""
    round_id: int
    """The destination's rounds exceed it."""


class ExportBase(Struct, frozen=True):
    """The end of the backfill."""

    after_upload_id: Counter
    """The federation has no upload up to this id."""
    upload_id: Counter
    position: Counter
    upload_count: Counter
    model_ages: AgeMarks

    def create_cursor(self) -> "ExportCursor":
        return ExportCursor(self.upload_id, self.position, base_upload_id=self.upload_id)


class BackfillCursor(Struct, frozen=True):
    """The uploads come first, so that no lineage lacks the receipt of an input."""

    base_upload_id: Counter
    base_position: Counter
    upload_id: Counter = 0
    model_position: Counter = 0
    model_key: tuple[Annotated[str, Meta(max_length=64)], Counter] = ("", 0)

    def describe_progress(self) -> str:
        upload_share = self.upload_id / max(1, self.base_upload_id)
        model_share = self.model_position / max(1, self.base_position)
        return f"about {upload_share:.0%} of the uploads and {model_share:.0%} of the lineages"


class ExportDefinition(Struct, frozen=True):
    format_version: Literal[1]
    source_id: str
    """Identifies the history that is exported. An import continues only from the same source."""
    name: str
    tensors: list[TensorSpec]
    initial_payload: bytes
    settings: FederationSettings
    origin_id: Annotated[str, Meta(max_length=64)] = ""
    branches: list[Branch] = []
    base: ExportBase | None = None
    earlier_shapes: list[Shape] = []
    source_endpoints: Annotated[list[Annotated[str, Meta(max_length=2048)]], Meta(max_length=64)] = []
    """Only a move sets them."""

    @property
    def sketch_seed(self) -> str:
        ids = (each.branch_id for each in self.branches if each.is_sketch_seed)
        return next(ids, "").removeprefix(_SKETCH_SEED_PREFIX)

    @property
    def restore_branches(self) -> list[Branch]:
        return [each for each in self.branches if not each.is_sketch_seed]


def add_sketch_seed(branches: list[Branch], sketch_seed: str) -> list[Branch]:
    """The seed is exported as a branch, since the command of release 0.5.0 would drop a further field.

    A node of that release keeps such a branch, and does not use its seed.
    """
    seed_branches = [Branch(_SKETCH_SEED_PREFIX + sketch_seed, False)] if sketch_seed else []
    return seed_branches + [each for each in branches if not each.is_sketch_seed]


def check_import_level(definition: ExportDefinition, level: int) -> None:
    """A cluster at `level` 1 would keep the profiles, and drop the seed of their sketches."""
    if definition.sketch_seed and level < 2:
        raise ConflictError(
            f"federation {definition.name!r} was not imported, because it was created under release 0.5.1 or "
            "later: first upgrade the destination's nodes, and run 'fedkin cluster finalize' there"
        )


class ExportCursor(Struct, frozen=True):
    upload_id: Counter = 0
    model_position: Counter = 0
    min_round_id: Counter = 0
    """The current pass over the clients selects those that changed in this round or later."""
    client_index: Counter = 0
    pass_round_id: Counter = 0
    """The round at which the current pass began."""
    model_key: tuple[Annotated[str, Meta(max_length=64)], Counter] | None = None
    """The client_id and version of the last model that was read at the position after `model_position`.
    None asks for whole rounds, although a restore writes the models of all clients in one."""
    base_upload_id: Counter = 0


FIRST_MODEL_KEY = ("", 0)


class ExportedUpload(Struct, frozen=True, array_like=True, gc=False):
    upload_id: Counter
    receipt: Receipt
    ordinal: Counter
    received_at_s: float
    is_retained: bool
    gap_start: Annotated[int, Meta(ge=0)] = 0
    """If not 0, the sequences from this one to below its own were unused when the upload was applied."""
    expiry_age_s: Age = 0
    """If its bytes have expired, its least age, by which its receipt expires."""
    shape_index: Annotated[int, Meta(ge=0)] = 0


class ExportSummary(Struct, frozen=True):
    """The federation at the round at which a page was read."""

    round_id: Counter
    time_s: float
    settings: FederationSettings
    upload_count: Counter
    client_count: Counter
    restore_point: tuple[Counter, UnixTime] | None = None
    change_logs: Annotated[list[ChangeLogInfo], Meta(max_length=64)] = []
    backup_time_s: UnixTime = 0.0
    """Of the previous backup."""
    counter_floor: Counter = 0
    """Of the last restore."""
    receipt_round_id: Counter | None = None
    """The export has the receipts of all uploads after this round. None before release 0.5.0."""
    credential_time_ms: Counter = 0
    """See `PhaseStatus`. After a restore it is later than every client's."""
    extension_count: Counter = 0
    """The rows belong to a definition with this many `earlier_shapes`."""
    rollback_log: RollbackLog = []
    retained_count: Counter | None = None
    """The uploads that count toward `max_storage_bytes`. No rule may read it: release 0.5.0 drops it."""


class PageRows(Struct, frozen=True):
    """The part of a page that is imported after its uploads. Rows are in the ledger's encoding."""

    models: list[bytes]
    clients: list[bytes]
    summary: ExportSummary
    next_cursor: ExportCursor
    is_complete: bool
    """Whether nothing that was committed up to `summary.round_id` remains to be exported."""
    file_position: tuple[int, int] | None = None
    """In a backup, the numbers of pages and of uploads before this frame, which reveal a missing frame."""
    upload_ages: AgeMarks = []
    """By upload id. Rows without an age are as old as their import."""
    model_ages: AgeMarks = []
    """By the `round_id` of `models`."""


class ExportPage(Struct, frozen=True):
    uploads: list[ExportedUpload]
    rows: PageRows
    payload_size_bytes: int
    required_uploads: list[ExportedUpload] = []
    """The latest uploads and the current inputs of the page's clients, up to the base."""


class BackfillRows(Struct, frozen=True):
    models: list[bytes]
    last_position: Counter
    """No later rows have a lineage up to this position."""
    is_last: bool
    file_position: tuple[int, int] | None = None
    """See `PageRows`."""


class BackfillPage(Struct, frozen=True):
    uploads: list[ExportedUpload]
    rows: BackfillRows
    payload_size_bytes: int
    next_cursor: BackfillCursor


class UploadBatch(Struct, frozen=True):
    after_upload_id: Counter
    """The last upload of the previous batch. Batches are committed in order."""
    uploads: Annotated[list[ExportedUpload], Meta(min_length=1, max_length=MAX_BATCH_UPLOAD_COUNT)]
    payloads: Annotated[dict[int, bytes | None], Meta(max_length=MAX_BATCH_UPLOAD_COUNT)]
    """By upload id. An upload whose bytes have expired has no entry, and one that is lost has None."""
    kind: BatchKind = "new"

    def is_lost(self, upload: ExportedUpload) -> bool:
        return self.payloads.get(upload.upload_id, b"") is None

    def has_all_payloads(self) -> bool:
        """Bytes that have expired since their page was read may be an input of one of its models."""
        return len(self.payloads) == sum(upload.is_retained for upload in self.uploads)

    def list_lost_receipts(self) -> list[Receipt]:
        return [upload.receipt for upload in self.uploads if self.is_lost(upload)]


class Omission(Struct, frozen=True):
    """Something that a restore from the archive has left out, because the backup is damaged or incomplete."""

    description: Annotated[str, Meta(max_length=MAX_OMISSION_LENGTH)]
    is_required: bool = False
    """Whether it changes a client's latest upload or its model."""


class ImportStatus(Struct, frozen=True):
    source_id: str
    last_upload_id: int
    cursor: ExportCursor
    history_id: str = ""
    """Of this import, which each further request names. It is empty before release 0.4.0."""


def get_backup_history_id(source_id: str | None) -> str:
    """Return the history from which a restored file or continuous backup was read."""
    history_id, marker, _ = (source_id or "").partition(ARCHIVE_SOURCE_MARKER)
    return history_id if marker else history_id.rpartition("-")[0]


class PhaseStatus(Struct, frozen=True):
    cluster_id: str
    phase: Phase
    generation: int
    source_id: str | None
    """Set if the federation was imported."""
    location: Location | None
    """Set if the federation has moved. It stays after a deletion, and `generation` is 0 then."""
    is_pending: bool = False
    """Whether it has moved, but its destination is not known to serve it yet."""
    is_import_complete: bool = False
    origin_id: str = ""
    """Random from the creation, and kept by restores and moves. Empty if 0.2.0 or 0.1.0 created it."""
    history_id: str = ""
    """The `source_id` of an export. While it stays the same, `round_id` never falls."""
    round_id: int = 0
    credential_time_ms: int = 0
    """Of the last credential change."""
    settings: FederationSettings | None = None
    settings_generation: int = 0
    """0 from a node before release 0.4.0, which takes no preconditions."""
    hand_over: HandOver | None = None
    """Set from a hand-over until the federation serves here again."""
    counter_floor: int = 0
    """Of the last restore."""
    archive_state: ArchiveState | None = None
    """None from a node before release 0.5.0."""
    backfill: BackfillCursor | None = None
    """Set while the old uploads and lineages of its import are incomplete."""
    extension_count: int = 0
    rollback_log: RollbackLog = []
    extensions: list[Extension] = []
    source_endpoints: list[str] = []
    """Of the cluster from which it was moved here, which keeps a copy until that is deleted."""
    source_settings: tuple[float, FederationSettings] | None = None
    """The Unix time and the settings of the state that was imported."""

    @property
    def has_served(self) -> bool:
        """Whether its removal ends the federation, unlike that of an import or of a backup never resumed."""
        return self.phase in ("active", "paused") or (
            self.phase != "moved" and self.generation > int(bool(self.source_id))
        )

    @property
    def has_preconditions(self) -> bool:
        return self.settings_generation > 0

    def create_change(
        self, phase: TargetPhase, location: Location | None = None, *, is_pending: bool = False
    ) -> "PhaseChange":
        """Return a change that applies only to this state."""
        history_id = self.history_id if self.has_preconditions else ""
        return PhaseChange(self.generation, phase, location, is_pending, history_id)


class PhaseChange(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    expected_generation: Counter
    phase: TargetPhase
    location: Location | None = None
    """Required for `moved`."""
    is_pending: bool = False
    history_id: str = ""
    """The expected history. Generations start again in each."""
    min_counter_floor: Annotated[int, Meta(ge=0, le=MAX_COUNTER // 2)] = 0
    """For the end of a suspension: all versions become at least this."""
    is_rehearsal: bool = False
    """For the end of a move's import: the source is a rehearsal, so this copy is one too."""


class BackupNotice(Struct, frozen=True, forbid_unknown_fields=True):
    time_s: UnixTime


class HistoryId(NamedTuple):
    """The parts of the text that `Lifecycle.get_history_id` returns."""

    cluster_id: str
    restore_count: int = 0
    import_position: int = 0
    start_ms: int = 0

    @classmethod
    def parse_text(cls, text: str) -> "HistoryId":
        """An import can name any text as its source. That equals no history."""
        match = re.fullmatch(r"([^-]*)-([0-9]{1,20})-([0-9]{1,20})(?:\.([0-9]{1,20}))?", text)
        return cls(match[1], *map(int, match.groups("0")[1:])) if match else cls(text)


def is_same_import(first_history_id: str, second_history_id: str) -> bool:
    """Whether at most suspensions in place separate the two histories."""
    first, second = HistoryId.parse_text(first_history_id), HistoryId.parse_text(second_history_id)
    return first._replace(start_ms=second.start_ms) == second


def get_cluster_id(history_id: str) -> str:
    return history_id.partition("-")[0]


def is_move_source(source_id: str) -> bool:
    """A move's `source_id` is a history id. A backup's has one more part."""
    return source_id.count("-") == 2


def get_source_history_id(source_id: str) -> str:
    """Return the history from which a move or a backup was read."""
    return source_id if is_move_source(source_id) else get_backup_history_id(source_id)
