"""The replicated state. Only the state machine changes it."""

import bisect
import math
from dataclasses import dataclass, field

import msgspec

from fedkin.ledger.archive_state import Chain, ClusterArchive
from fedkin.ledger.audit_log import AuditLog
from fedkin.ledger.client_row import ClientRow as ClientRow
from fedkin.ledger.client_row import Model as Model
from fedkin.ledger.client_row import RestoreMark as RestoreMark
from fedkin.ledger.client_row import Upload as Upload
from fedkin.ledger.client_table import ClientTable
from fedkin.ledger.client_view import Client as Client
from fedkin.ledger.directory import Directory, DirectoryEntry
from fedkin.ledger.levels import MAX_LEVEL
from fedkin.ledger.placement.configuration import Configuration, Resize
from fedkin.ledger.placement.grid import Grid, assign_slices_by_index
from fedkin.ledger.records import SHAPE_INDEX_OFFSET, HistoryKey, get_start_position
from fedkin.ledger.replacement_types import RollbackJob
from fedkin.ledger.tokens import Token
from fedkin.protocol.admin import CredentialState
from fedkin.protocol.messages import FederationSettings, Location, Phase, Shape
from fedkin.protocol.rollback_log import LoggedRollback
from fedkin.protocol.schema import TensorSpec, compute_digest
from fedkin.protocol.transfer import (
    MAX_COUNTER,
    AgeMark,
    BackfillCursor,
    Branch,
    ChangeLogInfo,
    ExportBase,
    ExportCursor,
    ExportSummary,
    HandOver,
    Omission,
)


class FederationDefinition(msgspec.Struct, frozen=True):
    name: str
    tensors: list[TensorSpec]
    initial_digest: str
    initial_payload: bytes
    """This and the previous two fields are those of the newest shape."""
    earlier_shapes: list[Shape] = []
    extension_position: int | None = None
    """Attempt ids from this position on name their shape. Earlier ones have the first shape."""
    sketch_seed: str = ""
    """No client may learn it. Federations that were created before level 2 have the empty, public one."""

    def list_shapes(self) -> list[Shape]:
        return [*self.earlier_shapes, Shape(self.tensors, self.initial_digest)]

    def get_shape_index(self, attempt_id: bytes) -> int:
        """It is right for an upload of this federation that this node has received, or has a record of."""
        position = self.extension_position
        is_marked = position is not None and attempt_id and get_start_position(attempt_id) >= position
        return min(attempt_id[SHAPE_INDEX_OFFSET], len(self.earlier_shapes)) if is_marked else 0


class Retention(msgspec.Struct, frozen=True):
    """What a federation has expired."""

    upload_horizon: int = 0
    """The bytes of uploads up to this id are expired, except `pinned_upload_ids`."""
    pinned_upload_ids: bytes = b""
    """Sorted little-endian int64. A set of a million ids would block the event loop in each expiry."""
    history_horizon: int = 0
    """The log position up to which lineages may be deleted."""
    expired_at_s: float = 0.0
    receipt_horizon: int = -MAX_COUNTER
    """The `expiry_key` up to which receipts have expired. See `fedkin.ledger.history.rows`."""

    def is_retained(self, upload_id: int) -> bool:
        if upload_id > self.upload_horizon:
            return True
        pinned_ids = memoryview(self.pinned_upload_ids).cast("q")
        index = bisect.bisect_left(pinned_ids, upload_id)
        return index < len(pinned_ids) and pinned_ids[index] == upload_id


class ExpiryScan(msgspec.Struct, array_like=True):
    """An expiry in progress, which finds the uploads up to `upload_horizon` that must stay pinned."""

    upload_horizon: int
    history_horizon: int
    started_at_s: float
    next_client_index: int = 0
    pinned_upload_ids: bytes = b""
    """Sorted little-endian int64."""
    new_input_ids: list[int] = []
    """Inputs up to `upload_horizon` of the models that were committed since the scan's last step."""


