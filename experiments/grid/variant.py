"""Runs a node with one decision of the sync path reversed. All nodes of a cluster need the same variant.

    python experiments/grid/variant.py NAME serve --config node.toml

Pass the same words as `node_command` to `LocalCluster`. `two_slices` needs new data directories.
journal/grid.md has the results.
"""

import sys

import numpy as np

from fedkin.cli import main
from fedkin.server.kernels import compile_kernels


def two_slices():
    """Five nodes hold half of each upload and parity, instead of full copies."""
    from fedkin.ledger.placement import grid

    grid.MIN_HOLDER_COUNT = 2
    grid.get_grid.cache_clear()


def no_pacing():
    """A round starts as soon as a slot is free."""
    from fedkin.server.sync.coordinator import Coordinator

    async def return_at_once(coordinator, previous_round):
        pass

    Coordinator._collect_rows = return_at_once


def short_switch_interval():
    """A thread that waits for the GIL takes it after 0.5 ms, as in 0.2.0, instead of 5 ms."""
    sys.setswitchinterval(0.0005)


def one_store_channel():
    """A link sends its next frame only after the reply to the last one."""
    from fedkin.server.sync import links

    links.STORE_CHANNEL_COUNT = 1


def no_spare_replies():
    """A round has the least parity with which it is durable, and so needs nearly every node."""
    from fedkin.ledger.placement.grid import Grid, create_node_mask

    def choose_least_parity(grid, targets):
        return next(
            count for count in grid.parity_counts if grid.is_durable(create_node_mask(targets), count)
        )

    Grid.choose_parity_count = choose_least_parity


def held_inputs():
    """With full copies, a neighbor whose latest upload is still in flight contributes its previous one."""
    from fedkin.server.node import Node
    from fedkin.server.sync import round as round_module
    from fedkin.storage.key_table import KEY_DTYPE

    nodes, previous_uploads = [], {}
    handle_applied, plan_blend = Node.handle_applied, round_module.plan_blend

    def record_previous_upload(node, record, outcome):
        nodes[:] = [node]
        if upload := outcome.displaced_upload:
            previous_uploads[upload.federation, upload.client_id] = upload
        handle_applied(node, record, outcome)

    def plan_with_held_inputs(*arguments):
        if (plan := plan_blend(*arguments)) and plan.neighbors:
            keys = np.frombuffer(b"".join(upload.attempt_id for upload in plan.neighbors), KEY_DTYPE)
            for index in np.flatnonzero(nodes[0].context.fragments.get_sizes(keys) == 0):
                upload = plan.neighbors[index]
                plan.neighbors[index] = previous_uploads.get((upload.federation, upload.client_id), upload)
        return plan

    Node.handle_applied, round_module.plan_blend = record_previous_upload, plan_with_held_inputs


if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1] not in globals():
        sys.exit(__doc__)
    compile_kernels()
    globals()[sys.argv.pop(1)]()
    main()
