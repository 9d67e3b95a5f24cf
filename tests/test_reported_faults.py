"""Faults that users of other federated learning systems have reported, each against a real cluster."""

import asyncio
import base64
import http.client
import json
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import ml_dtypes
import msgspec
import numpy as np
import psutil
import pytest
import safetensors.numpy

from fedkin import AsyncClient, Client, InvalidUploadError, UnavailableError
from fedkin.protocol.schema import Schema
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.client.fixtures import PARAMETER_COUNT, create_federation, create_parameters, single_node
from tests.client.tcp_proxy import TcpProxy

__all__ = ["create_federation", "single_node"]

CLIENT_IDS = [f"store-{index}" for index in range(10)]


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(3, node_settings={"client_rate_per_s": 10_000}) as three_nodes:
        yield three_nodes


def create_fleet_weights() -> dict[str, np.ndarray]:
    """Return two groups of five similar clients."""
    generator = np.random.default_rng(0)
    centers = generator.normal(size=(2, 1000))
    return {
        client_id: (centers[index % 2] + 0.2 * generator.normal(size=1000)).astype(np.float32)
        for index, client_id in enumerate(CLIENT_IDS)
    }


def sync_fleet(federation, uploads):
    """Upload for every client, then sync each once. Return the models."""
    clients = {client_id: federation.create_client(client_id) for client_id in uploads}
    for client_id, parameters in uploads.items():
        clients[client_id].upload(parameters)
    return {client_id: clients[client_id].sync(parameters) for client_id, parameters in uploads.items()}


def assert_same_weights(models, expected_models):
    """Needs a single node. Of three, one may choose its neighbors before it has applied the last upload."""
    for client_id in CLIENT_IDS:
        weights = {entry.client_id: entry.weight for entry in models[client_id].lineage}
        expected = {entry.client_id: entry.weight for entry in expected_models[client_id].lineage}
        assert len(expected) > 1
        assert weights == pytest.approx(expected, abs=0.005)


def put_upload(federation, body: bytes, content_length: int | None = None):
    """Send sequence 1 without the client library. Return the status and the JSON body."""
    credentials = federation.get_credentials()
    connection = http.client.HTTPConnection(urlsplit(credentials.endpoints[0]).netloc, timeout=60)
    headers = {"Authorization": f"Bearer {credentials.token}", "Content-Length": content_length or len(body)}
    try:
        connection.request("PUT", f"/v1/federations/{federation.name}/clients/a/uploads/1", body, headers)
        response = connection.getresponse()
        return response.status, json.load(response)
    finally:
        connection.close()


def test_scale_of_the_parameters_changes_no_weight(single_node, create_federation):
    def sync_scaled_fleet(scale):
        federation = create_federation(single_node, {"w": np.full(1000, 0.5 * scale, np.float32)})
        return sync_fleet(
            federation, {key: {"w": scale * value} for key, value in create_fleet_weights().items()}
        )

    expected_models = sync_scaled_fleet(1.0)
    assert_same_weights(sync_scaled_fleet(0.001), expected_models)
    assert_same_weights(sync_scaled_fleet(1000.0), expected_models)


def test_batch_norm_buffers_and_counters(cluster, single_node, create_federation):
    def create_tensors(weights, counter):
        return {
            "w": weights,
            "running_var": np.maximum(weights[:64], 0).astype(ml_dtypes.bfloat16),
            "num_batches_tracked": np.array(counter, np.int64),
        }

    def sync_counting_fleet(nodes, counters):
        federation = create_federation(nodes, create_tensors(np.ones(1000, np.float32), 0))
        uploads = map(create_tensors, create_fleet_weights().values(), counters)
        return sync_fleet(federation, dict(zip(CLIENT_IDS, uploads, strict=True)))

    counters = [2**62 + 1 if index < 5 else index for index in range(10)]
    models = sync_counting_fleet(single_node, counters)
    assert_same_weights(models, sync_counting_fleet(single_node, [0] * 10))
    all_models = [*models.values(), *sync_counting_fleet(cluster, counters).values()]
    for model, counter in zip(all_models, 2 * counters, strict=True):
        assert model.parameters["num_batches_tracked"] == counter
        assert model.parameters["num_batches_tracked"].dtype == np.int64
        assert model.parameters["running_var"].dtype == ml_dtypes.bfloat16
        assert model.parameters["running_var"].min() >= 0


