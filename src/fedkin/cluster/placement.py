"""Pure decisions on which node caches and blends each slice.

Node i stores slice i in its fragment and caches it. The next nodes in the ring are its standbys and cache
it too, so that a failure needs no decoding.
"""

from collections.abc import Collection, Mapping

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.peers import PeerStatus
from fedkin.ledger.durability import get_quorum_size


def get_copy_count(node_count: int) -> int:
    """Return how many nodes cache each slice.

    Up to five nodes, every minority leaves a copy. Above that, memory and traffic would be too high.
    See journal/overload.md.
    """
    return get_quorum_size(node_count) if node_count <= 5 else 2


def get_cached_slices(node_index: int, node_count: int) -> list[int]:
    """Return the slices that a node caches, its own first."""
    return [(node_index - offset) % node_count for offset in range(get_copy_count(node_count))]


def get_caching_nodes(slice_index: int, node_count: int) -> list[int]:
    """Return the owner of a slice, then its standbys."""
    return [(slice_index + offset) % node_count for offset in range(get_copy_count(node_count))]


def rank_blenders(
    slice_index: int, node_count: int, statuses: Mapping[int, PeerStatus], slow_nodes: Collection[int]
) -> list[int]:
    """Return the nodes in `statuses` to ask for a slice, best first.

    If no caching node is ready, the next ready node in the ring takes over and decodes the slice.
    A cold node is left out while a warm one is ready, since it would first load every input over the network.
    """
    candidates = [index for index in get_caching_nodes(slice_index, node_count) if index in statuses]
    if not any(statuses[index].is_ready for index in candidates):
        successor = min(
            statuses, key=lambda index: (not statuses[index].is_ready, (index - slice_index) % node_count)
        )
        candidates = list(dict.fromkeys([*candidates, successor]))
    warm_candidates = [
        index
        for index in candidates
        if statuses[index].is_ready and slice_index in statuses[index].warm_slices
    ]
    return sorted(
        warm_candidates or candidates,
        key=lambda index: (
            not statuses[index].is_ready,
            slice_index not in statuses[index].warm_slices,
            index in slow_nodes,
        ),
    )


def choose_blender(
    slice_index: int, config: NodeConfig, statuses: Mapping[int, PeerStatus], slow_nodes: Collection[int]
) -> int:
    """Return the best node for a slice. The coordinator takes each that it caches, which saves a transfer."""
    candidates = rank_blenders(slice_index, config.node_count, statuses, slow_nodes)
    is_local = (
        config.node_index in candidates
        and config.node_index not in slow_nodes
        and slice_index in statuses[config.node_index].warm_slices
    )
    return config.node_index if is_local else candidates[0]


def is_replaceable(node_index: int, node_count: int, statuses: Mapping[int, PeerStatus]) -> bool:
    """Whether the node is not the only one to ask for any slice."""
    return all(rank_blenders(index, node_count, statuses, ()) != [node_index] for index in range(node_count))


def list_assigned_slices(node_index: int, node_count: int, statuses: Mapping[int, PeerStatus]) -> list[int]:
    """Return the slices that a node caches, and those that it has taken over."""
    own_slices = get_cached_slices(node_index, node_count)
    if node_index not in statuses or not statuses[node_index].is_ready:
        return own_slices
    return own_slices + [
        index
        for index in range(node_count)
        if index not in own_slices and rank_blenders(index, node_count, statuses, ())[0] == node_index
    ]
