"""Chooses the faults of a run from its seed. It does no I/O."""

import itertools
import random
from collections.abc import Collection, Iterator
from typing import Literal

import msgspec

# Each name is a method of `IsolatedInjector`. One node can have one fault of each group at a time.
PROCESS_FAULTS = ("kill", "terminate", "pause", "pause_server", "pause_etcd", "kill_etcd")
DATA_FAULTS = ("wipe", "wipe_and_interrupt", "roll_back", "flip_bits", "tear_tail")
DISK_FAULTS = ("cut_power", "fill_disk_reserve", "fill_disk", "freeze_disk", "slow_disk", "fail_reads")
NETWORK_FAULTS = (
    *("partition", "isolate", "cut_one_link", "drop_outbound", "drop_inbound"),
    *("block_outbound_connections", "block_inbound_connections"),
)
RESTORE_FAULTS = frozenset({"restart_from_copies", "restore_backup"})
"""They suspend the federation, which the runner resumes."""
ARCHIVE_FAULT = "unmount_archive"
ZONE_FAILURE = "zone"
SLICE_FAILURE = "slice"
UPGRADE = "upgrade"
OUTAGE_DURATION_S = 7.0
"""Longer than the 5 s within which an upload must be refused."""
SNAPSHOT_DURATION_S = 75.0
"""Longer than the log waits for a lagging node, so the node returns behind the trim point."""


class Fault(msgspec.Struct, frozen=True):
    name: str
    ranks: list[int]
    """Positions in an order of the nodes that is drawn when the episode starts."""


class Episode(msgspec.Struct, frozen=True):
    """Faults that are injected in order, held for `duration_s`, and healed in reverse order."""

    faults: list[Fault]
    duration_s: float
    has_quorum: bool = True
    """Whether a majority of the nodes remains connected and able to store uploads."""
    is_leader_first: bool = False
    is_zone_failure: bool = False
    """Whether each fault extends to the whole zone of rank 0."""
    is_slice_failure: bool = False
    """Whether the first ranks are the three holders of the last slice."""
    first_release: Literal["oldest", "newest"] | None = None
    """In a cluster of two releases, the one whose nodes have the first ranks."""


def generate_episodes(
    node_count: int, is_isolated: bool, seed: int, only: Collection[str] = (), *, has_zones: bool = False
) -> Iterator[Episode]:
    """Return endless rounds. Each has every fault alone, random combinations, and losses of the quorum.

    A nonempty `only` keeps just the episodes that include one of these faults, or with
    `ZONE_FAILURE` those of zones. `SLICE_FAILURE` adds those of a slice, and `UPGRADE` those of a rolling
    upgrade.
    """
    generator = random.Random(seed)

    def create_round() -> list[Episode]:
        episodes = [
            *_create_minority_episodes(node_count, is_isolated, generator),
            *_create_majority_episodes(node_count, is_isolated, generator),
        ]
        generator.shuffle(episodes)
        episodes += _create_archive_episodes(node_count) + _create_history_episodes(node_count)
        episodes += _create_zone_episodes(is_isolated) * has_zones
        episodes = [
            item
            for item in episodes
            if not only
            or any(fault.name in only for fault in item.faults)
            or (item.is_zone_failure and ZONE_FAILURE in only)
        ]
        episodes += _create_slice_episodes(node_count, is_isolated) * (SLICE_FAILURE in only)
        return episodes + _create_upgrade_episodes(node_count, is_isolated) * (UPGRADE in only)

    if not (first_round := create_round()):
        raise ValueError(f"no episode includes any of the faults {sorted(only)}")
    return itertools.chain(first_round, itertools.chain.from_iterable(iter(create_round, None)))


def count_round_faults(node_count: int, is_isolated: bool, *, has_zones: bool = False) -> int:
    """Return the number of faults in one round, which no seed changes."""
    generator = random.Random(0)
    creators = (_create_minority_episodes, _create_majority_episodes)
    episodes = [item for create in creators for item in create(node_count, is_isolated, generator)]
    episodes += _create_zone_episodes(is_isolated) * has_zones
    episodes += _create_archive_episodes(node_count) + _create_history_episodes(node_count)
    return sum(len(item.faults) for item in episodes)


def _create_zone_episodes(is_isolated: bool) -> list[Episode]:
    """A zone fails and returns. In every other episode it has etcd's leader."""
    names = ("kill", "pause", "wipe") + ("isolate", "partition", "cut_power") * is_isolated
    return [
        Episode([Fault(name, [0])], OUTAGE_DURATION_S, is_leader_first=index % 2 == 0, is_zone_failure=True)
        for index, name in enumerate(names)
    ]


