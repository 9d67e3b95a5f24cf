"""The objects of the archive, and the messages of its routes. See journal/control-archive.md.

    identity                                    `ArchiveIdentity`, create-only
    federations/NAME/ORIGIN_ID/control/INDEX    `ControlRecord`, create-only
    writers/WRITER_ID/starts/COUNT              `WriterStart`, create-only
    writers/WRITER_ID/progress                  `WriterProgress`, overwritten
    revoked-tokens/TOKEN_HASH                   `ArchiveObject`, create-only. Only its name is read
    backups/                                    See `fedkin.server.backup.formats`

A writer is one history of a cluster's log: a cluster that is copied or rolled back becomes another writer.
An object is one line of JSON, followed by a line with its digest.
"""

from typing import Annotated, Literal, TypeAlias, TypeVar

import msgspec
from msgspec import Meta, Struct

from fedkin.protocol.admin import CredentialState, StaleReads
from fedkin.protocol.extensions import Extension
from fedkin.protocol.messages import ArchiveState, FederationSettings, Location, Receipt
from fedkin.protocol.rollback_log import RollbackLog
from fedkin.protocol.schema import compute_digest
from fedkin.protocol.transfer import MAX_COUNTER, Counter, PhaseStatus, UnixTime

IDENTITY_KEY = "identity"
REVOKED_TOKENS_PREFIX = "revoked-tokens"
MAX_BACKUP_LAG_S = 60.0
VERIFIED_NONCE_PREFIX = "00000002"
"""In a manifest's name. Release 0.5.0, which confirmed manifests without their client rows, omits it."""

