"""An assembly with scripted holders: the memory of its models, and the rows that a shared one leaves open."""

import ctypes
import time
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np

from fedkin.cluster.network.peers import PeerStatus
from fedkin.ledger.state import create_state
from fedkin.server.holder.frames import UPLOAD_DTYPE, BlendRows
from fedkin.server.sync.assembly import Assembly, BlendRow
from tests.server.test_round_queue import Runtime


def start_assembly(monkeypatch, runtimes):
    """Return an assembly of one row with one input for each of `runtimes`, and the list of its calls."""

    def create_rows(plans):
        return BlendRows(np.ones(len(plans), int), np.zeros(len(plans), UPLOAD_DTYPE), np.ones(len(plans)))

    monkeypatch.setattr("fedkin.server.sync.assembly.create_rows", create_rows)
    calls, statuses = [], dict.fromkeys(range(3), PeerStatus())
    peers = SimpleNamespace(get_serving_nodes=lambda: statuses, cross_zone_nodes=(), round_trips_s=[0] * 3)
    context = SimpleNamespace(state=create_state(3), peers=peers, config=SimpleNamespace(node_index=0))
    links = Mock(
        blends=[SimpleNamespace(submit_call=lambda call, key: calls.append(call))] * 3,
        estimate_blend_delay_s=lambda node, key: 0,
        get_typical_blend_latency_s=lambda key: 0,
    )
    assembly = Assembly(
        context,
        links,
        [BlendRow(each, SimpleNamespace(own_input=(b"", 0, 0)), row) for row, each in enumerate(runtimes)],
        range(3),
    )
    assembly.send_requests()
    return assembly, calls


def answer_call(call, value, states):
    for address, size in zip(call.request.outputs.tolist(), call.request.slice_sizes.tolist(), strict=True):
        ctypes.memset(address, value, size)
    call.on_reply(np.array(states, np.uint8))


def test_model_does_not_refer_to_the_other_models_of_its_round(monkeypatch):
    assembly, (call,) = start_assembly(monkeypatch, [Runtime(1024)] * 8)
    answer_call(call, 1, [0] * 8)
    assert assembly.wait_for_replies()
    for _, model in assembly.join_slices():
        assert model.payload.tolist() == [1] * 1024 and model.payload.base.nbytes < 2 * 1024


def test_late_holder_does_not_write_to_a_model_that_another_one_has_blended(monkeypatch):
    assembly, calls = start_assembly(monkeypatch, [Runtime(1024)])
    while len(calls) < 2:
        assert not assembly.wait_for_replies(time.monotonic() + 0.01)
    answer_call(calls[1], 1, [0])
    ((_, model),) = assembly.join_slices()
    answer_call(calls[0], 2, [0])
    assert model.payload.tolist() == [1] * 1024


def test_shared_assembly_returns_its_complete_rows_and_separates_the_others_by_federation(monkeypatch):
    first, second, third = Runtime(100), Runtime(5000), Runtime(900)
    assembly, calls = start_assembly(monkeypatch, [first, first, second, second, third])
    answer_call(calls[0], 1, [0, 0, 0, 1, 1])
    assert assembly.wait_for_replies()
    assert [(row.waiter, len(model.payload)) for row, model in assembly.join_slices()] == [
        (0, 100),
        (1, 100),
        (2, 5000),
    ]
    separate_blends = assembly.split_open_rows()
    assert [[row.waiter for row in each.rows] for each in separate_blends] == [[3], [4]]
    separate_blends[0].send_requests()
    assert [call.request.may_load for call in calls] == [False, True]