def _create_slice_episodes(node_count: int, is_isolated: bool) -> list[Episode]:
    """All holders of a slice fail, and then as many stand-ins as a minority allows."""
    pairs = [("kill", "pause_server"), ("pause", "kill"), ("wipe", "terminate"), ("pause_etcd", "flip_bits")]
    if is_isolated:
        pairs += [
            ("isolate", "fail_reads"),
            ("fill_disk", "drop_inbound"),
            ("freeze_disk", "cut_power"),
            ("kill", "freeze_disk"),
        ]
    holders, others = [0, 1, 2], list(range(3, node_count // 2))
    return [
        Episode(
            [Fault(first, holders), *[Fault(second, others)] * bool(others)],
            OUTAGE_DURATION_S,
            is_slice_failure=True,
        )
        for first, second in pairs
        if len(holders) <= node_count // 2
    ]


def _create_upgrade_episodes(node_count: int, is_isolated: bool) -> list[Episode]:
    """A majority upgrades and returns, and then all upgrade. Nodes of both releases fail in between."""
    minority, crash = list(range(node_count // 2)), "cut_power" if is_isolated else "kill"
    upgrade = Episode([Fault(UPGRADE, [0])], 0, first_release="oldest")
    return [
        *[upgrade] * len(minority),
        Episode([Fault("wipe", minority)], 1, first_release="newest"),
        upgrade,
        Episode([Fault("wipe", minority)], 1, first_release="oldest"),
        Episode([Fault(crash, minority)], 1, is_leader_first=True),
        *[Episode([Fault("downgrade", [0])], 0, first_release="newest")] * (len(minority) + 1),
        *[upgrade] * node_count,
        Episode([Fault("finalize", []), Fault(crash, minority)], 1, is_leader_first=True),
        Episode([Fault("wipe", minority)], 1),
    ]


def _create_archive_episodes(node_count: int) -> list[Episode]:
    outage, all_nodes = Fault(ARCHIVE_FAULT, []), list(range(node_count))
    return [
        Episode([outage], OUTAGE_DURATION_S),
        Episode([outage, Fault("restart", all_nodes[: node_count // 2])], 1, is_leader_first=True),
        Episode([Fault("restore_backup", all_nodes)], OUTAGE_DURATION_S, has_quorum=False),
    ]


def _create_history_episodes(node_count: int) -> list[Episode]:
    """A running node finds the damage, and then one that starts with it."""
    minority = list(range(node_count // 2))
    damage = Fault("damage_history", minority)
    return [Episode([damage], 1), Episode([damage, Fault("kill", minority)], 1, is_leader_first=True)]


def _create_minority_episodes(node_count: int, is_isolated: bool, generator: random.Random) -> list[Episode]:
    minority = list(range((node_count - 1) // 2))
    local_names = PROCESS_FAULTS + DATA_FAULTS + DISK_FAULTS * is_isolated
    network_names = NETWORK_FAULTS * is_isolated
    fault_lists = [[Fault(name, minority)] for name in (*local_names, *network_names)]
    fault_lists.append([Fault("skew_clock", list(range(node_count)))])
    for _ in range(len(fault_lists) // 3):
        faults = [Fault("skew_clock", generator.sample(range(node_count), generator.randint(1, node_count)))]
        if network_names:
            ranks = generator.sample(minority, generator.randint(1, len(minority)))
            faults.append(Fault(generator.choice(network_names), ranks))
        fault_lists.append(faults + [Fault(generator.choice(local_names), [rank]) for rank in minority])
    episodes = [
        Episode(faults, generator.uniform(1, 6), is_leader_first=generator.random() < 0.6)
        for faults in fault_lists
    ]
    long_faults = [Fault(name, [rank]) for rank, name in zip(minority, itertools.cycle(("pause", "kill")))]
    return [*episodes, Episode(long_faults, SNAPSHOT_DURATION_S)]


def _create_majority_episodes(node_count: int, is_isolated: bool, generator: random.Random) -> list[Episode]:
    all_nodes = list(range(node_count))
    minority, majority = all_nodes[: node_count // 2], all_nodes[node_count // 2 :]
    crash = "cut_power" if is_isolated else "kill"
    fault_lists = [
        *([Fault(name, majority)] for name in (crash, "pause", "pause_etcd")),
        [Fault(crash, all_nodes)],
        [Fault("wipe", minority), Fault(crash, majority)],
        [Fault("roll_back", minority), Fault(crash, majority)],
        [Fault("wipe", minority), Fault("restart_from_copies", majority)],
        [Fault("restart_from_copies", all_nodes)],
    ]
    if is_isolated:
        fault_lists += [[Fault(name, all_nodes)] for name in ("split_all", "fill_disk_reserve", "fill_disk")]
        fault_lists.append([Fault("freeze_disk", majority)])
    episodes = [
        Episode(faults, OUTAGE_DURATION_S, has_quorum=False, is_leader_first=generator.random() < 0.5)
        for faults in fault_lists
    ]
    # Nodes that cannot read still store uploads.
    return episodes + [Episode([Fault("fail_reads", all_nodes)], OUTAGE_DURATION_S)] * is_isolated
