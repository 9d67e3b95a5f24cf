"""The replicated state. Only the state machine changes it."""

import bisect
from dataclasses import dataclass, field

import msgspec

from fedkin.ledger.records import Blend
from fedkin.protocol.messages import FederationSettings, Receipt
from fedkin.protocol.schema import TensorSpec


class Upload(msgspec.Struct, frozen=True, array_like=True, gc=False):
    upload_id: int
    federation: str
    client_id: str
    sequence: int
    round_id: int
    digest: str
    attempt_id: bytes
    data_fragment_count: int
    ordinal: int
    """The federation's upload count, including this upload."""
    received_at_s: float

    def get_receipt(self) -> Receipt:
        return Receipt(self.client_id, self.sequence, self.round_id, self.digest)


class Model(msgspec.Struct, frozen=True, array_like=True, gc=False):
    federation: str
    client_id: str
    version: int
    round_id: int
    own_upload_id: int
    blend: Blend

    def get_upload_ids(self) -> list[int]:
        return [self.own_upload_id, *memoryview(self.blend.neighbor_upload_ids).cast("q")]

    def get_weights(self) -> list[float]:
        return list(memoryview(self.blend.weights).cast("d"))


class Client(msgspec.Struct, array_like=True, gc=False):
    client_id: str
    index: int
    token_hash: str | None
    credential_generation: int
    used_sequences: tuple[int, ...] = ()
    """See `fedkin.ledger.sequences`."""
    upload: Upload | None = None
    """The upload with the highest sequence."""
    model: Model | None = None
    profile: bytes = b""

    @property
    def version(self) -> int:
        return self.model.version if self.model else 0

    @property
    def needs_model(self) -> bool:
        return self.upload is not None and (
            self.model is None or self.model.own_upload_id != self.upload.upload_id
        )


class FederationDefinition(msgspec.Struct, frozen=True):
    name: str
    tensors: list[TensorSpec]
    initial_digest: str
    initial_payload: bytes


class Retention(msgspec.Struct, frozen=True):
    """What a federation has expired."""

    upload_horizon: int = 0
    """The bytes of uploads up to this id are expired, except `pinned_upload_ids`."""
    pinned_upload_ids: bytes = b""
    """Sorted little-endian int64. A set of a million ids would block the event loop in each expiry."""
    history_horizon: int = 0
    """The log position up to which lineages, and receipts of uploads expired by then, may be deleted."""
    expired_at_s: float = 0.0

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


@dataclass
class Federation:
    definition: FederationDefinition
    settings: FederationSettings
    settings_generation: int = 1
    retention: Retention = field(default_factory=Retention)
    clients: dict[str, Client] = field(default_factory=dict)
    clients_by_index: list[Client] = field(default_factory=list)

    @property
    def name(self) -> str:
        return self.definition.name

    def add_client(self, client: Client) -> None:
        self.clients[client.client_id] = client
        self.clients_by_index.append(client)


class NodeState(msgspec.Struct, array_like=True):
    incarnation: int = 0
    synced_position: int = 0
    clock_s: float = 0.0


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
    upload_counts: dict[str, int] = {}
    """By federation."""
    clock_s: float = 0.0
    """Ledger time: seconds that a quorum has been running. No wall clock affects it."""
    time_marks: list[TimeMark] = []
    attempt_horizon: int = 0
    """Attempts that began before this position can no longer commit."""
    initial_chunks: dict[bytes, InitialChunks] = {}
    expiry_scans: dict[str, ExpiryScan] = {}
    """By federation, in the order of their starts."""
    deleted_federations: list[str] = []
    """A new federation of the same name would accept old sequences again and assign old versions again."""


@dataclass
class LedgerState:
    cluster: ClusterState
    federations: dict[str, Federation] = field(default_factory=dict)

    def is_retained(self, upload: Upload) -> bool:
        federation = self.federations.get(upload.federation)
        return federation is not None and federation.retention.is_retained(upload.upload_id)


def create_state(node_count: int) -> LedgerState:
    return LedgerState(ClusterState([NodeState() for _ in range(node_count)]))
