"""The stale-read leases of machines that no longer act as their nodes. See journal/bugs/retired-leases.md.

The ledger keeps one lease for each node index, and calls reach only the acting machine.
"""

import time
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedkin.cluster.network.peers import PeerStatus
from fedkin.ledger.state import ClusterState
from fedkin.protocol.files import write_atomically

MAX_CLOCK_RATE_RATIO = 1.01
"""Of two nodes' monotonic clocks. NTP slews each by at most 0.05%."""
LEASE_FILE_NAME = "retired-leases.1"
"""The leases that had not ended when it was written, in MessagePack. The 1 is the format version."""


class RetiredLease(msgspec.Struct):
    node_index: int
    first_generation: int
    incarnation: int
    position: int
    """At which another machine took over. A machine that has applied it serves nothing."""
    end_time_s: float
    """Monotonic. In a message, it is relative to the time of sending."""
    duration_s: float = 0.0
    """The most that can remain. A start cannot tell how long the node was down, so it assumes that."""


class MachineStop(msgspec.Struct, frozen=True):
    """The machine has applied `position`, at which it does not act, and has given up its lease."""

    node_index: int
    first_generation: int
    position: int


class RetiredLeases:
    def __init__(self, data_path: Path) -> None:
        self._path = data_path / LEASE_FILE_NAME
        self._leases: list[RetiredLease] = []
        with suppress(OSError, msgspec.DecodeError):  # The peers have them too.
            saved = msgspec.msgpack.decode(self._path.read_bytes(), type=list[RetiredLease])
            self._leases = [replace(each, end_time_s=time.monotonic() + each.duration_s) for each in saved]
        self._saved_keys = self._list_keys()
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
                times_s = end_times_s[index], node.max_stale_read_s * MAX_CLOCK_RATE_RATIO
                self._leases.append(
                    RetiredLease(index, previous, node.incarnation, cluster.position, *times_s)
                )
        self.save_leases()

    def save_leases(self) -> None:
        """It blocks after a change, so that no checkpoint has a take-over before the file has its lease."""
        self._remove_ended_leases()
        if (keys := self._list_keys()) != self._saved_keys:
            self._saved_keys = keys
            with suppress(OSError):
                if keys:
                    write_atomically(self._path, msgspec.msgpack.encode(self._leases))
                else:
                    self._path.unlink()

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
        self._remove_ended_leases()
        return [(lease.node_index, lease.end_time_s) for lease in self._leases]

    def export_leases(self) -> list[RetiredLease]:
        return [replace(each, end_time_s=each.end_time_s - time.monotonic()) for each in self._leases]

    def import_leases(self, leases: Iterable[RetiredLease]) -> None:
        """Adopt a peer's leases that were retired before the state that this node has loaded."""
        known_keys = self._list_keys()
        self._leases += [
            replace(each, end_time_s=each.end_time_s + time.monotonic())
            for each in leases
            if each.position <= self._reset_position and (each.node_index, each.position) not in known_keys
        ]

    def _list_keys(self) -> set[tuple[int, int]]:
        return {(each.node_index, each.position) for each in self._leases}

    def _remove_ended_leases(self) -> None:
        self._leases = [
            each
            for each in self._leases
            if each.end_time_s > time.monotonic()
            and self._stop_positions.get((each.node_index, each.first_generation), 0) < each.position
        ]


def _list_acting_machines(cluster: ClusterState) -> dict[int, int]:
    resize, machines = cluster.resize, {}
    for index in range(
        max(resize.source.node_count, resize.target.node_count) if resize else cluster.node_count
    ):
        members = (resize.get_acting_configuration(index) if resize else cluster.configuration).members
        machines[index] = members[index].first_generation if members else 0
    return machines
