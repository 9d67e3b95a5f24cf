"""The one verdict on a node that the status, the probes, the metrics and the dashboard report.

Each node judges itself and sends the result in its heartbeats, so every node that sees it agrees.
"""

from collections.abc import Mapping, Sequence

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S, PeerStatus
from fedkin.ledger.placement.configuration import Configuration
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.protocol.messages import NodeState, NodeStatus, ZoneStatus

LINK_GRACE_TICK_COUNT = round(3.0 / HEARTBEAT_INTERVAL_S)
"""The nodes notice a peer's failure or return at different times, and an election interrupts etcd."""


def has_full_disk(status: PeerStatus) -> bool:
    return status.is_disk_full or status.is_short_of_space


def classify_status(status: PeerStatus) -> NodeState:
    if status.is_stopping:
        return "stopping"
    if status.is_serving and has_full_disk(status):
        return "disk_full"
    if status.has_expired_certificate:
        return "certificate_expired"
    if not status.is_serving:
        return "joining"
    if not status.has_quorum:
        return "no_quorum"
    if not status.is_voting or status.may_have_missed_entries:
        return "joining"
    if status.has_broken_link:
        return "partitioned"
    return "ready" if status.is_repaired else "repairing"


def is_usable_endpoint(status: PeerStatus) -> bool:
    """Whether a client can connect to the node and complete a sync."""
    return status.has_quorum and not (status.is_stopping or status.has_expired_certificate)


def list_zone_statuses(
    configuration: Configuration, nodes: Sequence[NodeStatus], round_trips_s: Sequence[float]
) -> list[ZoneStatus]:
    ready_nodes, statuses = [node.index for node in nodes if node.state == "ready"], []
    for zone in configuration.list_zones():
        indexes = configuration.list_zone_nodes(zone)
        can_be_lost = configuration.can_lose_zone(zone, ready_nodes)
        statuses.append(ZoneStatus(zone, indexes, can_be_lost, round_trips_s[indexes[0]]))
    return statuses


class LinkCheck:
    """Finds out whether this node lacks a link that it would need once another node is stopped."""

    def __init__(self, node_index: int, node_count: int) -> None:
        self.linked_nodes: tuple[int, ...] = ()
        """The other nodes that serve, vote, and are connected with this one in both directions."""
        self._node_index = node_index
        self.node_count = node_count
        self._broken_tick_count = LINK_GRACE_TICK_COUNT

    @property
    def has_broken_link(self) -> bool:
        return self._broken_tick_count >= LINK_GRACE_TICK_COUNT

    def update_links(self, statuses: Mapping[int, PeerStatus]) -> None:
        """Call it at each tick, with the statuses of the serving nodes.

        A peer that is linked with no node has failed, which is not this node's fault.
        """
        own_index, own = self._node_index, statuses.get(self._node_index, PeerStatus())
        linked = {
            index
            for index, status in statuses.items()
            if index in own.reachable_nodes and own_index in status.reachable_nodes
        }
        voters = {index for index, status in statuses.items() if status.has_quorum and status.is_voting}
        self.linked_nodes = tuple(sorted(linked & voters - {own_index}))
        expected = {own_index}.union(*(status.linked_nodes for status in statuses.values()))
        if len(linked) < get_quorum_size(self.node_count) or not expected <= linked:
            self._broken_tick_count += 1
        else:
            self._broken_tick_count = 0
