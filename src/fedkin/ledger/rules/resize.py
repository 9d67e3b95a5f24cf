"""The rules that change the configuration. docs/architecture.md states their invariant."""

from collections.abc import Collection

from msgspec.structs import replace

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.placement.configuration import Configuration, Resize, create_configuration
from fedkin.ledger.placement.durability import get_fault_tolerance
from fedkin.ledger.placement.grid import create_node_mask
from fedkin.ledger.placement.keys import get_next_layout_tag
from fedkin.ledger.records import (
    ConvertedRecord,
    FounderRecord,
    ResizeRecord,
    ResizeStepRecord,
    StandbyRecord,
)
from fedkin.ledger.state import ClusterState, NodeState
from fedkin.protocol.messages import MAX_NODE_COUNT

_STEP_BY_ACTION = {"convert": "joining", "suspend": "converting", "seal": "converting", "finish": "sealed"}


def create_resize(cluster: ClusterState, record: ResizeRecord) -> Resize:
    """Raises `ValueError` for invalid members."""
    members, generation = record.members, record.generation
    if len(members) % 2 == 0 or len(members) > MAX_NODE_COUNT:
        raise ValueError(f"members has {len(members)} entries, expected an odd number up to {MAX_NODE_COUNT}")
    source = replace(cluster.configuration, members=tuple(record.source_members))
    if len(source.members) != source.node_count or not all(
        cluster.configuration.has_machine(node, each.first_generation)
        for node, each in enumerate(source.members)
    ):
        raise ValueError("source_members are not the cluster's machines")
    target = replace(create_configuration(members), generation=generation)
    resize = Resize(
        source, replace(target, layout_tag=_choose_tag(cluster, target)), "joining", cluster.position
    )
    for node in resize.new_nodes:
        if members[node].first_generation != generation:
            raise ValueError(f"node {node} is a new machine, so its first_generation must be {generation}")
    smaller_count = min(source.node_count, target.node_count)
    if len(resize.replaced_nodes) > (max_count := get_fault_tolerance(smaller_count)):
        raise ValueError(
            f"one resize can replace {max_count} of {smaller_count} nodes, not {len(resize.replaced_nodes)}"
        )
    return resize


def is_acting(cluster: ClusterState, node: int, first_generation: int) -> bool:
    """Whether this machine is the one that stores and answers as `node`."""
    resize = cluster.resize
    configuration = resize.get_acting_configuration(node) if resize else cluster.configuration
    return configuration.has_machine(node, first_generation)


def list_converted_nodes(cluster: ClusterState) -> list[int]:
    """A node that has registered another disk since its `ConvertedRecord` is not converted."""
    incarnations = cluster.resize.converted_incarnations if cluster.resize else {}
    return [node for node in sorted(incarnations) if incarnations[node] == cluster.nodes[node].incarnation]


def can_switch(resize: Resize, converted_nodes: Collection[int]) -> bool:
    """Whether the converted uploads survive any minority of the target, whose new machines have all run."""
    grid = resize.target.grid
    return (
        grid.is_durable(create_node_mask(converted_nodes), grid.standard_parity_count)
        and all(node in resize.founder_ids for node in resize.new_nodes)
        and all(node in converted_nodes for node in resize.replaced_nodes)
    )


def apply_resize(cluster: ClusterState, record: ResizeRecord) -> Verdict:
    if cluster.resize or record.generation != cluster.last_generation + 1:
        return Verdict.PREDECESSOR_CHANGED
    try:
        resize = cluster.resize = create_resize(cluster, record)
    except ValueError:
        return Verdict.INVALID
    cluster.configuration, cluster.last_generation = resize.source, record.generation
    if resize.target.layout_tag != resize.source.layout_tag:
        cluster.last_layout_tag = resize.target.layout_tag
    cluster.nodes += [NodeState() for _ in range(len(cluster.nodes), resize.target.node_count)]
    return Verdict.APPLIED


def apply_node_report(
    cluster: ClusterState, record: FounderRecord | StandbyRecord | ConvertedRecord
) -> Verdict:
    resize, node = cluster.resize, record.node_index
    if not resize or resize.target.generation != record.generation or resize.step == "sealed":
        return Verdict.PREDECESSOR_CHANGED
    if not 0 <= node < resize.target.node_count:
        return Verdict.UNKNOWN_TARGET
    is_current = isinstance(record, FounderRecord) or record.step_position == resize.step_position
    match record:
        case FounderRecord() if node not in resize.founder_ids:
            resize.founder_ids[node] = record.founder_id
        case StandbyRecord() if is_current and resize.step == "joining" and node in resize.replaced_nodes:
            resize.standby_nodes = sorted({*resize.standby_nodes, node})
        case ConvertedRecord() if is_current and resize.step == "converting":
            if not 0 != record.incarnation == cluster.nodes[node].incarnation:
                return Verdict.PREDECESSOR_CHANGED
            resize.converted_incarnations[node] = record.incarnation
        case _:
            return Verdict.PREDECESSOR_CHANGED
    return Verdict.APPLIED


def apply_step(cluster: ClusterState, record: ResizeStepRecord) -> Verdict:
    resize = cluster.resize
    if not resize or resize.target.generation != record.generation:
        return Verdict.PREDECESSOR_CHANGED
    if record.action == "cancel":
        return Verdict.APPLIED if cancel_resize(cluster) else Verdict.PREDECESSOR_CHANGED
    if (resize.step, resize.step_position) != (_STEP_BY_ACTION[record.action], record.step_position):
        return Verdict.PREDECESSOR_CHANGED
    match record.action:
        case "convert":
            if resize.standby_nodes != resize.replaced_nodes:
                return Verdict.PREDECESSOR_CHANGED
            resize.step, resize.standby_nodes = "converting", []
        case "suspend":
            resize.step, resize.converted_incarnations = "joining", {}
        case "seal":
            if not can_switch(resize, list_converted_nodes(cluster)):
                return Verdict.NOT_DURABLE
            resize.step = "sealed"
            cluster.configuration = resize.target = replace(resize.target, base_position=cluster.position)
        case "finish":
            cluster.resize = None
            for index in range(resize.target.node_count, resize.source.node_count):
                lease_s = 0.0 if index in record.stopped_nodes else cluster.nodes[index].max_stale_read_s
                cluster.nodes[index] = NodeState(clock_s=cluster.clock_s, max_stale_read_s=lease_s)
    resize.step_position = cluster.position
    return Verdict.APPLIED


def cancel_resize(cluster: ClusterState) -> bool:
    """Return False if there is no resize, or it is sealed. The added nodes have served no client."""
    if not (resize := cluster.resize) or resize.step == "sealed":
        return False
    cluster.resize = None
    for index in range(resize.source.node_count, resize.target.node_count):
        cluster.nodes[index] = NodeState()
    return True


def drop_removed_nodes(cluster: ClusterState) -> None:
    """A removed node stays in `nodes` while it may serve stale reads, so that revocations wait for it."""
    nodes = cluster.nodes
    while not cluster.resize and len(nodes) > cluster.node_count:
        # Ledger time advances in steps, for which the second `max_stale_read_s` allows.
        if cluster.clock_s < nodes[-1].clock_s + 2 * nodes[-1].max_stale_read_s:
            return
        nodes.pop()


def _choose_tag(cluster: ClusterState, target: Configuration) -> int:
    source = cluster.configuration
    if source.has_same_layout(target):
        return source.layout_tag
    tag = get_next_layout_tag(cluster.last_layout_tag)
    return (
        get_next_layout_tag(tag) if tag == source.layout_tag else tag
    )  # Cancellations have used all others.