def test_scalar_empty_and_reordered_tensors_round_trip(cluster, create_federation):
    parameters = {
        "scalar": np.array(1.5, np.float32),
        "empty": np.zeros((0, 3), np.float16),
        "transposed": np.arange(6, dtype=np.float64).reshape(2, 3).T,
        "mask": np.array([True, False, True]),
    }
    federation = create_federation(
        cluster, {name: np.zeros_like(value) for name, value in parameters.items()}
    )
    model = federation.create_client().sync(dict(reversed(parameters.items())))
    assert model.parameters.keys() == parameters.keys()
    for name, expected in parameters.items():
        np.testing.assert_array_equal(model.parameters[name], expected, strict=True)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_value_that_is_not_finite_is_rejected_by_name(cluster, create_federation, value):
    federation = create_federation(
        cluster, {"first": np.zeros(4, np.float32), "second": np.zeros(4, np.float32)}
    )
    parameters = {"first": np.ones(4, np.float32), "second": np.array([1, 1, 1, value], np.float32)}
    with pytest.raises(InvalidUploadError, match="'second'"):
        federation.create_client().sync(parameters)
    status, error = put_upload(federation, safetensors.numpy.save(parameters))
    assert status == 400 and "'second'" in error["message"]
    assert federation.get_status().highest_sequence == 0


@pytest.mark.parametrize("honest_count", [1, 10])
def test_huge_finite_upload_harms_no_other_client(cluster, create_federation, honest_count):
    federation = create_federation(cluster, {"w": np.zeros(1000, np.float32)})
    uploads = {key: {"w": value} for key, value in list(create_fleet_weights().items())[:honest_count]}
    one_huge_value = uploads["store-0"]["w"].copy()
    one_huge_value[17] = 1e30
    outliers = {"all": {"w": np.full(1000, 1e30, np.float32)}, "one": {"w": one_huge_value}}
    models = sync_fleet(federation, outliers | uploads)
    for client_id in uploads:
        assert np.abs(models[client_id].parameters["w"]).max() < 10


def test_malformed_second_tensor_applies_nothing(cluster, create_federation):
    federation = create_federation(
        cluster, {"first": np.zeros(4, np.float32), "second": np.zeros(4, np.float32)}
    )
    body = safetensors.numpy.save({"first": np.ones(4, np.float32), "second": np.ones(5, np.float32)})
    status, error = put_upload(federation, body)
    assert status == 400 and "'second' has shape (5,)" in error["message"]
    assert put_upload(federation, body[:-3])[0] == 400
    model = federation.create_client().get_model()
    assert model.version == 0 and not model.parameters["first"].any()


def test_one_byte_over_the_limit_is_refused_before_the_body(cluster, create_federation):
    limit = Schema.from_parameters(create_parameters(0)).max_body_bytes
    status, error = put_upload(create_federation(cluster), b"", content_length=limit + 1)
    assert status == 413 and str(limit) in error["message"] and str(limit + 1) in error["message"]


def test_cut_upload_and_then_a_lost_acknowledgement_apply_once(cluster, create_federation):
    federation = create_federation(cluster)
    proxies, faults = [federation.create_proxy(index) for index in range(3)], ["cut", "lose_response"]
    for proxy in proxies:
        proxy.upload_faults = faults
    model = federation.create_client(proxies=proxies).sync(create_parameters(1))
    status = federation.get_status()
    assert (faults, model.version, status.version, status.highest_sequence) == ([], 1, 1, 1)


async def test_thousand_clients_start_before_the_server(tmp_path):
    parameters = {"w": np.zeros(16, np.float32)}
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", parameters)
        credentials = cluster.create_credentials("chain", [f"store-{index}" for index in range(1000)])
        cluster.kill_node(0)
        async with AsyncClient(credentials[0], tmp_path / "early", timeout_s=0.2) as early_client:
            with pytest.raises(UnavailableError) as error:
                await early_client.get_model()
        assert error.value.is_retryable

        clients = [AsyncClient(entry, tmp_path / entry.client_id, timeout_s=300) for entry in credentials]
        tasks = [asyncio.create_task(client.sync(parameters)) for client in clients]

        def have_clients_spread_out():
            """Without jitter the clients would retry in step, at most one attempt apart."""
            attempt_counts = [client.transport.attempt_count for client in clients]
            return min(attempt_counts) >= 1 and max(attempt_counts) - min(attempt_counts) >= 3

        await asyncio.to_thread(wait_until, have_clients_spread_out, "the retries have spread out", 200)
        await asyncio.to_thread(cluster.start_node, 0)
        models = await asyncio.gather(*tasks)
        await asyncio.gather(*(client.close() for client in clients))
    assert [model.version for model in models] == [1] * 1000


