"""The rules for the nodes' reports, which advance ledger time and everything that expires by it."""

from fedkin.ledger.outcomes import Changes, Verdict
from fedkin.ledger.placement.durability import get_quorum_value
from fedkin.ledger.records import (
    IncarnationRecord,
    ProgressRecord,
)
from fedkin.ledger.rules import lifecycle, renewals, resize, retention
from fedkin.ledger.state import (
    LedgerState,
    NodeState,
    TimeMark,
)


def apply_incarnation(state: LedgerState, record: IncarnationRecord) -> Verdict:
    nodes = state.cluster.nodes
    if not 0 <= record.node_index < len(nodes):
        return Verdict.UNKNOWN_TARGET
    if nodes[record.node_index].incarnation != record.expected_incarnation:
        return Verdict.PREDECESSOR_CHANGED
    if not resize.is_acting(state.cluster, record.node_index, record.first_generation):
        return Verdict.PREDECESSOR_CHANGED
    nodes[record.node_index] = NodeState(record.incarnation)
    return Verdict.APPLIED


def apply_progress(
    state: LedgerState, changes: Changes, record: ProgressRecord, format_version: int
) -> Verdict:
    cluster = state.cluster
    if not 0 <= record.node_index < len(cluster.nodes):
        return Verdict.UNKNOWN_TARGET
    node = cluster.nodes[record.node_index]
    if node.incarnation != record.incarnation:
        return Verdict.PREDECESSOR_CHANGED
    node.synced_position = max(node.synced_position, record.synced_position)
    node.clock_s, node.max_stale_read_s = record.clock_s, record.max_stale_read_s
    node.release, node.max_level = record.release, record.max_level
    quorum_clock_s = get_quorum_value(node.clock_s for node in cluster.nodes[: cluster.node_count])
    now_s = cluster.clock_s = max(cluster.clock_s, quorum_clock_s)
    resize.drop_removed_nodes(cluster)
    mark = TimeMark(record.clock_s, record.applied_position, record.last_upload_id)
    marks = cluster.time_marks = retention.add_time_mark(cluster.time_marks, mark, now_s)

    attempt_mark = retention.find_time_mark(marks, now_s - retention.MAX_ATTEMPT_AGE_S)
    cluster.attempt_horizon = max(cluster.attempt_horizon, attempt_mark.position)
    for attempt_id, chunks in list(cluster.initial_chunks.items()):
        if chunks.last_position < cluster.attempt_horizon:
            del cluster.initial_chunks[attempt_id]
    changes.federation_names.update(retention.advance_expiry(state, format_version))
    lifecycle.end_expired_pauses(state, changes)
    renewals.archive_deferred_renewals(state, changes)
    if record.node_index not in cluster.copied_node_indexes:
        cluster.copied_node_indexes = []
    return Verdict.APPLIED
