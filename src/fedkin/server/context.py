"""The parts of a node that its services share."""

from dataclasses import dataclass, field

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.hedging import HedgingPolicy
from fedkin.cluster.peers import Peers
from fedkin.ledger.durability import get_quorum_size
from fedkin.ledger.ledger import Ledger
from fedkin.ledger.placement import Placement, get_placement
from fedkin.ledger.replica import Replica
from fedkin.ledger.state import LedgerState, Model, Upload
from fedkin.protocol.errors import OverloadedError, UploadRefusedError
from fedkin.server.federations import FederationRegistry
from fedkin.server.slices.cache import SliceCache
from fedkin.storage.fragments import FragmentStore


@dataclass
class NodeContext:
    config: NodeConfig
    peers: Peers
    replica: Replica
    registry: FederationRegistry
    fragments: FragmentStore
    cache: SliceCache
    hedging: HedgingPolicy = field(default_factory=HedgingPolicy)
    slow_nodes: list[int] = field(default_factory=list)
    """The same on all nodes, within a heartbeat."""
    incarnation: int = 0
    """Identifies this node's disk. It is 0 until the node has joined and caught up."""
    ledger: Ledger = field(init=False)
    """Set when the node has joined."""

    @property
    def state(self) -> LedgerState:
        return self.replica.state

    @property
    def is_serving(self) -> bool:
        return self.incarnation != 0 and not self.ledger.is_restoring

    @property
    def is_restoring(self) -> bool:
        return hasattr(self, "ledger") and self.ledger.is_restoring

    @property
    def has_peer_quorum(self) -> bool:
        return len(self.peers.get_serving_nodes()) >= get_quorum_size(self.config.node_count)

    def list_skipped_nodes(self) -> list[int]:
        """Return the nodes that are asked only if no other node can answer."""
        return self.hedging.get_overdue_nodes() + self.slow_nodes

    def check_serving(self) -> None:
        if not self.is_serving:
            raise UploadRefusedError(
                f"node {self.config.node_index} has not joined the cluster and caught up yet"
            )

    def create_refusal(self, cause: str) -> UploadRefusedError:
        """If heartbeats and the ledger still work, clients should back off instead of failing over."""
        if self.peers.local_status.has_quorum:
            return OverloadedError(f"overloaded: {cause}")
        return UploadRefusedError(f"no quorum: {cause}")

    def get_placement(self, upload: Upload) -> Placement:
        return get_placement(self.config.node_count, upload.data_fragment_count, upload.target_mask)

    def may_cache(self, model: Model) -> bool:
        """False if a deletion or an erasure of an input was applied since `model` was committed."""
        federation = self.state.federations.get(model.federation)
        client = federation.clients.get(model.client_id) if federation else None
        if not client or not client.upload:
            return False
        return not client.has_erased_input or model.version > client.version

    def is_retained(self, upload: Upload) -> bool:
        return self.state.is_retained(upload)
