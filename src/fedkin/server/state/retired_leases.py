"""The stale-read leases of machines that no longer act as their nodes. See journal/bugs/retired-leases.md.

The ledger keeps one lease for each node index, and calls reach only the acting machine.
"""

import time
from collections.abc import Iterable, Mapping

import msgspec
from msgspec.structs import replace

from fedkin.cluster.network.peers import PeerStatus
from fedkin.ledger.state import ClusterState


class RetiredLease(msgspec.Struct):
    node_index: int
    first_generation: int
    incarnation: int
    position: int
    """At which another machine took over. A machine that has applied it serves nothing."""
    end_time_s: float
    """Monotonic. In a message, it is relative to the time of sending."""


class MachineStop(msgspec.Struct, frozen=True):
    """The machine has applied `position`, at which it does not act, and has given up its lease."""

    node_index: int
    first_generation: int
    position: int


class RetiredLeases:
    def __init__(self) -> None:
        self._leases: list[RetiredLease] = []
        self._first_generations: dict[int, int] = {}
        """Of the machine that has acted last as each node."""
        self._reset_position = 0
        self._stop_positions: dict[tuple[int, int], int] = {}

    def handle_reset(self, cluster: ClusterState) -> None:
        self._first_generations, self._reset_position = _list_acting_machines(cluster), cluster.position

    def handle_step(self, cluster: ClusterState, end_times_s: Mapping[int, float]) -> None:
        """`end_times_s` has each node's lease, which is the previous machine's until the next registers."""
        for index, first_generation in _list_acting_machines(cluster).items():
            previous, node = self._first_generations.get(index, -1), cluster.nodes[index]
            self._first_generations[index] = first_generation
            if first_generation != previous and node.max_stale_read_s:
                lease = RetiredLease(index, previous, node.incarnation, cluster.position, end_times_s[index])
                self._leases.append(lease)

    def handle_report(self, node_index: int, incarnation: int, end_time_s: float) -> None:
        """A superseded machine's reports commit until its successor registers."""
        for lease in self._leases:
            if (lease.node_index, lease.incarnation) == (node_index, incarnation):
                lease.end_time_s = max(lease.end_time_s, end_time_s)

    def add_stops(self, stops: Iterable[MachineStop]) -> None:
        """A stop can arrive before this node has applied the take-over."""
        for stop in stops:
            key = stop.node_index, stop.first_generation
            self._stop_positions[key] = max(stop.position, self._stop_positions.get(key, 0))

    def add_inactive_statuses(self, cluster: ClusterState, statuses: Mapping[int, PeerStatus]) -> None:
        """A superseded machine that has restarted announces no stop."""
        if resize := cluster.resize:
            members = (resize.target if resize.step == "joining" else resize.source).members
            self.add_stops(
                MachineStop(index, members[index].first_generation, resize.step_position)
                for index, status in statuses.items()
                if index in resize.replaced_nodes and status.applied_position >= resize.step_position
            )

    def list_stops(self) -> list[MachineStop]:
        return [MachineStop(*key, position) for key, position in self._stop_positions.items()]

    def list_end_times_s(self) -> list[tuple[int, float]]:
        """Return the node index and the end of each lease that has not ended."""
        self._leases = [
            each
            for each in self._leases
            if each.end_time_s > time.monotonic()
            and self._stop_positions.get((each.node_index, each.first_generation), 0) < each.position
        ]
        return [(lease.node_index, lease.end_time_s) for lease in self._leases]

    def export_leases(self) -> list[RetiredLease]:
        return [replace(each, end_time_s=each.end_time_s - time.monotonic()) for each in self._leases]

    def import_leases(self, leases: Iterable[RetiredLease]) -> None:
        """Adopt a peer's leases that were retired before the state that this node has loaded."""
        known_keys = {(each.node_index, each.position) for each in self._leases}
        self._leases += [
            replace(each, end_time_s=each.end_time_s + time.monotonic())
            for each in leases
            if each.position <= self._reset_position and (each.node_index, each.position) not in known_keys
        ]


def _list_acting_machines(cluster: ClusterState) -> dict[int, int]:
    resize, machines = cluster.resize, {}
    for index in range(
        max(resize.source.node_count, resize.target.node_count) if resize else cluster.node_count
    ):
        members = (resize.get_acting_configuration(index) if resize else cluster.configuration).members
        machines[index] = members[index].first_generation if members else 0
    return machines
