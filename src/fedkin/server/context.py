"""The parts of a node that its services share."""

from dataclasses import dataclass, field

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.peers import Peers
from fedkin.ledger.durability import get_quorum_size
from fedkin.ledger.ledger import Ledger
from fedkin.ledger.replica import Replica
from fedkin.ledger.state import LedgerState, Upload
from fedkin.protocol.errors import UploadRefusedError
from fedkin.server.federations import FederationRegistry
from fedkin.server.slices.cache import SliceCache
from fedkin.server.workers.heap import Heap
from fedkin.storage.fragments import FragmentStore


@dataclass
class NodeContext:
    config: NodeConfig
    peers: Peers
    replica: Replica
    registry: FederationRegistry
    fragments: FragmentStore
    cache: SliceCache
    heap: Heap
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

    def check_serving(self) -> None:
        if not self.is_serving:
            raise UploadRefusedError(
                f"node {self.config.node_index} has not joined the cluster and caught up yet"
            )

    def is_retained(self, upload: Upload) -> bool:
        return self.state.is_retained(upload)
