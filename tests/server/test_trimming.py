"""Which node trims the log, and when."""

import asyncio
import errno
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from fedkin.cluster.network.peers import PeerStatus
from fedkin.ledger.state import create_state
from fedkin.server.maintenance import trimming

SERVING = PeerStatus(is_serving=True, has_joined=True, has_quorum=True)


@pytest.fixture
def list_trimmed_positions(monkeypatch, tmp_path):
    async def run_trimmer(
        first_status, interval_count, own_status=SERVING, standby_status=SERVING, interval_bytes=0
    ):
        """Run node 1 of 3. Nodes 1 and 2 sync one more position in each trim interval, and node 0 none."""
        statuses, positions = {0: first_status, 1: own_status}, []

        async def trim(position):
            assert position <= trimming.read_trim_bound(tmp_path)
            positions.append(position)

        context = SimpleNamespace(
            config=SimpleNamespace(node_index=1, data_path=tmp_path, etcd_quota_bytes=1000),
            state=create_state(3),
            ledger=SimpleNamespace(log=SimpleNamespace(trim=trim), applied_bytes=10**6),
            peers=SimpleNamespace(
                get_status=statuses.get,
                get_statuses=statuses.copy,
                get_inactive_statuses=lambda: {0: standby_status},
                node_count=3,
            ),
        )
        trimmer = trimming.LogTrimmer(context)

        async def advance_time(delay_s):
            statuses[1] = statuses[2] = replace(
                statuses[1], permitted_trim_position=trimmer.permitted_position
            )
            await asyncio.sleep(0)
            if delay_s == trimming.TRIM_INTERVAL_S:
                if (position := statuses[1].synced_position + 1) > interval_count:
                    raise TimeoutError
                statuses[1] = statuses[2] = replace(statuses[1], synced_position=position)
                context.ledger.applied_bytes += interval_bytes

        to_thread = AsyncMock(side_effect=lambda function, *arguments: function(*arguments))
        module = SimpleNamespace(sleep=advance_time, to_thread=to_thread, TaskGroup=asyncio.TaskGroup)
        monkeypatch.setattr(trimming, "asyncio", module)
        with pytest.RaisesGroup(TimeoutError):
            await trimmer.run()
        return positions

    return run_trimmer


async def test_next_node_trims_if_the_first_cannot_reach_the_log(list_trimmed_positions):
    assert await list_trimmed_positions(SERVING, 30) == []
    assert await list_trimmed_positions(replace(SERVING, has_quorum=False), 30) == list(range(1, 20))


async def test_log_is_kept_for_a_limited_time_while_a_node_restores_a_snapshot(list_trimmed_positions):
    """Otherwise a snapshot that takes longer than the log's window is behind the trim point, every time."""
    status = PeerStatus(is_restoring=True)
    assert await list_trimmed_positions(status, 300) == []
    assert (await list_trimmed_positions(status, 400))[-1] == 389


async def test_log_is_not_kept_for_a_restoring_node_until_it_exceeds_the_quota(list_trimmed_positions):
    status = PeerStatus(is_restoring=True)
    assert await list_trimmed_positions(status, 45, interval_bytes=10) == []
    assert await list_trimmed_positions(status, 70, interval_bytes=10) != []


async def test_log_is_kept_while_a_standby_restores_a_snapshot(list_trimmed_positions):
    status, standby_status = replace(SERVING, has_quorum=False), PeerStatus(is_restoring=True)
    assert await list_trimmed_positions(status, 300, standby_status=standby_status) == []


async def test_nodes_that_have_joined_trim_before_they_serve(list_trimmed_positions):
    assert await list_trimmed_positions(PeerStatus(), 30, PeerStatus(has_joined=True)) == list(range(1, 20))


async def test_log_is_not_trimmed_until_a_quorum_has_saved_the_bound(list_trimmed_positions, monkeypatch):
    monkeypatch.setattr(trimming, "write_atomically", Mock(side_effect=OSError(errno.EIO, "write error")))
    assert await list_trimmed_positions(PeerStatus(), 30) == []


def test_unreadable_trim_bound_accepts_no_peer(tmp_path):
    assert trimming.read_trim_bound(tmp_path) == 0
    (tmp_path / "trim-bound.1").write_bytes(bytes(3))
    assert trimming.read_trim_bound(tmp_path) == 2**62


async def test_second_node_trims_although_the_first_seems_healthy(list_trimmed_positions, monkeypatch):
    monkeypatch.setattr(trimming, "_REPETITION_INTERVAL_S", 1e-9)
    assert (await list_trimmed_positions(SERVING, 30))[-1] == 19
