from types import SimpleNamespace

import msgspec
import numpy as np

from fedkin.protocol.schema import Schema
from fedkin.server.slices.cache import SliceCache
from fedkin.server.slices.messages import UNCOMMITTED_UPLOAD_ID, BlendInputs, SliceRequest
from fedkin.server.slices.worker import SliceWorker


async def test_node_behind_the_log_blends_a_slice_that_arrives_while_it_waits():
    own, neighbor = (np.full(16, value, np.float32).view(np.uint8) for value in (1, 3))
    runtime = SimpleNamespace(schema=Schema.from_parameters({"weights": own.view(np.float32)}), slice_size=64)
    cache, handlers = SliceCache(1000, node_count=3), {}

    async def wait_for_position(position):
        cache.put_slice(b"neighbor", 0, neighbor, is_committed=False)
        raise TimeoutError

    context = SimpleNamespace(
        cache=cache,
        check_serving=lambda: None,
        peers=SimpleNamespace(register=handlers.__setitem__),
        ledger=SimpleNamespace(wait_for_position=wait_for_position),
        replica=SimpleNamespace(find_uploads=lambda upload_ids: []),
        registry=SimpleNamespace(runtimes={"demand": runtime}, get_runtime=lambda name: runtime),
    )
    SliceWorker(context, SimpleNamespace(is_congested=False))
    inputs = BlendInputs([b"own", b"neighbor"], [UNCOMMITTED_UPLOAD_ID, 7], [0.5, 0.5], 9, load_timeout_s=1)
    request = SliceRequest("demand", b"own", [0], 0, [0], msgspec.Raw(msgspec.msgpack.encode(inputs)))

    reply, buffers = await handlers[SliceRequest](request, [own])

    assert reply.missing_inputs == []
    assert buffers[0].view(np.float32).tolist() == [2] * 16
