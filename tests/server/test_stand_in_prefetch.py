"""The prefetcher runs on the data loop, while the main loop changes the ledger state."""

from types import SimpleNamespace

import numpy as np

from fedkin.ledger.placement.grid import get_grid
from fedkin.server.holder.frames import UPLOAD_DTYPE
from fedkin.server.stand_ins.decoder import find_configuration
from fedkin.server.stand_ins.parts import Part
from fedkin.server.stand_ins.prefetch import Prefetcher


async def test_prefetch_skips_a_part_whose_layout_is_replaced_after_the_check_for_holders():
    grid, part, requested_parts = get_grid(9), Part(0, 0, 256, 64, 128), []
    cluster = SimpleNamespace(configuration=SimpleNamespace(grid=grid, layout_tag=part.layout_tag))
    cluster.list_configurations = lambda: [cluster.configuration]
    uploads = np.zeros(1, UPLOAD_DTYPE)
    uploads["upload_id"] = 1
    shapes = SimpleNamespace(get_upload_indexes=lambda keys: np.zeros(len(keys), np.int64))
    runtime = SimpleNamespace(latest_count=1, latest_uploads=uploads, shapes=shapes)
    context = SimpleNamespace(
        grid=grid,
        state=SimpleNamespace(cluster=cluster),
        peers=SimpleNamespace(get_serving_nodes=dict, is_alive=lambda node: False),
        registry=SimpleNamespace(find_runtime=lambda federation_id: runtime),
    )

    def request_entries(part, attempt_ids):
        requested_parts.append(part)
        cluster.configuration = SimpleNamespace(grid=grid, layout_tag=64)  # The main loop seals a resize.
        find_configuration(context, part.layout_tag, part.slice_index)
        return []

    prefetcher = Prefetcher(context, request_entries, lambda federation_id, part: True, lambda: 2**20)
    prefetcher.record_use(1, 0, part)
    await prefetcher.load_new_uploads()
    await prefetcher.load_new_uploads()
    assert requested_parts == [part]