class ImportProgress(msgspec.Struct, array_like=True):
    source_id: str
    last_source_upload_id: int = 0
    id_offsets: list[tuple[int, int]] = []
    """Sorted pairs (source id, offset): from that id on, an upload's id here is its source id + offset."""
    cursor: ExportCursor = ExportCursor()
    summary: ExportSummary | None = None
    is_complete: bool = False
    lost_upload_ids: list[int] = []
    """The uploads that the source could not read, by their ids here."""
    is_copied: bool = False
    """Whether the cluster has started from copies that hold the import, which may have served since."""
    last_page_position: int = 0
    """The position from which the following ages count on. See `fedkin.ledger.rules.ages`."""
    upload_ages: list[AgeMark] = []
    model_ages: list[AgeMark] = []
    receipt_round_ids: dict[int, int] = {}
    """By `expiry_age_s`, the highest round id of an imported upload."""
    omissions: list[Omission] = []
    """Empty before level 2."""
    accepts_missing: bool = False
    """See `AcceptMissingRecord`."""

    def get_upload_id(self, source_upload_id: int) -> int:
        """Return the id here. For an upload that is not imported, it is 0 or no id of this federation."""
        index = bisect.bisect_right(self.id_offsets, source_upload_id, key=lambda pair: pair[0])
        if index == 0 or source_upload_id > self.last_source_upload_id:
            return 0
        return source_upload_id + self.id_offsets[index - 1][1]


class Backfill(msgspec.Struct, array_like=True):
    """See `fedkin.ledger.rules.backfill`."""

    base: ExportBase
    id_offset: int
    required_source_ids: bytes = b""
    """The uploads that were imported before the federation could serve, as sorted little-endian int64."""
    last_source_upload_id: int = 0
    last_source_position: int = 0
    changed_position: int = 0
    """The last position that has added rows with old ids or positions."""
    is_finished: bool = False

    def has_upload(self, source_upload_id: int) -> bool:
        required_ids = memoryview(self.required_source_ids).cast("q")
        index = bisect.bisect_left(required_ids, source_upload_id)
        is_required = index < len(required_ids) and required_ids[index] == source_upload_id
        return is_required or source_upload_id <= self.last_source_upload_id

    def get_cursor(self) -> BackfillCursor:
        return BackfillCursor(
            self.base.upload_id, self.base.position, self.last_source_upload_id, self.last_source_position
        )


class Lifecycle(msgspec.Struct, array_like=True):
    phase: Phase = "active"
    generation: int = 0
    changed_position: int = 0
    """The position of the last change of the phase."""
    paused_until_s: float = 0.0
    round_offset: int = 0
    imported: ImportProgress | None = None
    restore_point: tuple[int, float] | None = None
    """The round id and Unix time of the backup that was restored last."""
    erased_upload_ids: list[int] = []
    """Erased uploads that `Retention` has not expired yet."""
    import_position: int = 0
    """The position at which an import created the federation. It may have had a predecessor of its name."""
    origin_id: str = ""
    """See `PhaseStatus`."""
    credential_time_ms: int = 0
    """Orders credential changes. It follows the Unix time, so the order also holds across restores."""
    change_logs: list[ChangeLogInfo] = []
    """See `fedkin.migrations.ledger.legacy_change_logs`."""
    backup_time_s: float = 0.0
    history_start_ms: int = 0
    """Unix time of the creation, the import or the last restore in place. It is 0 before release 0.3.0."""
    branches: list[Branch] = []
    """Of the restores by release 0.4.0, by which its change logs name the federation."""
    hand_over: HandOver | None = None
    counter_floor: int = 0
    """The highest floor of any restore."""
    overriding_client_ids: list[str] = []
    """The clients that were rotated, revoked or erased during the present suspension."""
    is_name_reused: bool = False
    """Whether it was imported under the name of a deleted federation."""
    suspended_location: Location | None = None
    """The redirect that the present suspension has interrupted. A deletion puts it back."""
    chain: Chain | None = None
    """Set while this cluster owns the federation in the archive."""
    is_rehearsal: bool = False
    is_fenced: bool = False
    """Whether the archive has caused the present suspension."""
    backfill: Backfill | None = None
    last_backup: tuple[int, int, int] | None = None
    """The claim index, upload id and position of the last confirmed manifest. It outlasts its chain."""
    rollback: RollbackJob | None = None
    """The last one."""
    copied_model_count: int = 0
    rollback_log: list[LoggedRollback] = []
    is_replacement: bool = False
    """Whether its import replaced a federation. Release 0.5.0 drops it: see `derive_replacement_flag`."""
    source_endpoints: list[str] = []
    """See `PhaseStatus`. No rule may read it or the following fields, since release 0.5.0 drops them."""
    skipped_claim_index: int | None = None
    """Of the latest continuous backup, if its import was asked for a previous one."""
    overriding_setting_names: list[str] = []
    """The settings that were set during the present suspension, and are not archived."""

    @property
    def pending_rollback(self) -> RollbackJob | None:
        return self.rollback if self.rollback and self.rollback.pending_count else None

    @property
    def pending_backfill(self) -> Backfill | None:
        return self.backfill if self.backfill and not self.backfill.is_finished else None

    @property
    def needs_chain(self) -> bool:
        """Whether the federation serves real clients."""
        return self.phase in ("active", "paused") and not self.is_rehearsal

    @property
    def has_unarchived_changes(self) -> bool:
        return self.chain.intent is not None if self.chain else self.needs_chain

    @property
    def history_key(self) -> HistoryKey:
        """It changes with each import and each restore in place, after which generations can repeat."""
        return self.import_position, self.history_start_ms

    def get_history_id(self, cluster_id: str, restore_count: int) -> str:
        """A cluster that is restored in place uses its positions and upload ids again."""
        suffix = f".{self.history_start_ms}" if self.history_start_ms else ""
        return f"{cluster_id}-{restore_count}-{self.import_position}{suffix}"


