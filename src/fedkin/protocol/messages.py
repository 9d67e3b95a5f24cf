"""JSON messages of version 1 of the HTTP API."""

from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

from fedkin.protocol.error_details import Location as Location
from fedkin.protocol.error_details import Receipt as Receipt
from fedkin.protocol.resize import ResizeStatus
from fedkin.protocol.schema import Encoding, TensorSpec

WeightingRule = Literal["adaptive", "fedamp", "fedaghn"]
Phase = Literal["active", "importing", "suspended", "paused", "moved"]
"""Only an active federation serves clients. It is suspended after a restore, and paused during a move."""
ArchiveState = Literal["none", "archived", "pending", "unowned", "rehearsal"]
"""Whether the archive has a federation's changes. Those of an `unowned` one follow when it is resumed."""
NodeState = Literal[
    "ready",
    "repairing",
    "partitioned",
    "no_quorum",
    "joining",
    "disk_full",
    "certificate_expired",
    "stopping",
    "unreachable",
]

MAX_NODE_COUNT = 31
MAX_CATALOG_FINGERPRINT_COUNT = 8
CatalogFingerprints = Annotated[
    tuple[Annotated[str, Meta(pattern="^[0-9a-f]{80}$")], ...], Meta(max_length=MAX_CATALOG_FINGERPRINT_COUNT)
]
ClientSizes = Annotated[
    dict[
        Annotated[str, Meta(pattern=r"^[A-Za-z0-9._-]*\*?$", min_length=1, max_length=65)],
        Annotated[float, Meta(ge=1e-6, le=1e12)],
    ],
    Meta(max_length=256),
]
TensorPatterns = Annotated[tuple[Annotated[str, Meta(max_length=256)], ...], Meta(max_length=32)]


class FederationSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    weighting_rule: WeightingRule = "adaptive"
    neighbor_count: Annotated[int, Meta(ge=1, le=256)] = 32
    rule_parameters: dict[str, float] = {}
    """Parameters of `weighting_rule`. Those that are omitted have their defaults."""
    upload_retention_s: Annotated[float, Meta(ge=0, le=1e10)] = 24 * 3600.0
    history_retention_s: Annotated[float, Meta(ge=0, le=1e10)] = 90 * 24 * 3600.0
    encoding: Encoding = "float32"
    """How float tensors travel and are stored: as declared, or in 8 bits. Fixed at creation."""
    catalog_fingerprints: CatalogFingerprints | UnsetType = UNSET
    """The latest catalogs that `fedkin federation extend-catalog` registered, oldest first."""
    client_sizes: ClientSizes | UnsetType = UNSET
    """Relative amounts of data for the `adaptive` rule, by client id or a prefix and `*`. Others have 1."""
    running_statistics: TensorPatterns | UnsetType = UNSET
    """Glob patterns of further tensors that are blended but count in no distance. Fixed at creation."""
    share: Annotated[float, Meta(ge=1e-3, le=1e6)] = 1.0
    """The federation's weight when federations compete for a node's time, memory or disk."""
    max_storage_bytes: Annotated[int, Meta(ge=0, le=2**62)] | None = None
    """Uploads are refused while the retained ones, each counted once, would exceed this size."""
    token_lifetime_s: Annotated[float, Meta(ge=1, le=1e10)] | None = None
    """Clients renew their tokens at the first use and at half this age. An older one can only be renewed."""


class Shape(Struct, frozen=True, omit_defaults=True):
    """A federation's tensors at its creation, or after an extension."""

    tensors: list[TensorSpec]
    initial_digest: str
    """It identifies the shape."""
    client_count: Annotated[int, Meta(ge=0)] = 0
    """The clients that were enrolled before the next extension. Only an administrator gets it."""


