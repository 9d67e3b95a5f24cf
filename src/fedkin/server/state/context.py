"""The parts of a node that its services share."""

import math
import time
from dataclasses import dataclass, field

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.network.peers import Peers
from fedkin.ledger.ledger import Ledger
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.ledger.placement.grid import Grid
from fedkin.ledger.replica import Replica
from fedkin.ledger.state import LedgerState, Upload
from fedkin.protocol.errors import OverloadedError, UploadRefusedError
from fedkin.server.runtime.jobs import JobRunner
from fedkin.server.state.federations import FederationRegistry
from fedkin.storage.fragments import FragmentStore

MAX_LEASE_PAUSE_S = 1.5
"""A node that has not run for this long serves no stale read until its next report is committed."""


@dataclass
class NodeContext:
    config: NodeConfig
    peers: Peers
    replica: Replica
    registry: FederationRegistry
    fragments: FragmentStore
    incarnation: int = 0
    """Identifies this node's disk. It is 0 until the node has joined and caught up."""
    is_start_verified: bool = False
    """See `ArchiveService.wait_for_start_check`."""
    has_failed_checkpoint: bool = False
    lease_revoked_at: float = -math.inf
    """A report that began before this monotonic time permits no stale read."""
    listening_at: float = math.inf
    """The monotonic time of the last check for a pause, or infinity if the node saw no quorum then."""
    ledger_lag_s: float = 0.0
    """How much later than its peers this node applies the log. See `LagEstimator`."""
    ledger: Ledger = field(init=False)
    """Set when the node has joined."""
    jobs: JobRunner = field(init=False)

    def __post_init__(self) -> None:
        self.jobs = JobRunner(self.peers)

    @property
    def grid(self) -> Grid:
        return self.state.cluster.grid

    @property
    def state(self) -> LedgerState:
        return self.replica.state

    @property
    def is_serving(self) -> bool:
        return self.has_joined and self.is_start_verified and self.ledger.is_state_confirmed

    @property
    def is_member(self) -> bool:
        """False on a node that a resize is adding or has removed. It stores, but answers no client."""
        return self.config.node_index < self.state.cluster.node_count

    @property
    def has_joined(self) -> bool:
        """Whether this node follows the quorum's log, so that its checkpoints count toward a trim."""
        return self.incarnation != 0 and not (self.ledger.is_restoring or self.ledger.is_disputed)

    @property
    def is_restoring(self) -> bool:
        return hasattr(self, "ledger") and self.ledger.is_restoring

    @property
    def has_peer_quorum(self) -> bool:
        return len(self.peers.get_serving_nodes()) >= get_quorum_size(self.peers.node_count)

    @property
    def can_read_stale(self) -> bool:
        """See `fedkin.server.state.stale_reads`."""
        age_s = time.monotonic() - self.ledger.confirmed_at
        return age_s < self.config.max_stale_read_s and not self.may_have_missed_entries

    @property
    def may_have_missed_entries(self) -> bool:
        """Whether this node was paused or has lagged, and has committed no report since."""
        return self.ledger.confirmed_at <= self.lease_revoked_at or self.has_missed_heartbeats

    @property
    def has_missed_heartbeats(self) -> bool:
        return time.monotonic() - self.listening_at > MAX_LEASE_PAUSE_S

    @property
    def is_start_waiting(self) -> bool:
        return not self.is_start_verified and self.has_joined

    def get_endpoint(self, node_index: int) -> str:
        member = self.peers.members[node_index]
        return f"{self.config.url_scheme}://{member.get_address(member.http_port)}"

    def check_serving(self) -> None:
        if self.is_start_waiting:
            raise UploadRefusedError(
                f"node {self.config.node_index} has not checked the archive yet, after a start of all nodes"
            )
        if not (self.is_serving and self.is_member):
            raise UploadRefusedError(
                f"node {self.config.node_index} has not joined the cluster and caught up yet"
            )

    def create_refusal(self, cause: str) -> UploadRefusedError:
        """If heartbeats and the ledger still work, clients should back off instead of failing over."""
        if self.peers.local_status.has_quorum:
            return OverloadedError(f"overloaded: {cause}")
        return UploadRefusedError(f"no quorum: {cause}")

    def is_retained(self, upload: Upload) -> bool:
        return self.state.is_retained(upload)