def compute_federation_id(name: str, import_position: int) -> int:
    return int(compute_digest(f"{name}/{import_position}".encode())[:15], 16)


@dataclass
class Federation:
    definition: FederationDefinition
    settings: FederationSettings
    settings_generation: int = 1
    retention: Retention = field(default_factory=Retention)
    lifecycle: Lifecycle = field(default_factory=Lifecycle)
    clients: dict[str, Client] = field(default_factory=dict)
    clients_by_index: list[Client] = field(default_factory=list)
    table: ClientTable = field(init=False, compare=False, repr=False)
    federation_id: int = field(init=False)
    """Names this incarnation: a federation that is later imported under the same name has another."""

    def __post_init__(self) -> None:
        self.federation_id = compute_federation_id(self.name, self.lifecycle.import_position)
        self.table = ClientTable(self.name, self.federation_id)

    @property
    def name(self) -> str:
        return self.definition.name

    def get_round_id(self, position: int) -> int:
        """Return the round id of a log position. The offset keeps round ids rising across a move."""
        return position + self.lifecycle.round_offset

    def advance_credential_time(self, time_ms: int) -> int:
        """Return the time of a credential change, or 0 for a record that has none."""
        if time_ms:
            time_ms = self.lifecycle.credential_time_ms = max(time_ms, self.lifecycle.credential_time_ms + 1)
        return time_ms

    def get_credential(self, client_id: str) -> CredentialState:
        client = self.clients.get(client_id)
        return client.get_credential() if client else CredentialState(0, 0, None, 0)

    def add_client(self, client_id: str) -> Client:
        self.attach_client(client := Client(self.table, client_id, self.table.client_count))
        return client

    def attach_client(self, client: Client) -> None:
        """`client` must have the next index."""
        self.table.add_row()
        self.clients[client.client_id] = client
        self.clients_by_index.append(client)

    def list_erased_clients(self) -> list[Client]:
        indexes = self.table.erased_indexes
        return [each for each in self.clients_by_index if each.erasure_base_version or each.index in indexes]


def get_expiry_interval_s(settings: FederationSettings) -> float:
    return min(max(min(settings.upload_retention_s, settings.history_retention_s) / 20, 2.0), 900.0)


class NodeState(msgspec.Struct, array_like=True):
    incarnation: int = 0
    synced_position: int = 0
    clock_s: float = 0.0
    max_stale_read_s: float = 0.0
    release: str = ""
    max_level: int = 0
    """This and `release` are those of the last report from the node's current disk."""


class TimeMark(msgspec.Struct, frozen=True, array_like=True):
    """Everything up to `position` and `upload_id` was committed before ledger time `clock_s`."""

    clock_s: float
    position: int
    upload_id: int


class InitialChunks(msgspec.Struct, array_like=True):
    """The initial payload of a federation that is being created."""

    last_position: int
    by_offset: dict[int, bytes] = {}