class FederationInfo(Struct, frozen=True):
    name: str
    tensors: list[TensorSpec]
    """This and `initial_digest` are those of the newest shape."""
    initial_digest: str
    settings: FederationSettings
    client_count: int
    phase: Phase = "active"
    earlier_shapes: list[Shape] = []
    """Oldest first."""

    def list_shapes(self) -> list[Shape]:
        return [*self.earlier_shapes, Shape(self.tensors, self.initial_digest)]


class LineageEntry(Struct, frozen=True, gc=False):
    """One input of a cloud model."""

    client_id: str
    sequence: int
    round_id: int
    digest: str
    weight: float


class Replacement(Struct, frozen=True, gc=False):
    """A version that an administrator has copied from another one: by a rollback, or as a first model."""

    kind: Literal["rollback", "like"]
    version: int
    source_client_id: str
    source_version: int
    sequence: int
    """The client's highest sequence at that time."""
    round_id: int
    time_ms: int
    is_exact: bool = True
    """False if inputs of the source were left out, since they were expired, erased, revoked or fenced off."""
    is_initial: bool = False
    """Whether it holds the initial parameters."""


class ModelInfo(Struct, frozen=True):
    """One version of a cloud model. Without `replacement`, the first input is the client's own upload."""

    client_id: str
    version: int
    digest: str
    lineage: list[LineageEntry]
    omitted_weight: float = 0.0
    """Fraction of the neighbor weight that is missing. It is 0 unless release 0.1.0 has built the model."""
    replacement: Replacement | None = None
    """Set for a copied version, and for later versions that have no later upload of the client."""


class ModelEnvelope(Struct, frozen=True):
    """The value of the `fedkin` metadata key in the safetensors body of a model response."""

    model: ModelInfo
    is_stale: bool = False
    receipt: Receipt | None = None
    format_version: Literal[1] = 1


def format_etag(version: int, digest: str) -> str:
    """Return the entity tag of a model. It is weak, since the receipt and `is_stale` in a body vary."""
    return f'W/"{version}-{digest}"'


class ClientStatus(Struct, frozen=True, omit_defaults=True):
    """What a client needs to resume without local state. Both numbers are 0 before its first upload."""

    client_id: str
    highest_sequence: int
    """From a restore until the client's next upload, an upper bound of the sequences that it has used."""
    version: int
    restored_sequence: int | None = None
    """During that time, the highest sequence in the backup."""
    catalog_fingerprints: CatalogFingerprints = ()
    """The federation setting of that name."""
    sequence_floor: int = 0
    """After that time, and until the client exceeds it, an upper bound of the sequences that the restore has
    lost. An upload may be an old retry, so a client without state continues above this too."""
    rollback_version: int = 0
    """The version that the client's last rollback has assigned, or 0."""
    has_unread_rollback: bool = False
    """Whether no process of the client has read that version or a later one.

    It is false for a client without uploads whose versions all have the initial parameters."""


class ErrorBody(Struct, frozen=True, omit_defaults=True):
    code: str
    message: str
    receipt: Receipt | None = None
    """The acknowledgement of the upload, if `code` is `model_pending`."""
    location: Location | None = None
    """Set if `code` is `federation_moved`."""


PurgeState = Literal["finished", "pending", "failing", "unknown"]


class NodeStatus(Struct, frozen=True):
    index: int
    endpoint: str
    state: NodeState
    """A node counts as failed unless it is `ready`."""
    applied_position: int = 0
    repair_backlog: int = 0
    """Number of retained uploads of which the node lacks its fragment."""
    fragment_bytes: int = 0
    cache_bytes: int = 0
    lost_upload_count: int = 0
    """Number of retained uploads that the node lacks and that no other node can restore."""
    is_slow: bool = False
    """Whether the other nodes skip this one because it answers much more slowly than they do."""
    purge_state: PurgeState = "unknown"
    """`finished`: no file of the node holds the bytes of any erasure or deletion so far."""
    zone: str | None = None
    release: str = ""
    """As the node reported it last. It is empty until the node has served from its current disk."""
    max_level: int = 0
    """The highest level at which that release runs."""
    scrub_age_s: float | None = None
    """The time since the node has ended a pass over all its fragments, if it has."""


