"""Pure decisions on which node caches and blends each slice.

Node i stores slice i in its fragment and caches it. Node i + 1 is its standby and caches it too, so the
failure of a node needs no decoding.
"""

from collections.abc import Collection, Mapping

from fedkin.cluster.peers import PeerStatus


def get_cached_slices(node_index: int, node_count: int) -> list[int]:
    """Return the slices that a node caches, its own first."""
    return list(dict.fromkeys([node_index, (node_index - 1) % node_count]))


def get_caching_nodes(slice_index: int, node_count: int) -> list[int]:
    """Return the owner of a slice, then its standby."""
    return list(dict.fromkeys([slice_index, (slice_index + 1) % node_count]))


def rank_blenders(
    slice_index: int, node_count: int, statuses: Mapping[int, PeerStatus], slow_nodes: Collection[int]
) -> list[int]:
    """Return the nodes in `statuses` to ask for a slice, best first.

    If neither caching node is there, the next node in the ring takes over and decodes what it needs.
    """
    candidates = [index for index in get_caching_nodes(slice_index, node_count) if index in statuses]
    if not candidates:
        return [min(statuses, key=lambda index: (index - slice_index) % node_count)]
    return sorted(
        candidates, key=lambda index: (slice_index not in statuses[index].warm_slices, index in slow_nodes)
    )
