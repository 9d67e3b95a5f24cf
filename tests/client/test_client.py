"""The client's interface, against a real node."""

import asyncio
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import psutil
import pytest

import fedkin
from fedkin import AsyncClient, Client
from fedkin.client.credentials import load_credentials, save_credentials
from tests.client.fixtures import PARAMETER_COUNT, create_parameters


def test_first_model_sync_upload_and_lineage(federation):
    client = federation.create_client()
    initial = client.get_model()
    assert (initial.version, initial.lineage, initial.is_stale) == (0, [], False)
    initial.parameters["weights"] += 1
    model = client.sync(initial.parameters)
    assert model.version == 1 and model.lineage[0].round_id == model.receipt.round_id
    np.testing.assert_array_equal(model.parameters["weights"], 1)
    assert model.parameters["weights"].flags.writeable and model.parameters["weights"].flags.aligned
    assert client.upload(create_parameters(2)).sequence == 2
    np.testing.assert_array_equal(client.get_model().parameters["weights"], 2)
    assert client.get_lineage(1) == model.lineage
    with pytest.raises(fedkin.NotFoundError, match="version 9"):
        client.get_lineage(9)


@pytest.mark.parametrize(
    ("parameters", "expected_error"),
    [
        ({"other": np.zeros(3)}, "missing ..weights"),
        ({"weights": np.zeros(3, np.float32)}, "has shape"),
        ({"weights": np.zeros(PARAMETER_COUNT)}, "has dtype float64"),
        (create_parameters(np.nan), "'weights' contains NaN"),
        ([np.zeros(3)], "is a list, expected a mapping"),
    ],
)
def test_invalid_parameters_are_rejected_locally(federation, parameters, expected_error):
    proxy = federation.create_proxy()
    client = federation.create_client(proxies=[proxy])
    with pytest.raises(fedkin.InvalidUploadError, match=expected_error):
        client.sync(parameters)
    assert not any(b"PUT" in connection.sent for connection in proxy.connections)
    assert client.upload(create_parameters(1)).sequence == 1


def test_revoked_token_fails_without_retries(federation):
    client = federation.create_client()
    client.sync(create_parameters(1))
    federation.cluster.admin.revoke_client(federation.name, "a")
    attempt_count = client.transport.attempt_count
    with pytest.raises(fedkin.AuthenticationError):
        client.sync(create_parameters(2))
    assert client.transport.attempt_count == attempt_count + 1


def test_threads_share_one_client(federation):
    client = federation.create_client()
    with ThreadPoolExecutor(4) as pool:
        receipts = list(pool.map(lambda value: client.upload(create_parameters(value)), range(12)))
    assert sorted(receipt.sequence for receipt in receipts) == list(range(1, 13))
    for value, receipt in enumerate(receipts):
        assert federation.get_upload(receipt.sequence)["weights"][0] == value


async def test_blocking_client_works_inside_a_running_loop(federation):
    assert federation.create_client().sync(create_parameters(1)).version == 1


async def test_idle_clients_hold_no_file_descriptors(federation):
    client_ids = [f"store-{index}" for index in range(100)]
    all_credentials = federation.cluster.create_credentials(federation.name, client_ids)
    descriptor_count = psutil.Process().num_fds()
    clients = [AsyncClient(entry, federation.directory / entry.client_id) for entry in all_credentials]
    for client in clients:
        await client.get_model()
    assert psutil.Process().num_fds() < descriptor_count + 25
    await asyncio.gather(*(client.close() for client in clients))


async def test_cancelled_sync_is_completed_by_the_next_call(federation):
    proxy = federation.create_proxy()
    proxy.upload_faults = ["hold_body"]
    async with AsyncClient(federation.get_credentials("a", [proxy.endpoint]), federation.directory) as client:
        task = asyncio.create_task(client.sync(create_parameters(1)))
        while proxy.upload_faults:
            await asyncio.sleep(0.01)
        task.cancel()
        await asyncio.wait([task])
        assert (await client.upload(create_parameters(2))).sequence == 2
    assert federation.get_upload(1)["weights"][0] == 1


def test_script_without_close_exits_silently_also_after_a_fork(federation, tmp_path):
    save_credentials(federation.get_credentials(), tmp_path / "a.toml")
    script = (
        "import os, sys, fedkin\n"
        "client = fedkin.Client.from_credentials('a.toml', state_directory='state')\n"
        "parameters = client.get_model().parameters\n"
        "if os.fork() == 0:\n"
        "    client.sync(parameters)\n"
        "    os._exit(0)\n"
        "os.wait()\n"
        "print(client.sync(parameters).version, {'jax', 'polars', 'numba', 'grpc'} & set(sys.modules))\n"
    )
    command = [sys.executable, "-W", "ignore::DeprecationWarning", "-c", script]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert (result.stdout, result.stderr) == ("2 set()\n", "")


def test_credentials_file_is_private_and_its_token_is_not_printed(tmp_path):
    credentials = fedkin.Credentials(["https://example.invalid"], "chain", "a", "secret")
    save_credentials(credentials, tmp_path / "a.toml")
    assert load_credentials(tmp_path / "a.toml") == credentials
    assert (tmp_path / "a.toml").stat().st_mode & 0o077 == 0
    assert "secret" not in repr(credentials)


@pytest.mark.parametrize(
    ("changes", "expected_error"),
    [
        ({"endpoints": ["localhost:80"]}, "expected https://HOST:PORT"),
        ({"endpoints": []}, "endpoints"),
        ({"client_id": "../b"}, "client_id '../b' is invalid"),
        ({"token": "a\nb"}, "printable ASCII"),
        ({"ca_certificate": "text"}, "not a PEM certificate"),
        ({"format_version": 2}, "format_version"),
    ],
)
def test_invalid_credentials_name_the_field(tmp_path, changes, expected_error):
    fields = {"endpoints": ["https://example.invalid"], "federation": "f", "client_id": "a", "token": "t"}
    (tmp_path / "a.toml").write_bytes(msgspec.toml.encode(fields | changes))
    with pytest.raises(fedkin.ConfigurationError, match=expected_error):
        Client.from_credentials(tmp_path / "a.toml", state_directory=tmp_path / "state")


def test_package_exports_every_error():
    errors = {name for name in vars(fedkin.protocol.errors) if name.endswith("Error")}
    assert errors <= set(fedkin.__all__)
    assert all(hasattr(fedkin, name) for name in fedkin.__all__)
