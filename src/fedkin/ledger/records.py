"""The records of the ledger and their encoding in log entries.

Applying a record twice has the effect of applying it once, so an entry may be appended again when the
result of an append is unknown.
"""

import random
from typing import Literal, TypeAlias

import msgspec
import numpy as np

from fedkin.ledger.levels import FORMATS_BY_LEVEL, MAX_LEVEL
from fedkin.ledger.replacement_types import CopiedModel, PartitionChange, RollbackPoint
from fedkin.ledger.tokens import Token
from fedkin.protocol.archive import BackupProgress, RandomId
from fedkin.protocol.audit_log import AuditEntry
from fedkin.protocol.errors import InvalidRequestError
from fedkin.protocol.members import Member
from fedkin.protocol.messages import FederationSettings, Location, Phase
from fedkin.protocol.rollback_log import LoggedRollback
from fedkin.protocol.schema import TensorSpec
from fedkin.protocol.transfer import (
    Age,
    AgeMark,
    Branch,
    ChangeLogInfo,
    Counter,
    ExportBase,
    ExportCursor,
    ExportSummary,
    Omission,
)

FORMAT_VERSION = FORMATS_BY_LEVEL[MAX_LEVEL].log_entry
"""The newest. Each version adds record types and trailing fields, so an older entry decodes unchanged. A rule
that changes with a version still applies an older entry as its release did."""
ATTEMPT_ID_DTYPE = np.dtype([("start_position", ">u8"), ("nonce", "u8")])
SHAPE_INDEX_OFFSET = 8
"""The nonce's first byte is the upload's shape index. It is random in ids from before release 0.5.0."""
_NONCES = random.Random()
"""Seeded by the system. A nonce is no secret, and `os.urandom` would release the GIL for each."""


HistoryKey: TypeAlias = tuple[int, int]
"""See `Lifecycle.history_key`. A record that has one is rejected in any other history."""