RandomId: TypeAlias = Annotated[str, Meta(pattern=r"^[0-9a-f]{32}\Z")]
CounterFloor: TypeAlias = Annotated[int, Meta(ge=0, le=MAX_COUNTER // 2)]
ArchivedPhase: TypeAlias = Literal["active", "suspended", "moved", "deleted"]
"""A paused federation counts as active, and one that a restore has replaced as suspended."""


class ArchiveObject(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1


class ArchiveIdentity(ArchiveObject, frozen=True):
    archive_id: RandomId


class WriterStart(ArchiveObject, frozen=True):
    """A start of all nodes. Disks from before it cannot create the same object."""

    nonce: str


class WriterProgress(ArchiveObject, frozen=True):
    position: Counter
    last_upload_id: Counter
    time_ms: Counter
    interval_s: Annotated[float, Meta(gt=0, le=60)]
    """The time until the writer overwrites this object."""
    identity_time_ns: int
    """The store's change time of the object `identity`. A copy of the archive has another."""
    node_addresses: tuple[str, ...] = ()
    """By node index. Clones of the machines that run beside them have others."""
    s3_url: str = ""
    """Of an archive in S3, whose replicas keep each object's change time."""


class ArchivedCredential(Struct, frozen=True, array_like=True, gc=False):
    """A `CredentialState`, with `erased_sequence` because an erasure by release 0.2.0 has no time."""

    time_ms: int
    generation: int
    token_hash: str | None
    erased_time_ms: int
    erased_sequence: int
    retired_token_prefixes: tuple[str, ...] = ()
    partition: str = ""
    partition_time_ms: int = 0
    erasure_floor_version: int | None = None

    def has_had_token(self, token_hash: str) -> bool:
        return token_hash == self.token_hash or token_hash.startswith(self.retired_token_prefixes)


class ControlRecord(ArchiveObject, frozen=True):
    """One link of a federation's chain. The writer of the last one owns the federation.

    A checkpoint holds the unconfirmed one, so no field has a constraint that the ledger does not enforce.
    """

    federation: str
    origin_id: str
    index: int
    nonce: str
    writer_id: RandomId
    history_id: str
    round_id: int
    phase: ArchivedPhase
    location: Location | None
    """The destination, if `phase` is `moved`."""
    settings: FederationSettings
    counter_floor: int
    credential_time_ms: int
    credentials: dict[str, ArchivedCredential]
    """By client_id, those that have changed. A new owner first writes all, in as many records as needed."""
    base_index: Counter | None
    """The records from this index on hold every client. None until the owner has written them all."""
    time_ms: Counter = 0
    """Unix time of the write. It is the only field in which two nodes' copies of a record differ."""
    extension_count: int = 0
    rollback_log: RollbackLog = []
    extensions: list[Extension] = []
    """Empty before level 2."""


class BackupProgress(Struct, frozen=True, array_like=True):
    """What the ledger knows of the last manifest of a continuous backup."""

    manifest_name: str
    time_s: UnixTime
    change_key: tuple[int, ...]
    is_complete: bool
    """Whether it has all old uploads and lineages too."""
    upload_id: Counter = 0
    position: Counter = 0
    """The backup ends at this upload and this position."""
    started_at_s: float = 0.0
    """The ledger time of its first manifest."""
    checked_at_s: float = 0.0
    """See `Manifest.checked_at_s`. It is 0 before level 2."""

    @property
    def is_verified(self) -> bool:
        return self.manifest_name.partition(".")[2].startswith(VERIFIED_NONCE_PREFIX)

    @property
    def is_damaged(self) -> bool:
        """Whether a writer has found a damaged object, and no manifest has replaced it yet."""
        return not self.change_key


class PendingChanges(Struct, frozen=True):
    """What the committed changes of a federation still wait for."""

    archive_state: ArchiveState
    archive_error: str
    stale_reads: StaleReads | None
    """None if the nodes were not asked."""
    is_complete: bool


class TakeOverPlan(Struct, frozen=True):
    """What the archive knows of a suspended federation, and what its resumption would repeat."""

    chain_state: Literal["no_archive", "unreachable", "no_chain", "incomplete", "complete"]
    """Only a `complete` chain has every change that was reported as complete."""
    cause: str = ""
    """Why the chain is unreachable or incomplete."""
    record_count: int = 0
    head: ControlRecord | None = None
    """The last readable record, without its credentials."""
    is_owner_running: bool = False
    """Whether `other_owner` still writes to the archive, or serves the federation at a known address."""
    last_write_time_ms: int = 0
    """Unix time at which the owner last wrote to the archive."""
    changes: dict[str, CredentialState] = {}
    """By client_id, the resulting credential of each client that is added, erased or gets another token."""
    erased_ids: list[str] = []
    """Those of `changes` whose data would be erased."""
    other_owner: str = ""
    """Describes another cluster, or history of this one, that may serve the federation and is not known to
    have given it up."""
    unconfirmed_erasure_ids: list[str] = []
    """Those of `erased_ids` that a cluster erased which took the federation from this one, or which may have
    held an unrelated copy."""
    unarchived_sequences: dict[str, int] = {}
    """After another cluster's take-over, by client_id, a latest upload that this cluster's backup lacks."""
    required_omission: str = ""
    """The first latest upload or input of a model that the restore has left out."""
    later_settings: FederationSettings | None = None
    """Those of `head`, if it is later than the federation's state."""
    kept_setting_names: list[str] = []
    """The settings that were changed during the suspension, and so outrank later ones."""
    missing_extension_count: int = 0
    blocks_move: bool = False
    """Whether the archive has changes that the federation's unfinished import does not descend from."""
    lacks_history: bool = False
    """Whether the chain is incomplete because it does not know the history of the restored backup."""
    later_upload: Receipt | None = None
    """An upload that only the latest continuous backup has. A file or a previous backup has none."""
    needs_training_statement: bool = False
    """Whether the restore has replaced a later state. Only then can `discards_training` be required."""


class TakeOverRequest(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    expected_generation: Counter
    history_id: str = ""
    is_rehearsal: bool = False
    """Detach this copy for good, under a new `origin_id`, instead of taking the federation over."""
    expected_record_count: Counter | None = None
    """Of the plan that the operator has confirmed."""
    skipped_erasure_ids: list[str] = []
    """These clients get the archive's credential, but keep their data."""
    trusts_credentials: bool = False
    """Accept that there is no complete chain, or that it ends with a move."""
    undeletes: bool = False
    min_counter_floor: CounterFloor = 0
    rollback_log: RollbackLog = []
    """Rollbacks that the sender knows of, in addition to the archive's."""
    skips_rollbacks: bool = False
    """Keep the backup's models, although a later rollback replaced them."""
    discards_training: bool | None = None
    """Whether to refuse the clients' training since the backup. It must be set after a replacement."""
    takes_over: bool = False
    """State that the plan's `other_owner` is stopped for good."""
    confirmed_erasure_ids: list[str] = []
    """Those of the plan's `unconfirmed_erasure_ids` whose erasure is to be repeated."""
    accepts_missing: bool = False
    """Serve it despite the plan's `required_omission`, `missing_extension_count` and `later_upload`."""
    later_settings: FederationSettings | None = None
    """Those that the sender knows of. The plan's outrank them."""
    is_dry_run: bool = False
    """Only check the request, and change nothing."""
    pending_client_ids: list[str] = []
    """For a dry run, the clients whose changes the sender will repeat before the real request."""


class TakeOverResult(Struct, frozen=True):
    status: PhaseStatus
    dependent_ids: list[str]
    """The clients whose current model has an erased input."""


ObjectType = TypeVar("ObjectType", bound=ArchiveObject)


class DamagedObjectError(ValueError):
    """An object of the archive is corrupt, or has an unknown format."""


def encode_object(value: ArchiveObject) -> bytes:
    line = msgspec.json.encode(value)
    return b"%s\n%s\n" % (line, compute_digest(line).encode())


def decode_object(content: bytes, object_type: type[ObjectType]) -> ObjectType:
    line, _, digest = content.partition(b"\n")
    if digest.strip() != compute_digest(line).encode():
        raise DamagedObjectError("its digest does not match its content")
    try:
        return msgspec.json.decode(line, type=object_type)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise DamagedObjectError(str(error)[:200]) from error


def encode_origin_id(origin_id: str) -> str:
    """An import can set any text."""
    return origin_id if origin_id.isascii() and origin_id.isalnum() else "_" + origin_id.encode().hex()


def get_chain_prefix(federation: str, origin_id: str) -> str:
    return f"federations/{federation}/{encode_origin_id(origin_id)}/control"


def get_record_key(federation: str, origin_id: str, index: int) -> str:
    return f"{get_chain_prefix(federation, origin_id)}/{index:012d}"


def get_start_key(writer_id: str, start_count: int) -> str:
    return f"writers/{writer_id}/starts/{start_count:012d}"


def get_progress_key(writer_id: str) -> str:
    return f"writers/{writer_id}/progress"
