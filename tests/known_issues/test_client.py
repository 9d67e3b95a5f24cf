"""Known issues of the client library. Each test asserts the right behavior."""

import contextlib
import shutil
import subprocess
import sys

import pytest

from fedkin import ConfigurationError
from fedkin.client.credentials import save_credentials
from fedkin.client.sync.state import StateDirectory
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.client.fixtures import create_federation, federation, single_node
from tests.http import raw_client

__all__ = ["create_federation", "federation", "single_node"]

DIE_AT_THE_RETURN = """
import os, fedkin
client = fedkin.Client.from_credentials("a.toml", state_directory="a", timeout_s=60)
set_delivered = client.directory.set_delivered
client.directory.set_delivered = lambda receipt: (set_delivered(receipt), os._exit(0))
client.sync(client.get_model().parameters)
"""


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("no record of a delivery can be atomic with the return to the caller")
def test_retry_after_a_kill_at_the_return_of_a_sync_is_applied_once(federation):
    federation.directory.mkdir()
    save_credentials(federation.get_credentials(), federation.directory / "a.toml")
    subprocess.run([sys.executable, "-c", DIE_AT_THE_RETURN], cwd=federation.directory, check=True)
    client = federation.create_client()
    assert client.sync(client.get_model().parameters).receipt.sequence == 1


@expect_failure("a buffer that was fitted before the constructor looks like a constant of the program")
def test_buffer_that_was_fitted_before_the_adapter_survives_a_restart(single_node, create_federation):
    torch = pytest.importorskip("torch")
    from fedkin.client.pytorch import TorchAdapter, export_parameters

    module, restarted = torch.nn.Linear(4, 1), torch.nn.Linear(4, 1)
    module.register_buffer("center", torch.ones(4))
    restarted.register_buffer("center", torch.zeros(4))
    client = create_federation(single_node, export_parameters(module, include_buffers=False)).create_client()
    TorchAdapter(client, module, keep_module=True).sync()
    try:
        TorchAdapter(client, restarted)
    except ConfigurationError:
        return
    assert torch.equal(restarted.center, module.center)


@expect_failure("so few random values can correlate with the last sync by chance")
def test_small_checkpoint_from_named_parameters_is_kept_or_refused(single_node, create_federation):
    torch = pytest.importorskip("torch")
    from fedkin.client.pytorch import TorchAdapter, export_parameters

    torch.manual_seed(0)
    module, restarted = torch.nn.Linear(4, 1), torch.nn.Linear(4, 1)
    client = create_federation(single_node, export_parameters(module)).create_client()
    adapter = TorchAdapter(client, module)
    module.weight.data += 0.01 * torch.randn(1, 4)
    adapter.sync()
    module.weight.data += 0.03 * torch.randn(1, 4)
    restarted.load_state_dict(dict(module.named_parameters()))
    with contextlib.suppress(ConfigurationError):
        TorchAdapter(client, restarted)
    assert torch.equal(restarted.weight, module.weight)


def assert_restart_is_accepted(client, module):
    from fedkin.client.pytorch import TorchAdapter

    try:
        TorchAdapter(client, module)
    except ConfigurationError as error:
        assert "may be trained" not in str(error)
        raise


@expect_failure("a new random extra state looks like a trained one from a checkpoint without a record")
def test_extra_state_that_starts_at_random_is_restored(single_node, create_federation):
    pytest.importorskip("torch")
    from fedkin.client.pytorch import export_parameters
    from tests.client.test_torch_extra_state import create_module, sync_state

    federation = create_federation(single_node, export_parameters(create_module()))
    sync_state(federation, {"threshold": 0.5}, initial_state={"threshold": 0.13})
    assert_restart_is_accepted(federation.create_client(), restarted := create_module({"threshold": 0.84}))
    assert restarted[1].state == {"threshold": 0.5}


@expect_failure("new noise on fixed values looks like training from a checkpoint without a record")
def test_partly_random_module_that_has_created_the_federation_is_restored(single_node, create_federation):
    torch = pytest.importorskip("torch")
    from fedkin.client.pytorch import TorchAdapter, export_parameters

    torch.manual_seed(0)
    module, restarted = (torch.nn.Linear(16, 16, bias=False) for _ in range(2))
    for each in (module, restarted):
        each.weight.data = torch.eye(16) + 0.01 * torch.randn(16, 16)
    client = create_federation(single_node, export_parameters(module)).create_client()
    adapter = TorchAdapter(client, module)
    module.weight.data += 0.1 * torch.randn(16, 16)
    adapter.sync()
    assert_restart_is_accepted(client, restarted)
    assert torch.equal(restarted.weight, module.weight)


@expect_failure("a rolled-back file system keeps the inodes and change times by which a copy is noticed")
async def test_rolled_back_state_directory_states_no_version_floor(tmp_path):
    """Renaming the directory stands in for a snapshot, since it keeps both too."""
    directory = StateDirectory(tmp_path / "state", "f", "a")
    async with directory.lock(5):
        await directory.update(version=1)
        directory.confirm()
    shutil.move(tmp_path / "state", tmp_path / "snapshot")
    shutil.copytree(tmp_path / "snapshot", tmp_path / "state")
    async with directory.lock(5):
        await directory.update(version=3)
    shutil.rmtree(tmp_path / "state")
    shutil.move(tmp_path / "snapshot", tmp_path / "state")
    async with (directory := StateDirectory(tmp_path / "state", "f", "a")).lock(5):
        assert not directory.is_confirmed


@expect_failure("a node without a quorum that has missed an upload cannot know that it is applied")
def test_lagging_node_does_not_refuse_the_repetition_of_an_applied_upload():
    body, headers = raw_client.create_body(1.0, size=4), {"Prefer": "failover"}
    with LocalCluster(3) as cluster:
        cluster.create_federation("f", raw_client.create_parameters(size=4))
        client = raw_client.RawClient.enroll(cluster, "f")
        cluster.kill_node(2)
        wait_until(lambda: client.send("PUT", "/uploads/1", body).status == 200, "the upload is applied")
        cluster.kill_node(0)
        cluster.kill_node(1)
        cluster.start_node(2, wait=False)

        def get_status_code():
            with contextlib.suppress(OSError):
                return client.select_node(2).send("PUT", "/uploads/1", body, headers).status

        wait_until(get_status_code, "node 2 answers", 120)
        assert get_status_code() in (200, 504)
