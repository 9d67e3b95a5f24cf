"""The rule that raises the cluster's level."""

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import LevelRecord
from fedkin.ledger.state import ClusterState


def list_unprepared_nodes(cluster: ClusterState, level: int) -> list[int]:
    """Return the nodes, those that a resize adds too, whose current disk has not reported `level`."""
    configurations = [cluster.configuration, *([cluster.resize.target] if cluster.resize else [])]
    nodes = cluster.nodes[: max(each.node_count for each in configurations)]
    return [index for index, node in enumerate(nodes) if node.max_level < level]


def apply_level(cluster: ClusterState, record: LevelRecord) -> Verdict:
    """A node that has returned to the previous release since the record was sent rejects it."""
    if record.level <= cluster.level:
        return Verdict.DUPLICATE
    if record.level > cluster.level + 1 or list_unprepared_nodes(cluster, record.level):
        return Verdict.PREDECESSOR_CHANGED
    cluster.level = record.level
    return Verdict.APPLIED
