from types import SimpleNamespace

import msgspec
import numpy as np

from fedkin.server.slices.cache import SliceCache
from fedkin.server.slices.holder import SliceHolder
from fedkin.server.slices.messages import UNCOMMITTED_UPLOAD_ID, BlendInputs, SliceRequest


async def test_node_behind_the_log_finds_a_slice_that_arrives_while_it_waits():
    own, neighbor = (np.full(64, value, np.uint8) for value in (1, 3))
    cache = SliceCache(1000)

    async def wait_for_position(position):
        cache.put_slice(b"neighbor", 0, neighbor, is_committed=False)
        raise TimeoutError

    context = SimpleNamespace(
        cache=cache,
        check_serving=lambda: None,
        ledger=SimpleNamespace(wait_for_position=wait_for_position),
        replica=SimpleNamespace(find_uploads=lambda upload_ids: []),
        registry=SimpleNamespace(runtimes={"demand": None}),
    )
    holder = SliceHolder(context, SimpleNamespace(is_congested=False))
    inputs = BlendInputs([b"neighbor"], [UNCOMMITTED_UPLOAD_ID, 7], [0.5, 0.5], 9)
    request = SliceRequest("demand", b"own", [0], 0, [0], msgspec.msgpack.encode(inputs), load_timeout_s=1)

    prepared = await holder.prepare_slices(request, [own])

    assert prepared.reply.missing_inputs == []
    assert [data.tolist() for data in prepared.inputs[0]] == [own.tolist(), neighbor.tolist()]
