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


def start_assembly(monkeypatch, runtimes, node_count=3, **link_attributes):
    """Return an assembly of one row with one input for each of `runtimes`, and the list of its calls."""

    def create_rows(plans):
        return BlendRows(np.ones(len(plans), int), np.zeros(len(plans), UPLOAD_DTYPE), np.ones(len(plans)))

    monkeypatch.setattr("fedkin.server.sync.assembly.create_rows", create_rows)
    calls, statuses = [], dict.fromkeys(range(node_count), PeerStatus())
    peers = SimpleNamespace(
        get_serving_nodes=lambda: statuses, cross_zone_nodes=(), round_trips_s=[0] * node_count
    )
    context = SimpleNamespace(
        state=create_state(node_count), peers=peers, config=SimpleNamespace(node_index=0)
    )
    links = Mock(
        blends=[SimpleNamespace(submit_call=lambda call, key: calls.append(call))] * node_count,
        estimate_blend_delay_s=lambda node, key: 0,
        get_typical_blend_latency_s=lambda key: 0,
        **link_attributes,
    )
    assembly = Assembly(
        context,
        links,
        [BlendRow(each, SimpleNamespace(own_input=(b"", 0, 0)), row) for row, each in enumerate(runtimes)],
        range(node_count),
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


def test_next_holder_gets_only_the_open_rows_of_many_federations(monkeypatch):
    assembly, calls = start_assembly(monkeypatch, [Runtime(1024) for _ in range(7)])
    answer_call(calls[0], 1, [0, 1, 0, 1, 0, 0, 1])
    assert not assembly.wait_for_replies(0)
    answer_call(calls[1], 2, [0, 1, 0])
    assert assembly.wait_for_replies()
    values = {row.waiter: set(model.payload.tolist()) for row, model in assembly.join_slices()}
    assert values == {0: {1}, 1: {2}, 2: {1}, 4: {1}, 5: {1}, 6: {2}}
    assert [[row.waiter for row in each.rows] for each in assembly.split_open_rows()] == [[3]]


def test_separated_row_requests_only_its_open_slice(monkeypatch):
    assembly, calls = start_assembly(monkeypatch, [Runtime(2**16), Runtime(2**16)], node_count=15)
    for call in calls:
        answer_call(call, call.request.slice_index, [0, call.request.slice_index == 1])
    assert assembly.wait_for_replies()
    ((_, first),), (separated,) = assembly.join_slices(), assembly.split_open_rows()
    del assembly, calls[:]
    separated.send_requests()
    (call,) = calls
    answer_call(call, 1, [0])
    ((_, second),) = separated.join_slices()
    assert second.digest == first.digest and set(second.payload.tolist()) == set(range(5))


def test_late_holders_are_not_hedged_without_a_budget(monkeypatch):
    assembly, calls = start_assembly(monkeypatch, [Runtime(1024)], try_hedge=lambda now: False)
    assert not assembly.wait_for_replies(time.monotonic() + 0.3)
    assert len(calls) == 1