class ZoneStatus(Struct, frozen=True):
    name: str
    node_indexes: list[int]
    can_be_lost: bool
    """Whether the ready nodes of the other zones are a quorum and hold every slice."""
    round_trip_s: float
    """From the answering node. It is 0 for that node's zone, and until it is measured."""


class KeptBackup(Struct, frozen=True):
    """A previous continuous backup that may have rows which its federation lacks."""

    federation: str
    directory: str
    """In the archive."""
    remaining_s: float
    """Until the nodes delete it in any case."""


class ArchiveStatus(Struct, frozen=True):
    url: str | None
    """As the answering node has it. None if its configuration lacks the archive that the cluster has used."""
    errors: dict[int, str] = {}
    """By node index, why the node cannot use the archive, or what the archive lacks."""
    pending_federations: list[str] = []
    """Federations with changes that are not archived yet, including a deletion."""
    is_start_waiting: bool = False
    """Whether the answering node waits for the archive before it serves."""
    is_start_unchecked: bool = False
    """Whether that wait was skipped, and the archive has not been reachable since."""
    backup_lags_s: dict[str, float] = {}
    """By federation, the age of the oldest change that its continuous backup lacks."""
    incomplete_backups: list[str] = []
    """Federations whose continuous backup does not have all old uploads and lineages yet."""
    backup_errors: dict[int, str] = {}
    """By node index, why a continuous backup or a restore from one is not advancing."""
    backup_check_ages_s: dict[str, float] = {}
    """By federation, the seconds since all of its continuous backup was last written or reread."""
    unconfirmed_federations: list[str] = []
    """Those of `pending_federations` that may be rehearsals, and so need a `resume` first."""
    kept_backups: list[KeptBackup] = []

    def list_backup_errors(self, name: str) -> list[str]:
        lines = "\n".join(self.backup_errors.values()).splitlines()
        return [each for each in lines if each.startswith(f"{name}: ")]


class ClusterStatus(Struct, frozen=True):
    nodes: list[NodeStatus]
    has_quorum: bool
    tolerable_failure_count: int
    """Number of further nodes that can be lost now without losing uploads or the quorum."""
    suspended_federations: list[str] = []
    """Restored federations, which serve no client until they are resumed."""
    importing_federations: list[str] = []
    """Federations whose move or restore into this cluster is not finished."""
    pending_moves: list[str] = []
    """Federations that this cluster has handed over, and whose destination may not serve them yet."""
    paused_federations: list[str] = []
    """Federations whose clients wait for a move out of this cluster."""
    archive: ArchiveStatus | None = None
    """None if the cluster has no archive."""
    zones: list[ZoneStatus] = []
    can_lose_any_zone: bool = False
    """Whether the cluster has zones, and any one of them can be lost now."""
    rehearsal_federations: list[str] = []
    """Federations that were resumed as a rehearsal."""
    fenced_federations: list[str] = []
    """Those of `suspended_federations` of which the archive has shown a rollback or another owner."""
    backfilling_federations: list[str] = []
    """Federations that lack old uploads and lineages of their move or restore."""
    level: int = 0
    """Selects the formats that the nodes write. A node can run any release that supports it."""
    resize: ResizeStatus | None = None
    """None unless a resize is running."""


class FragmentReport(Struct, frozen=True):
    """The result of reading every node's fragment of one retained upload."""

    upload_id: int
    federation: str
    receipt: Receipt
    data_fragment_count: int
    holders: list[int]
    """Indexes of the nodes that returned a correct fragment."""
    is_readable: bool
    is_durable: bool
    """Whether the upload stays readable after the loss of any minority of the nodes."""
    start_position: int = 0
    """The log position at which this cluster began to store the upload."""
    read_position: int = 0
    """A log position that includes every upload that was committed before the request."""
