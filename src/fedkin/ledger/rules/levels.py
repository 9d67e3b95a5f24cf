"""The rule that raises the cluster's level."""

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import LevelRecord
from fedkin.ledger.state import ClusterState


def list_unprepared_nodes(cluster: ClusterState, level: int) -> list[int]:
    """Return the nodes whose current disk has not reported `level`."""
    return [index for index in range(cluster.node_count) if cluster.nodes[index].max_level < level]


def apply_level(cluster: ClusterState, record: LevelRecord) -> Verdict:
    """A node that has returned to the previous release since the record was sent rejects it.

    So does a resize, whose new machines may have reported nothing yet.
    """
    if record.level <= cluster.level:
        return Verdict.DUPLICATE
    if record.level > cluster.level + 1 or cluster.resize or list_unprepared_nodes(cluster, record.level):
        return Verdict.PREDECESSOR_CHANGED
    cluster.level = record.level
    return Verdict.APPLIED
