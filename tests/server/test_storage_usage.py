"""The shares of nearly full disks, without a periodic refresh."""

from types import SimpleNamespace

import pytest

from fedkin.protocol.messages import FederationSettings
from fedkin.server.state.storage_usage import StorageUsage, _exclude_pending_uploads


def create_runtime(federation_id, upload_count):
    federation = SimpleNamespace(
        name=f"federation-{federation_id}",
        federation_id=federation_id,
        settings=FederationSettings(),
        retention=SimpleNamespace(upload_horizon=0),
        lifecycle=SimpleNamespace(imported=None),
        table=SimpleNamespace(upload_count=upload_count),
    )
    return SimpleNamespace(federation=federation, schema=SimpleNamespace(size_bytes=1000))


def test_refusal_by_share_ends_as_soon_as_a_quorum_has_space():
    small, large = create_runtime(1, 10), create_runtime(2, 90)
    space = SimpleNamespace(size_bytes=100_000, available_bytes=0)
    statuses = {index: SimpleNamespace(disk_usage=1.0) for index in range(3)}
    usage = StorageUsage(
        SimpleNamespace(
            fragments=SimpleNamespace(space=space),
            registry=SimpleNamespace(runtimes={1: small, 2: large}),
            peers=SimpleNamespace(get_serving_nodes=lambda: statuses),
            state=SimpleNamespace(cluster=SimpleNamespace(node_count=3)),
            config=SimpleNamespace(node_index=0),
        )
    )
    assert "nearly full" in usage.find_refusal(large)
    assert usage.find_refusal(small) is None
    space.available_bytes = 900_000
    assert "nearly full" in usage.find_refusal(large)
    statuses[1].disk_usage = 0.1
    assert usage.find_refusal(large) is None


@pytest.mark.parametrize(("horizon", "expected_count"), [(1000, 0), (1600, 590), (1999, 989), (2000, 990)])
def test_uploads_that_expire_during_a_backfill_no_longer_count(horizon, expected_count):
    """Of 1,050 imported uploads with the ids from 1,001, the last 50 and 10 pinned ones have arrived."""
    backfill = SimpleNamespace(base=SimpleNamespace(upload_id=1000, upload_count=1000), id_offset=1000)
    imported = SimpleNamespace(summary=SimpleNamespace(upload_count=1050, retained_count=1050))
    federation = SimpleNamespace(lifecycle=SimpleNamespace(pending_backfill=backfill, imported=imported))
    retention = SimpleNamespace(upload_horizon=horizon, pinned_upload_ids=bytes(8 * 10))
    assert _exclude_pending_uploads(federation, retention, 990) == expected_count
