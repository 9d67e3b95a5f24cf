"""Starts a released cluster whose last nodes have failed."""


def start_with_fault(cluster, fault):
    """Return the largest minority, which is "down", "wiped", or intact with the fault "none"."""
    node_count = cluster.node_count
    minority = range(node_count // 2 + 1, node_count)
    for index in range(node_count):
        if fault == "wiped" and index in minority:
            cluster.wipe_node(index)
        if fault != "down" or index not in minority:
            cluster.start_node(index, wait=False)
    cluster.wait_until_ready(range(node_count // 2 + 1))
    return minority
