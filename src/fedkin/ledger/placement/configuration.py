"""A cluster's members, their zones, and the slice that each one holds. See journal/zones.md."""

from collections import Counter
from collections.abc import Collection, Sequence

import msgspec

from fedkin.ledger.placement.durability import get_fault_tolerance, get_quorum_size
from fedkin.ledger.placement.grid import Grid, assign_slices_by_index, get_grid
from fedkin.protocol.members import Member
from fedkin.protocol.resize import ResizeStep


class Configuration(msgspec.Struct, frozen=True):
    """The nodes of one generation. `create_configuration` builds a valid one."""

    slice_by_node: tuple[int, ...]
    """Stored fragments depend on this alone, so zones may change wherever it stays the same."""
    members: tuple[Member, ...] = ()
    """A node.toml of the same generation overrides their addresses, so no rule may depend on those."""
    generation: int = 0
    """Each generation has its own log. A cancelled resize leaves a gap in the numbers."""
    layout_tag: int = 0
    """Byte 0 of its fragments' keys. A resize keeps it if each node's fragments stay the same."""
    base_position: int = 0
    """The position of the previous log's seal, after which this generation's log continues."""

    @property
    def node_count(self) -> int:
        return len(self.slice_by_node)

    @property
    def zone_by_node(self) -> tuple[str | None, ...]:
        """All None in a cluster without zones."""
        return tuple(member.zone for member in self.members) or (None,) * self.node_count

    @property
    def grid(self) -> Grid:
        return get_grid(len(self.slice_by_node), self.slice_by_node)

    def has_same_layout(self, other: "Configuration") -> bool:
        """Whether a node has the same fragments in both."""
        has_full_copies = self.grid.slice_count == other.grid.slice_count == 1
        return has_full_copies or self.slice_by_node == other.slice_by_node

    def has_machine(self, node: int, first_generation: int) -> bool:
        """Whether `node` is a member, and runs on the machine with that `Member.first_generation`."""
        return node < self.node_count and first_generation == (
            self.members[node].first_generation if self.members else 0
        )

    def list_zones(self) -> list[str]:
        return sorted(set(filter(None, self.zone_by_node)))

    def list_zone_nodes(self, zone: str | None) -> list[int]:
        return [node for node, each in enumerate(self.zone_by_node) if each == zone]

    def get_cross_zone_nodes(self, node: int) -> frozenset[int]:
        """Return the nodes outside the zone of `node`."""
        zones = self.zone_by_node
        return frozenset(other for other, zone in enumerate(zones) if zone != zones[node])

    def can_lose_zone(self, zone: str, ready_nodes: Collection[int]) -> bool:
        """Whether the `ready_nodes` outside `zone` are a quorum and hold every slice."""
        slices = [self.slice_by_node[node] for node in ready_nodes if self.zone_by_node[node] != zone]
        has_quorum = len(slices) >= get_quorum_size(len(self.slice_by_node))
        return has_quorum and set(slices) == set(self.slice_by_node)


class Resize(msgspec.Struct):
    """A change of the configuration in progress. See `fedkin.ledger.rules.resize`."""

    source: Configuration
    target: Configuration
    step: ResizeStep = "joining"
    """`joining`: new nodes copy the ledger. `converting`: uploads must be durable in both configurations.
    `sealed`: `target` is the current configuration, and the log of `source` still exists."""
    step_position: int = 0
    """The position at which `step` began."""
    founder_ids: dict[int, str] = {}
    """By node, the id of the only log directory with which it may bootstrap the target's log."""
    converted_incarnations: dict[int, int] = {}
    """By node, the incarnation that has the history and its target fragments up to `step_position`."""
    standby_nodes: list[int] = []
    """Those of `replaced_nodes` whose new machine has copied the ledger and the fragments in this step."""

    @property
    def new_nodes(self) -> list[int]:
        """The nodes of `target` that run on a machine which `source` lacks."""
        members = enumerate(self.target.members)
        return [node for node, each in members if not self.source.has_machine(node, each.first_generation)]

    @property
    def replaced_nodes(self) -> list[int]:
        return [node for node in self.new_nodes if node < self.source.node_count]

    def get_acting_configuration(self, node: int) -> Configuration:
        """Return the one whose machine acts as `node`. A replacement takes over after `joining`."""
        has_old_machine = self.step == "joining" or node >= self.target.node_count
        return self.source if has_old_machine and node < self.source.node_count else self.target


def create_configuration(members: Sequence[Member]) -> Configuration:
    """Raises `ValueError` unless no node has a zone, or all have one and each zone is a minority."""
    zone_by_node = [member.zone for member in members]
    node_count, zone_sizes = len(zone_by_node), Counter(filter(None, zone_by_node))
    if zone_sizes and None in zone_by_node:
        raise ValueError(f"node {zone_by_node.index(None)} has no zone: give every node a zone, or none")
    for zone, size in zone_sizes.items():
        if size > (max_size := get_fault_tolerance(node_count)):
            raise ValueError(
                f"zone {zone!r} has {size} of {node_count} nodes, but only a minority of {max_size} may be "
                "lost: spread the nodes over at least three zones, or name no zones"
            )
    return Configuration(_assign_slices(zone_by_node), tuple(members))


def describe_slice_change(stored: Sequence[int], configured: Sequence[int]) -> str:
    return (
        f"the nodes hold the slices {list(stored)}, but the zones in members would give them "
        f"{list(configured)}. Keep the previous zones, and change them with 'fedkin cluster resize'"
    )


def _assign_slices(zone_by_node: Sequence[str | None]) -> tuple[int, ...]:
    """Spread each zone evenly over the slices. The result is part of the stored format.

    The assignment by index is kept if it is even, so that such a cluster can name its zones later.
    """
    slices = assign_slices_by_index(len(zone_by_node))
    holder_counts = Counter(zip(zone_by_node, slices, strict=True))
    counts_by_zone = [[holder_counts[zone, index] for index in set(slices)] for zone in set(zone_by_node)]
    if all(max(counts) - min(counts) <= 1 for counts in counts_by_zone):
        return slices
    nodes = range(len(zone_by_node))
    grouped_nodes = sorted(nodes, key=lambda node: zone_by_node.index(zone_by_node[node]))
    return tuple(slices[grouped_nodes.index(node)] for node in nodes)
