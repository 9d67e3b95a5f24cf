"""Known issues of the client library. Each test asserts the right behavior."""

import contextlib

import pytest

from fedkin import ConfigurationError
from tests.client.fixtures import create_federation, federation, single_node

__all__ = ["create_federation", "federation", "single_node"]


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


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