class _Record(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Blend(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The definition of a cloud model: the client's latest upload and those of its neighbors."""

    digest: str
    neighbor_upload_ids: bytes
    """Little-endian int64."""
    weights: bytes
    """Little-endian float64: the self weight, then one weight for each neighbor."""
    omitted_weight: float = 0.0
    """Only models of release 0.1.0 can lack a neighbor."""
    node_index: int | None = None
    """Only release 0.2.0 set it."""


class BlendBasis(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What the choice of a blend's neighbors assumed. The coordinator's replica may have been behind."""

    settings_generation: int
    neighbor_indexes: list[int]
    neighbor_sequences: list[int]


class RoundRecord(_Record, frozen=True):
    """The uploads of one round, of any federations, with their models. The rows apply in order."""

    placements: list[tuple[int, dict[int, int], int]]
    """For each layout: its tag, the incarnation of each holder by node index, and the parity count."""
    received_at_s: float
    """Unix time on the coordinator. It is displayed, and decides nothing."""
    rows: bytes
    """An array of `ROUND_ROW_DTYPE`."""
    neighbors: bytes
    """An array of `ROUND_NEIGHBOR_DTYPE`, with `neighbor_count` elements for each row that has a model."""
    weights: bytes
    """Little-endian float64: for each row that has a model, the self weight and those of the neighbors."""
    profiles: bytes
    """One profile of the current version for each row, without its suffix."""
    profile_suffixes: dict[int, bytes] = {}
    """By row index. Only the `fedaghn` rule has them."""


class UploadRecord(_Record, frozen=True):
    """One upload of an import, or of an entry up to version 6. Its fragments are synced."""

    federation: str
    client_id: str
    credential_generation: int
    sequence: int
    digest: str
    attempt_id: bytes
    data_fragment_count: int
    holder_incarnations: dict[int, int]
    received_at_s: float
    """Unix time on the coordinator. It is displayed, and decides nothing."""
    profile: bytes
    blend: Blend | None
    target_mask: int = 0
    """This and `data_fragment_count` describe a `Placement` of an earlier release, and are 0 in the grid."""
    parity_count: int = 0
    """The symbols that each holder has synced beyond its slice. See `Grid`."""
    basis: BlendBasis | None = None
    placements: list[tuple[int, dict[int, int], int]] = []
    """As in `RoundRecord`. They replace `holder_incarnations` and `parity_count`, which name no layout."""


class ModelRecord(_Record, frozen=True):
    """A model for an upload that was committed earlier."""

    federation: str
    client_id: str
    expected_version: int
    expected_upload_id: int
    profile: bytes
    blend: Blend
    basis: BlendBasis | None = None
    start_position: int = 0
    """The coordinator's position when it read the client's profile."""
    time_ms: int = 0
    """Unix time on the coordinator. It is displayed, and decides nothing."""


class InitialChunkRecord(_Record, frozen=True):
    """A part of the initial payload of a federation that is being created or extended."""

    attempt_id: bytes
    offset: int
    data: bytes


class FederationRecord(_Record, frozen=True):
    attempt_id: bytes
    name: str
    tensors: list[TensorSpec]
    initial_digest: str
    settings: FederationSettings
    max_federation_count: int | None = None
    """The limit is in the record, so that records that were committed without one replay as before."""
    source_id: str | None = None
    """Set if the federation is created for an import."""
    origin_id: str = ""
    time_ms: int = 0
    branches: list[Branch] = []
    tensor_list_bytes: int = 0
    """If set, the chunks start with `tensors` in MessagePack, which can exceed the size of a record."""
    shape_list_bytes: int = 0
    """If set, the earlier shapes of an imported federation follow them."""
    is_replacement: bool = False
    """Whether its entry deletes a federation of that name. An import that starts again keeps its value."""
    source_endpoints: list[str] = []
    sketch_seed: str = ""
    """It counts from level 2."""
    skipped_claim_index: int | None = None


class ExtensionRecord(_Record, frozen=True):
    """Adds a shape. Its chunks have the tensors in MessagePack, and then the initial payload."""

    federation: str
    attempt_id: bytes
    tensor_list_bytes: int
    initial_digest: str
    expected_generation: int
    """Of the settings, which it raises."""
    history: HistoryKey | None = None


class DeletionRecord(_Record, frozen=True):
    """Deletes a federation with its clients, uploads and history. Only an import can reuse its name."""

    federation: str
    expected_import_position: int = 0
    expected_phase: Phase | None = None
    history: HistoryKey | None = None
    log_entry: object = None
    """Only release 0.4.0 set it."""
    creation_attempt_id: bytes = b""
    """Of the creation that replaces the federation. Both fail if its chunks have expired."""
    expected_credential_time_ms: int | None = None
    """If set, a later change of credentials rejects the deletion."""


class SettingsRecord(_Record, frozen=True):
    federation: str
    expected_generation: int
    settings: FederationSettings
    history: HistoryKey | None = None
    requested_names: list[str] = []
    """The settings that an administrator's request has named, whether or not their values change."""


class CredentialChange(msgspec.Struct, frozen=True, array_like=True):
    client_id: str
    expected_generation: int
    """0 for a client that does not exist yet."""
    token_hash: str | None
    """None revokes the credential."""
    logged_time_ms: int | None = None
    """Set if a restore repeats the change, which then keeps its time."""


class CredentialRecord(_Record, frozen=True):
    """Changes that are applied together or not at all."""

    federation: str
    changes: list[CredentialChange]
    max_client_count: int | None = None
    time_ms: int = 0
    """Unix time on the coordinator. See `Lifecycle.credential_time_ms`."""
    counter_floor: int = 0
    """Set if the federation was ever restored: a new client may have existed after the backup."""
    history: HistoryKey | None = None


class ErasureRecord(_Record, frozen=True):
    """Erases the uploads, profile and models of a revoked client."""

    federation: str
    client_id: str
    expected_generation: int
    upload_ids: list[int]
    """The client's uploads that a current model, or one that is being built, can have as inputs."""
    time_ms: int = 0
    is_repeated: bool = False
    """Whether a restore repeats the erasure, which then keeps `time_ms`."""
    history: HistoryKey | None = None
    floor_version: Counter | None = None
    """Of a repeated erasure, the original's `ClientRow.erasure_floor_version` if it is known."""


class ErasedInputsRecord(_Record, frozen=True):
    """The current models with one of these inputs must be rebuilt, because its bytes are erased."""

    federation: str
    upload_ids: list[int]
    history: HistoryKey | None = None


class FenceRecord(_Record, frozen=True):
    """Starts a rollback of models. See `fedkin.ledger.rules.replacement`."""

    federation: str
    history: HistoryKey
    expected_generation: Counter
    request_id: str
    point: RollbackPoint
    client_mask: bytes
    """One bit for each client index, the highest bit of a byte first."""
    expected_expired_at_s: float
    """Of the retention under which the sender has found all inputs."""
    logged: LoggedRollback | None = None
    """None if it repeats a rollback after a restore."""


class RollbackLogRecord(_Record, frozen=True):
    """A restored federation has repeated a rollback that its backup lacks, or does not need to.

    From level 2, it also replaces the `compressed_mask` of a rollback that is logged.
    """

    federation: str
    history: HistoryKey
    logged: LoggedRollback
    min_base_versions: list[tuple[Counter, Counter]] = []
    """From level 2: client indexes, each with the version from which its training is valid."""


class CopiedModelsRecord(_Record, frozen=True):
    federation: str
    history: HistoryKey
    models: list[CopiedModel]
    time_ms: Counter
    rollback_generation: Counter = 0
    """Of the rollback that has fenced the clients. With 0, they must have no upload."""


class ModelReadRecord(_Record, frozen=True):
    """The client is about to get this version, which is its first read since a rollback."""

    federation: str
    history: HistoryKey
    client_id: str
    version: Counter


class RefusalRecord(_Record, frozen=True):
    """From level 2, it adds to `ClientRow.refused_uploads`."""

    federation: str
    history: HistoryKey
    client_id: str
    credential_generation: Counter
    sequence: int
    digest: str
    was_receipt_refused: bool = False


class PartitionRecord(_Record, frozen=True):
    """Changes that are applied together or not at all."""

    federation: str
    history: HistoryKey
    changes: list[PartitionChange]
    time_ms: Counter


class PhaseRecord(_Record, frozen=True):
    federation: str
    expected_generation: int
    phase: Phase
    location: Location | None
    counter_floor: int
    """For a restore: a number above every version and sequence that a client can have."""
    is_pending: bool = False
    history: HistoryKey | None = None
    branches: list[Branch] = []
    """Only release 0.4.0 set it."""
    rehearsal_origin_id: str = ""
    """If set, the federation becomes a rehearsal with this `origin_id`."""


class ChangeLogRecord(_Record, frozen=True):
    """Only entries up to version 6 have it."""

    federation: str
    change_log: ChangeLogInfo
    history: HistoryKey | None = None


class BackupRecord(_Record, frozen=True):
    """A backup with this Unix time is complete."""

    federation: str
    time_s: float


class ImportedUpload(msgspec.Struct, frozen=True, array_like=True, gc=False):
    source_upload_id: int
    round_id: int
    ordinal: int
    record: UploadRecord
    """Its `attempt_id` is empty if the bytes had expired or are lost."""
    is_lost: bool = False
    gap_start: int = 0
    expiry_age_s: Age = 0
    """See `ExportedUpload`."""


class ImportUploadsRecord(_Record, frozen=True):
    federation: str
    after_source_upload_id: int
    uploads: list[ImportedUpload]
    history: HistoryKey | None = None


class ImportRowsRecord(_Record, frozen=True):
    """Encoded `Model` and `Client` rows, with the upload ids of this cluster."""

    federation: str
    models: list[bytes]
    clients: list[bytes]
    history: HistoryKey | None = None
    model_age_s: Age | None = None
    """The least age of `models` and of all models before them."""


class ImportPageRecord(_Record, frozen=True):
    """Everything of a page of the export is committed."""

    federation: str
    summary: ExportSummary
    next_cursor: ExportCursor
    is_complete: bool
    history: HistoryKey | None = None
    upload_ages: list[AgeMark] | None = None
    """By the source's upload ids. None in entries up to version 6."""


class BackfillStartRecord(_Record, frozen=True):
    """Reserves the upload ids of `base`, and the positions since the start of the import."""

    federation: str
    base: ExportBase
    history: HistoryKey


class BackfillUploadsRecord(_Record, frozen=True):
    federation: str
    uploads: list[ImportedUpload]
    source_range: tuple[Counter, Counter] | None
    """The source ids that the record completes, without the first. None for required uploads."""
    history: HistoryKey


class BackfillModelsRecord(_Record, frozen=True):
    """Encoded `Model` rows, with the upload ids and the positions of this cluster."""

    federation: str
    models: list[bytes]
    last_source_position: Counter
    is_last: bool
    history: HistoryKey


class OmissionRecord(_Record, frozen=True):
    """From level 2. It is for the import at `import_position`."""

    federation: str
    import_position: Counter
    omission: Omission


class AcceptMissingRecord(_Record, frozen=True):
    """From level 2. The operator lets the import at `import_position` omit unreadable objects."""

    federation: str
    import_position: Counter


class CopiedDiskRecord(_Record, frozen=True):
    """A quorum has started on copies of its data directories. Without `timeline_id`, only one node has."""

    node_index: int
    expected_restore_count: int
    counter_floor: int
    time_ms: int = 0
    timeline_id: str = ""


class ArchiveRecord(_Record, frozen=True):
    """The nodes see the archive `archive_id`. An empty one makes the cluster forget its archive."""

    expected_generation: int
    archive_id: str
    cluster_id: str
    writer_id: RandomId
    """It applies if the cluster has none."""


class ColdStartRecord(_Record, frozen=True):
    """All nodes have started. Without `nonce`, they serve before they have checked the archive."""

    expected_generation: int
    nonce: str


class RollbackRecord(_Record, frozen=True):
    """The archive has seen a later state of this writer."""

    writer_id: RandomId
    time_ms: Counter


class ChainClaimRecord(_Record, frozen=True):
    """The federation has every change of the archive's records below `index`, and continues them."""

    federation: str
    archive_id: RandomId
    expected_generation: int
    index: Counter
    history: HistoryKey
    origin_id: str = ""
    """Of the chain, if the federation has none."""


class ChainConfirmationRecord(_Record, frozen=True):
    """The archive has the `ControlRecord` with this nonce."""

    federation: str
    nonce: str


class ChainConflictRecord(_Record, frozen=True):
    """The archive has a `ControlRecord` of another owner or history."""

    federation: str
    nonce: str
    """Of this cluster's latest record, confirmed or not. It is empty if the cluster has no claim."""
    time_ms: Counter
    history: HistoryKey | None = None


class ManifestRecord(_Record, frozen=True):
    """The archive has the next manifest of the continuous backup that belongs to this claim of a chain."""

    federation: str
    origin_id: str
    claim_index: int
    expected_manifest_name: str
    progress: BackupProgress


class TokenRecord(_Record, frozen=True):
    token: Token


class TokenRevocationRecord(_Record, frozen=True):
    token_hash: str


class TokenCheckRecord(_Record, frozen=True):
    """The archive has the revocations of `revoked_hashes`, and lacks those of `unrevoked_hashes`."""

    archive_id: RandomId
    restore_count: int
    revoked_hashes: list[str]
    unrevoked_hashes: list[str]


class RenewalRecord(_Record, frozen=True):
    """A client replaces its own token."""

    federation: str
    client_id: str
    credential_generation: int
    expected_token_hash: str
    token_hash: str
    replaces_issued_token: bool
    """Whether the old token is an operator's, which a late copy of its rotation must not bring back."""
    history: HistoryKey | None = None


class AuditRecord(_Record, frozen=True):
    """Adds an entry to the audit log, or replaces a lower `revision` of it."""

    entry: AuditEntry
    revision: int
    scope: str
    """Names the token for the division of the log's space. See `AuditLog`."""


class IncarnationRecord(_Record, frozen=True):
    """A node has started on an empty or old disk. What its earlier disk held no longer counts."""

    node_index: int
    expected_incarnation: int
    incarnation: int
    first_generation: int = 0
    """See `Member.first_generation`."""


class ProgressRecord(_Record, frozen=True):
    """A node's periodic report, which drives ledger time, expiry and trimming."""

    node_index: int
    incarnation: int
    synced_position: int
    clock_s: float
    applied_position: int
    last_upload_id: int
    max_stale_read_s: float = 0.0
    release: str = ""
    max_level: int = 0


class LevelRecord(_Record, frozen=True):
    """Raises the level by one. Its entry has the previous level's format, since it may be rejected."""

    level: int


class ResizeRecord(_Record, frozen=True):
    """Begins a resize to `members`."""

    generation: int
    members: list[Member]
    source_members: list[Member]
    """The present addresses, which may be only in node.toml so far."""


ResizeAction: TypeAlias = Literal["convert", "suspend", "seal", "finish", "cancel"]


class ResizeStepRecord(_Record, frozen=True):
    """Ends the step that began at `step_position`. Nodes read no later entry of a sealed log."""

    generation: int
    action: ResizeAction
    step_position: int = 0
    stopped_nodes: list[int] = []
    """The removed nodes that are known to have applied the seal, and so serve no stale read."""


class FounderRecord(_Record, frozen=True):
    """Requests a node's one permission to bootstrap its member of the target's log."""

    generation: int
    node_index: int
    founder_id: str


class StandbyRecord(_Record, frozen=True):
    """The machine that replaces a node has copied that node's data, and can take over."""

    generation: int
    node_index: int
    step_position: int


class ConvertedRecord(_Record, frozen=True):
    """A node has the whole history, its target fragments up to `step_position`, and the target's log."""

    generation: int
    node_index: int
    incarnation: int
    step_position: int


Record: TypeAlias = (
    RoundRecord
    | UploadRecord
    | ModelRecord
    | InitialChunkRecord
    | FederationRecord
    | ExtensionRecord
    | DeletionRecord
    | SettingsRecord
    | CredentialRecord
    | IncarnationRecord
    | ProgressRecord
    | FenceRecord
    | RollbackLogRecord
    | CopiedModelsRecord
    | ModelReadRecord
    | RefusalRecord
    | PartitionRecord
    | LevelRecord
    | ErasureRecord
    | ErasedInputsRecord
    | PhaseRecord
    | ImportUploadsRecord
    | ImportRowsRecord
    | ImportPageRecord
    | CopiedDiskRecord
    | ChangeLogRecord
    | BackupRecord
    | ArchiveRecord
    | ColdStartRecord
    | RollbackRecord
    | ChainClaimRecord
    | ChainConfirmationRecord
    | ChainConflictRecord
    | ResizeRecord
    | ResizeStepRecord
    | FounderRecord
    | StandbyRecord
    | ConvertedRecord
    | ManifestRecord
    | AuditRecord
    | RenewalRecord
    | TokenRecord
    | TokenRevocationRecord
    | TokenCheckRecord
    | BackfillStartRecord
    | BackfillUploadsRecord
    | BackfillModelsRecord
    | OmissionRecord
    | AcceptMissingRecord
)


class Entry(msgspec.Struct, frozen=True, array_like=True):
    """One log entry: a round."""

    format_version: int
    batch_id: bytes
    records: list[Record]

    def __post_init__(self) -> None:
        if not 1 <= self.format_version <= FORMAT_VERSION:
            raise ValueError(f"format_version is {self.format_version}, expected 1 to {FORMAT_VERSION}")


_ENTRY_DECODER = msgspec.msgpack.Decoder(Entry)
_RECORD_DECODER = msgspec.msgpack.Decoder(Record)


def encode_record(record: Record) -> bytes:
    """Raises `InvalidRequestError` for a record that no node could decode once it is committed."""
    try:
        data = msgspec.msgpack.encode(record)
        if not isinstance(record, RoundRecord | ModelRecord):  # Their fields have no constraints.
            _RECORD_DECODER.decode(data)
    except (OverflowError, UnicodeError, msgspec.DecodeError) as error:
        raise InvalidRequestError(f"{type(record).__name__} is invalid: {error}") from error
    return data


def encode_entry(
    batch_id: bytes, encoded_records: list[bytes], format_version: int = FORMAT_VERSION
) -> bytes:
    return msgspec.msgpack.encode(
        (format_version, batch_id, [msgspec.Raw(record) for record in encoded_records])
    )


def decode_entry(data: bytes) -> Entry:
    """Raises `ValueError` for a corrupt entry or an unknown format version."""
    try:
        return _ENTRY_DECODER.decode(data)
    except RecursionError:
        raise ValueError("the entry is nested too deeply") from None


def create_attempt_id(start_position: int, shape_index: int = 0) -> bytes:
    """Return a unique 16-byte id that records the log position at which an attempt began."""
    return start_position.to_bytes(8, "big") + shape_index.to_bytes() + _NONCES.randbytes(7)


def get_start_position(attempt_id: bytes) -> int:
    return int.from_bytes(attempt_id[:8], "big")
