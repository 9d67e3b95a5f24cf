"""The shares of nearly full disks, without a periodic refresh."""

from types import SimpleNamespace

from fedkin.protocol.messages import FederationSettings
from fedkin.server.state.storage_usage import StorageUsage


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