class ClusterState(msgspec.Struct):
    nodes: list[NodeState]
    position: int = 0
    last_upload_id: int = 0
    stored_upload_counts: dict[str, int] = msgspec.field(default_factory=dict, name="upload_counts")
    """By federation, only in a checkpoint. `ClientTable.upload_count` is current."""
    clock_s: float = 0.0
    """Ledger time: seconds that a quorum has been running. No wall clock affects it."""
    time_marks: list[TimeMark] = []
    attempt_horizon: int = 0
    """Attempts that began before this position can no longer commit."""
    initial_chunks: dict[bytes, InitialChunks] = {}
    expiry_scans: dict[str, ExpiryScan] = {}
    """By federation, in the order of their starts."""
    deleted_federations: list[str] = []
    """A new federation of the same name would reuse sequences and versions. Only an import is safe."""
    locations: dict[str, Location] = {}
    """Of the federations that have moved. A deletion keeps it, for the clients that have not followed."""
    erasure_count: int = 0
    restore_count: int = 0
    """How often the cluster has started from copied data directories."""
    copied_node_indexes: list[int] = []
    """Only entries up to version 3 use it: the nodes on a copy that wait for a node that has none."""
    digest: bytes = b""
    """See `fedkin.ledger.digests`."""
    restored_timeline_id: str = msgspec.field(default="", name="restored_history_id")
    """The timeline that began with the last start from copied data directories."""
    pending_moves: list[str] = []
    """The federations in `locations` whose destination is not known to serve them yet."""
    abandoned_imports: dict[str, str] = {}
    """The source ids of the imports that were deleted before they served, by federation."""
    newest_uploads: dict[str, tuple[int, int]] = {}
    """By federation, the id and the position of its last upload. They reveal missing rows."""
    archive: ClusterArchive = msgspec.field(default_factory=ClusterArchive)
    tokens: dict[str, Token] = {}
    """By hash, in the order of their creation."""
    configuration: Configuration = Configuration(())
    """The default is that of a cluster of `len(nodes)` nodes without zones."""
    resize: Resize | None = None
    last_generation: int = 0
    last_layout_tag: int = 0
    """Both are those of the last resize's target, even if it was cancelled."""
    level: int = 1
    """See `fedkin.ledger.levels`. A cluster begins at the level of its first entry."""
    deleted_copies: list[str] = []
    """Those of `deleted_federations` whose real federation may serve elsewhere. Empty before level 2."""

    def __post_init__(self) -> None:
        if not self.configuration.node_count:
            self.configuration = Configuration(assign_slices_by_index(len(self.nodes)))

    @property
    def node_count(self) -> int:
        """`nodes` can be longer: it also has the nodes that a resize adds or has removed."""
        return self.configuration.node_count

    @property
    def grid(self) -> Grid:
        return self.configuration.grid

    def list_configurations(self) -> list[Configuration]:
        """Return those in which a new upload must be durable, the current one first."""
        if (resize := self.resize) and resize.step == "converting":
            return [resize.source, resize.target]
        return [self.configuration]


@dataclass
class LedgerState:
    cluster: ClusterState
    federations: dict[str, Federation] = field(default_factory=dict)
    federations_by_id: dict[int, Federation] = field(default_factory=dict, compare=False, repr=False)
    directory: Directory = field(default_factory=Directory, compare=False, repr=False)
    audit_log: AuditLog = field(default_factory=AuditLog, repr=False)

    def add_federation(self, federation: Federation) -> None:
        self.federations[federation.name] = self.federations_by_id[federation.federation_id] = federation
        self.update_directory(federation)

    def remove_federation(self, federation: Federation) -> None:
        del self.federations[federation.name], self.federations_by_id[federation.federation_id]
        self.directory.remove_entry(federation.federation_id)

    def update_directory(self, federation: Federation) -> None:
        """Call it after each change of the federation's settings, retention, lifecycle or expiry scan."""
        lifecycle, retention = federation.lifecycle, federation.retention
        scan = self.cluster.expiry_scans.get(federation.name)
        # An import adds the clients, which pin uploads, after those uploads.
        can_start_scan = not (scan or lifecycle.pending_rollback) and lifecycle.phase != "importing"
        entry = DirectoryEntry(
            first_attempt_position=lifecycle.changed_position if lifecycle.phase == "active" else -1,
            round_offset=lifecycle.round_offset,
            settings_generation=federation.settings_generation,
            upload_horizon=retention.upload_horizon,
            scan_horizon=scan.upload_horizon if scan else -1,
            expired_at_s=retention.expired_at_s,
            expiry_interval_s=get_expiry_interval_s(federation.settings) if can_start_scan else math.inf,
            paused_until_s=lifecycle.paused_until_s if lifecycle.phase == "paused" else math.inf,
        )
        self.directory.set_entry(
            federation.table, entry, retention.pinned_upload_ids, lifecycle.erased_upload_ids
        )

    def list_suspended_names(self) -> list[str]:
        return sorted(name for name, each in self.federations.items() if each.lifecycle.phase == "suspended")

    def is_attempt_expired(self, attempt_id: bytes) -> bool:
        return get_start_position(attempt_id) < self.cluster.attempt_horizon

    def is_retained(self, upload: Upload) -> bool:
        federation = self.federations.get(upload.federation)
        if not (federation and upload.attempt_id and federation.retention.is_retained(upload.upload_id)):
            return False
        client = federation.clients.get(upload.client_id)
        return client is None or upload.sequence > client.erased_sequence


def create_state(node_count: int, slice_by_node: tuple[int, ...] = ()) -> LedgerState:
    nodes = [NodeState() for _ in range(node_count)]
    return LedgerState(ClusterState(nodes, configuration=Configuration(slice_by_node), level=MAX_LEVEL))
