"""Which node trims the log, and when."""

import asyncio
import errno
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from fedkin.cluster.etcd.maintenance import EtcdMaintenance
from fedkin.cluster.network.peers import PeerStatus
from fedkin.ledger.etcd.connection import EtcdError
from fedkin.ledger.state import create_state
from fedkin.server.maintenance import trimming

SERVING = PeerStatus(is_serving=True, has_joined=True, has_quorum=True)


@pytest.fixture
def list_trimmed_positions(monkeypatch, tmp_path):
    async def run_trimmer(
        first_status,
        interval_count,
        own_status=SERVING,
        standby_status=SERVING,
        usage_per_position=0.0,
        missed_positions=(),
    ):
        """Run node 1 of 3. Nodes 1 and 2 sync one more position in each trim interval, and node 0 none."""
        statuses, positions = {0: first_status, 1: own_status}, []

        async def trim(position):
            assert position <= trimming.read_trim_bound(tmp_path)
            positions.append(position)

        context = SimpleNamespace(
            config=SimpleNamespace(node_index=1, data_path=tmp_path),
            state=create_state(3),
            ledger=SimpleNamespace(log=SimpleNamespace(trim=trim)),
            peers=SimpleNamespace(
                get_status=statuses.get,
                get_statuses=statuses.copy,
                get_inactive_statuses=lambda: {0: standby_status},
                node_count=3,
            ),
        )
        trimmer = trimming.LogTrimmer(
            context, lambda: usage_per_position * (statuses[1].synced_position - max(positions, default=0))
        )

        async def advance_time(delay_s):
            statuses[1] = statuses[2] = replace(
                statuses[1], permitted_trim_position=trimmer.permitted_position
            )
            await asyncio.sleep(0)
            if delay_s == trimming.TRIM_INTERVAL_S:
                if (position := statuses[1].synced_position + 1) > interval_count:
                    raise TimeoutError
                statuses[1] = statuses[2] = replace(statuses[1], synced_position=position)
                statuses[0] = PeerStatus() if position in missed_positions else first_status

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
    assert await list_trimmed_positions(status, 45, usage_per_position=0.01) == []
    assert await list_trimmed_positions(status, 70, usage_per_position=0.01) != []


@pytest.mark.parametrize("missed_positions", [[40], range(0, 300, 20)])
async def test_missed_status_of_a_restoring_node_does_not_fill_the_log(
    list_trimmed_positions, missed_positions
):
    """The quota holds 100 positions."""
    positions = await list_trimmed_positions(
        PeerStatus(is_restoring=True), 80, usage_per_position=0.01, missed_positions=missed_positions
    )
    assert positions and positions[-1] > 30


@pytest.mark.parametrize(
    ("errors", "failure_count", "expected_usage"), [([], 1, 0.25), ([], 2, 1), (["alarm:NOSPACE"], 0, 1)]
)
async def test_quota_usage_counts_the_used_pages_of_a_member_that_accepts_writes(
    errors, failure_count, expected_usage
):
    member = Mock(call=AsyncMock(return_value=SimpleNamespace(alarms=[])))
    maintenance = EtcdMaintenance(Mock(etcd_quota_bytes=1000, node_index=0), member, Mock())
    await maintenance._reclaim_space(SimpleNamespace(db_size=700, db_size_in_use=250, errors=errors))
    member.call.side_effect = EtcdError("member", "Maintenance/Status", "no reply", was_sent=True)
    for _ in range(failure_count):
        with pytest.raises(EtcdError):
            await maintenance.get_status()
    assert maintenance.quota_usage == expected_usage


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first trim follows the wait by 60 s")
async def test_log_with_a_small_quota_is_trimmed_before_it_is_full(list_trimmed_positions):
    """The quota holds 20 positions, and a stopped node makes the log keep 12."""
    assert await list_trimmed_positions(PeerStatus(is_restoring=True), 20, usage_per_position=0.05) != []
