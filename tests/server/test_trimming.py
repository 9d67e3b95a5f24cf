"""Which node trims the log, and when."""

import asyncio
from types import SimpleNamespace

from fedkin.cluster.network.peers import PeerStatus
from fedkin.ledger.state import create_state
from fedkin.server.maintenance import ledger_tasks


async def list_trimmed_positions(monkeypatch, first_status, interval_count):
    """Run node 1 of 3. Nodes 1 and 2 sync one more position in each trim interval, and node 0 none."""
    statuses, positions = {0: first_status}, []

    async def advance_interval(delay_s):
        position = statuses.get(1, PeerStatus()).synced_position + 1
        if position > interval_count:
            raise TimeoutError
        statuses[1] = statuses[2] = PeerStatus(is_serving=True, has_quorum=True, synced_position=position)

    async def trim(position):
        positions.append(position)

    context = SimpleNamespace(
        config=SimpleNamespace(node_index=1, node_count=3),
        state=create_state(3),
        ledger=SimpleNamespace(log=SimpleNamespace(trim=trim)),
        peers=SimpleNamespace(
            get_status=statuses.get,
            get_serving_nodes=lambda: {index: each for index, each in statuses.items() if each.is_serving},
        ),
    )
    monkeypatch.setattr(ledger_tasks, "asyncio", SimpleNamespace(sleep=advance_interval))
    (error,) = await asyncio.gather(ledger_tasks.trim_log(context), return_exceptions=True)
    assert isinstance(error, TimeoutError)
    return positions


async def test_next_node_trims_if_the_first_cannot_reach_the_log(monkeypatch):
    assert await list_trimmed_positions(monkeypatch, PeerStatus(is_serving=True, has_quorum=True), 30) == []
    assert await list_trimmed_positions(monkeypatch, PeerStatus(is_serving=True), 30) == list(range(1, 20))


async def test_log_is_kept_for_a_limited_time_while_a_node_restores_a_snapshot(monkeypatch):
    """Otherwise a snapshot that takes longer than the log's window is behind the trim point, every time."""
    status = PeerStatus(is_restoring=True)
    assert await list_trimmed_positions(monkeypatch, status, 300) == []
    assert (await list_trimmed_positions(monkeypatch, status, 400))[-1] == 389
