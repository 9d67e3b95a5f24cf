"""A round that has waited for a processor delays the next one, but not without a limit."""

import asyncio

from fedkin.server.sync import round_gate
from fedkin.server.sync.round_gate import RoundGate


async def test_gate_stays_closed_only_after_a_preparation_that_waited(monkeypatch):
    monkeypatch.setattr(round_gate, "FAILURE_TIMEOUT_S", 3600)
    idle, starved = RoundGate(), RoundGate()
    tasks = [asyncio.create_task(gate.wait_until_open()) for gate in (idle, starved)]
    await asyncio.to_thread(starved.record_preparation, 1800)
    await asyncio.to_thread(idle.record_preparation, 0.0)
    done, _ = await asyncio.wait(tasks, timeout=60, return_when=asyncio.FIRST_COMPLETED)
    assert done == {tasks[0]}
    starved.open()
    await asyncio.wait_for(tasks[1], 60)


async def test_round_that_hangs_does_not_close_the_gate_forever():
    await asyncio.wait_for(RoundGate().wait_until_open(), 60)
