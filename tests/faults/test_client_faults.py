"""Faults of the real client, in child processes, with its requests recorded by the proxy."""

from pathlib import Path

import msgspec

from faults.checker import check_history
from faults.history import Completion, Operation, load_history
from faults.library_traffic import FaultyClient
from faults.proxy import run_proxy
from faults.traffic import TrafficSettings, open_traffic
from fedkin.testing import LocalCluster

KILL_COUNT = 30


async def test_client_that_is_killed_or_copied_keeps_every_promise(tmp_path: Path) -> None:
    path = tmp_path / "history.jsonl"
    with LocalCluster(1) as cluster:
        async with (
            open_traffic(cluster.admin, TrafficSettings(client_count=1), path) as traffic,
            run_proxy(traffic.recorder, seed=1) as endpoints,
        ):
            credentials = msgspec.structs.replace(traffic.credentials[0], endpoints=endpoints)
            client = FaultyClient(traffic.recorder, credentials, tmp_path, seed=1)
            await client.sync()
            await client.sync()
            for step in range(1, KILL_COUNT + 1):
                await client.kill_during_sync(client.line_count * step // KILL_COUNT)
                await client.sync()
            await client.lose_state()
            await client.sync()
            operations = load_history([path]).select_events(Operation)
            assert "sequence_conflict" not in {operation.error for operation in operations}

            await client.run_two_copies()
            await client.sync()
            await traffic.read_back()
    history = load_history([path])
    assert check_history(history) == []
    assert len(history.select_events(Completion)) >= KILL_COUNT + 7
