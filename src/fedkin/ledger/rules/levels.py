"""The rule that raises the cluster's level."""

from fedkin.ledger.outcomes import Changes, Verdict
from fedkin.ledger.records import LevelRecord
from fedkin.ledger.state import ClusterState, Federation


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


def derive_replacement_flag(changes: Changes, federation: Federation) -> None:
    """A node that ran release 0.5.0 has dropped `is_replacement`. Each replacement reuses a name."""
    lifecycle = federation.lifecycle
    if lifecycle.generation <= 1 and lifecycle.is_name_reused:
        lifecycle.is_replacement = True
        changes.federation_names.add(federation.name)