def test_slow_client_delays_nobody(cluster, create_federation):
    """One upload is stalled for as long as 100 syncs of other clients take, on the same node."""
    federation = create_federation(cluster)
    slow_proxy, fast_proxy = federation.create_proxy(), federation.create_proxy()
    slow_proxy.upload_faults = ["hold_body"]
    slow_client = federation.create_client("slow", proxies=[slow_proxy], timeout_s=60)
    fast_clients = [federation.create_client(client_id, proxies=[fast_proxy]) for client_id in CLIENT_IDS]
    slow_client.get_model()
    with ThreadPoolExecutor(1 + len(fast_clients)) as pool:
        slow_sync = pool.submit(slow_client.sync, create_parameters(1))
        wait_until(lambda: not slow_proxy.upload_faults, "the slow upload has begun")
        slow_proxy.upload_faults = ["hold_body"] * 100
        for _ in range(10):
            list(pool.map(lambda client: client.sync(create_parameters(1)), fast_clients))
        assert not slow_sync.done()
        slow_proxy.release.set()
        assert len(slow_sync.result().lineage) > 1


def test_memory_and_disk_level_off_over_hundreds_of_rounds(create_federation):
    payload_bytes = 10 * 4 * PARAMETER_COUNT
    generator = np.random.default_rng(0)
    # The first backup allocates its buffers after 20 s, in either part of the test.
    with LocalCluster(1, node_settings={"client_rate_per_s": 10_000}, archive=None) as cluster:
        federation = create_federation(cluster, {"w": np.zeros(payload_bytes // 4, np.float32)})
        cluster.admin.update_settings(federation.name, {"upload_retention_s": 0, "history_retention_s": 0})
        clients = [federation.create_client(client_id) for client_id in CLIENT_IDS[:4]]

        def run_rounds(round_count):
            """Return the resident bytes of the node and of this process afterwards."""
            for index in range(round_count):
                clients[index % 4].sync({"w": generator.random(payload_bytes // 4, np.float32)})
            return np.array(
                [psutil.Process(pid).memory_info().rss for pid in (cluster.get_node_pid(0), None)]
            )

        first_sizes = run_rounds(100)
        assert (run_rounds(200) - first_sizes).max() < 100 * payload_bytes
        wait_until(
            lambda: cluster.admin.get_cluster_status().nodes[0].fragment_bytes < 40 * payload_bytes,
            "expired fragments are deleted",
            timeout_s=180,
        )
        assert (
            sum(path.stat().st_size for path in (federation.directory / "store-0").iterdir())
            < 2 * payload_bytes
        )


def test_one_https_port_through_a_proxy(create_federation, monkeypatch):
    with LocalCluster(3, tls=True) as cluster, TcpProxy(None) as proxy:
        federation = create_federation(cluster)
        open_port = federation.create_proxy(1)
        for name in ("https_proxy", "no_proxy", "NO_PROXY"):
            monkeypatch.delenv(name, raising=False)
        monkeypatch.setenv("HTTPS_PROXY", proxy.endpoint.replace("//", "//store:password@"))
        client = federation.create_client(proxies=[open_port])
        assert client.get_model().version == 0
        assert client.sync(create_parameters(1)).lineage == client.get_lineage(1)
        client.close()
        monkeypatch.setenv("NO_PROXY", "127.0.0.1")
        without_ca = msgspec.structs.replace(federation.get_credentials(), ca_certificate=None)
        with (
            Client(without_ca, federation.directory / "a", timeout_s=3) as untrusting_client,
            pytest.raises(UnavailableError, match="certificate verify failed"),
        ):
            untrusting_client.get_lineage(1)
    assert 0 < len(open_port.connections) <= len(proxy.connections)
    for connection in proxy.connections:
        assert connection.sent.startswith(f"CONNECT {urlsplit(open_port.endpoint).netloc} ".encode())
        assert base64.b64encode(b"store:password") in connection.sent
        assert client.credentials.token.encode() not in connection.sent
