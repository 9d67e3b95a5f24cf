"""The cluster and its federations as this node sees them. This needs no quorum and no I/O."""

from msgspec import Struct

from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.protocol.messages import ClusterStatus, Phase
from fedkin.protocol.schema import Encoding
from fedkin.server.node import Node
from fedkin.server.state.principals import Principal
from fedkin.server.state.visibility import filter_cluster_status


class FederationSummary(Struct, frozen=True):
    """`moved_endpoints` are those of the cluster to which the federation has moved."""

    name: str
    encoding: Encoding
    phase: Phase
    moved_endpoints: list[str]


class Overview(Struct, frozen=True):
    """`federations` may be outdated or incomplete unless `is_serving`.

    `accepts_uploads` is false without a quorum, or if less than a majority of the nodes has disk space.
    `token_federation` is the only federation that the request's token can see.
    """

    node_index: int
    status: ClusterStatus
    is_serving: bool
    accepts_uploads: bool
    federations: list[FederationSummary]
    token_federation: str | None


async def create_overview(node: Node, principal: Principal) -> Overview:
    status, state = await node.get_cluster_status(principal.federation), node.context.state
    storing_count = sum(not each.is_disk_full for each in node.context.peers.get_serving_nodes().values())
    endpoints = {name: location.endpoints for name, location in state.cluster.locations.items()}
    return Overview(
        node.config.node_index,
        filter_cluster_status(status, principal),
        node.is_serving,
        node.is_serving and storing_count >= get_quorum_size(len(status.nodes)),
        [
            FederationSummary(name, each.settings.encoding, each.lifecycle.phase, endpoints.get(name, []))
            for name, each in sorted(state.federations.items())
            if principal.can_see(name)
        ],
        principal.federation,
    )
