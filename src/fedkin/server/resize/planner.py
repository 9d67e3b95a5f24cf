"""Chooses a resize's next step. It is pure, and the ledger's rules check each step again."""

from collections.abc import Mapping

from fedkin.cluster.network.peers import PeerStatus
from fedkin.ledger.placement.configuration import Resize
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.ledger.records import ResizeAction, ResizeStepRecord
from fedkin.ledger.rules.resize import can_switch, list_converted_nodes
from fedkin.ledger.state import ClusterState

MAX_SEALED_DURATION_S = 10.0
"""The old log stays this long for a node that has not applied the seal, which then needs a snapshot."""
ABSENCE_TIMEOUT_S = 10.0
"""Longer than a node's restart, so that the target begins with all its nodes if it can."""


def check_invariants(cluster: ClusterState) -> None:
    assert cluster.configuration.generation <= cluster.last_generation
    assert cluster.configuration.base_position <= cluster.position
    if resize := cluster.resize:
        current = resize.target if resize.step == "sealed" else resize.source
        assert cluster.configuration.generation == current.generation
        assert resize.source.generation < resize.target.generation == cluster.last_generation
        assert len(cluster.nodes) >= max(resize.source.node_count, resize.target.node_count)
        assert resize.step != "joining" or not resize.converted_incarnations
        assert resize.step == "joining" or not resize.standby_nodes
        assert resize.step != "sealed" or can_switch(resize, resize.converted_incarnations)


def plan_step(
    cluster: ClusterState, statuses: Mapping[int, PeerStatus], waited_s: float
) -> ResizeStepRecord | None:
    """Return the record to commit, or None to wait. `statuses` has the reachable nodes.

    `waited_s` is the time since the seal, or else since any unreachable node of the target was last seen.
    """
    check_invariants(cluster)
    if not (resize := cluster.resize):
        return None
    target = resize.target
    sealed_nodes = [index for index, status in statuses.items() if status.generation == target.generation]
    if resize.step == "sealed":
        is_waiting = len(sealed_nodes) < len(statuses) and waited_s < MAX_SEALED_DURATION_S
        stopped_nodes = [index for index in sealed_nodes if index >= target.node_count]
        return (
            None
            if is_waiting
            else ResizeStepRecord(target.generation, "finish", resize.step_position, stopped_nodes)
        )
    statuses = {index: status for index, status in statuses.items() if index < target.node_count}
    action = _choose_action(resize, list_converted_nodes(cluster), statuses, waited_s >= ABSENCE_TIMEOUT_S)
    return action and ResizeStepRecord(target.generation, action, resize.step_position)


def _choose_action(
    resize: Resize, converted_nodes: list[int], statuses: Mapping[int, PeerStatus], is_waiting_over: bool
) -> ResizeAction | None:
    storing = {
        index
        for index, status in statuses.items()
        if status.is_serving and not (status.is_disk_full or status.is_store_stalled)
    }
    prepared = {
        index for index in storing if statuses[index].is_target_voting and not statuses[index].resize_error
    }
    expected = set(statuses if is_waiting_over else range(resize.target.node_count))
    replaced = set(resize.replaced_nodes)
    if resize.step == "joining":
        # A replaced node's status is still that of its old machine.
        prepared = prepared - replaced | set(resize.standby_nodes)
        has_quorum = len(prepared - replaced) >= get_quorum_size(resize.target.node_count)
        return "convert" if has_quorum and expected <= prepared and can_switch(resize, prepared) else None
    if len(storing) < get_quorum_size(resize.target.node_count):
        return "suspend"  # Uploads must succeed with a quorum of the current configuration alone.
    if is_waiting_over and not replaced <= statuses.keys():
        return "suspend"  # The old machine acts again.
    prepared.intersection_update(converted_nodes)
    # A node can lose fragments after its `ConvertedRecord`, as by corruption, and keep its incarnation.
    repaired = {index for index in prepared if statuses[index].is_target_repaired}
    return "seal" if expected <= prepared and can_switch(resize, repaired) else None
