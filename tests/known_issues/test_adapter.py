"""Open bugs of the PyTorch adapter."""

import contextlib
from unittest.mock import patch

import pytest

from fedkin import ConfigurationError, KeyConflictError
from fedkin.client import transfer
from tests.client.fixtures import create_federation, single_node
from tests.client.torch_modules import nn, torch
from tests.known_issues.marks import check_behavior, mark_known_issue

# isort: split
from fedkin.client.pytorch import TorchAdapter, convert_to_parameters, export_parameters
from fedkin.client.pytorch.conversion import copy_to_arrays

__all__ = ["create_federation", "single_node"]


def create_module():
    module = nn.Linear(4, 1)
    nn.init.zeros_(module.weight)
    nn.init.zeros_(module.bias)
    return module


def sync_and_roll_back(federation, adapter, module):
    """Add 1 and then 100 to each parameter, and roll back the second sync."""
    round_ids = []
    for step in (1, 100):
        for parameter in module.parameters():
            parameter.data += step
        round_ids.append(adapter.sync().receipt.round_id)
    federation.cluster.admin.rollback_federation(
        federation.name, confirm=federation.name, to_round=round_ids[0]
    )
    assert adapter.sync().replacement and module.weight[0, 0] == 1


@mark_known_issue("only the last sync's local tensors are saved")
def test_rollback_undoes_the_training_of_local_tensors(single_node, create_federation):
    federation = create_federation(
        single_node, export_parameters(module := create_module(), exclude=["bias"])
    )
    adapter = TorchAdapter(federation.create_client(timeout_s=60), module, keep_module=True)
    sync_and_roll_back(federation, adapter, module)
    check_behavior(module.bias.item() <= 1, f"the local bias is {module.bias.item()}, expected at most 1")


@mark_known_issue("a state_dict does not tell a float buffer from a parameter")
def test_conversion_omits_a_float_counter():
    (module := create_module()).register_buffer("samples_seen", torch.tensor(1234.0))
    parameters = convert_to_parameters(module.state_dict())
    check_behavior("samples_seen" not in parameters, "the sample count would be uploaded")


@mark_known_issue("the accountant is no state that fit resets")
@pytest.mark.filterwarnings("ignore::UserWarning")
def test_opacus_accountant_counts_only_the_uploaded_pass(single_node, create_federation):
    opacus = pytest.importorskip("opacus")
    torch.manual_seed(0)
    inputs, targets, engine = torch.randn(20, 4), torch.randn(20, 1), opacus.PrivacyEngine()
    federation = create_federation(single_node, export_parameters(module := create_module()))
    module, optimizer, _ = engine.make_private(
        module=module,
        optimizer=torch.optim.SGD(module.parameters(), 0.05),
        data_loader=torch.utils.data.DataLoader(torch.utils.data.TensorDataset(inputs), batch_size=20),
        noise_multiplier=1.0,
        max_grad_norm=1.0,
        poisson_sampling=False,
    )

    def compute_loss(module, row_indexes):
        return nn.functional.mse_loss(module(inputs[row_indexes]), targets[row_indexes])

    def train(module, row_indexes):
        optimizer.zero_grad()
        compute_loss(module, row_indexes).backward()
        optimizer.step()

    TorchAdapter(federation.create_client(timeout_s=60), module, keep_module=True).fit(
        train, compute_loss, 20
    )
    step_count = sum(count for _, _, count in engine.accountant.history)
    check_behavior(step_count == 1, f"the accountant has {step_count} steps, expected 1")


@mark_known_issue("without an adapter, the federation may have the only saved copy of the counter")
def test_conversion_omits_an_integer_counter():
    (module := create_module()).register_buffer("sample_count", torch.tensor(1234))
    parameters = convert_to_parameters(module.state_dict())
    check_behavior("sample_count" not in parameters, "the sample count would be uploaded")


@mark_known_issue("the digest of the earlier upload includes num_batches_tracked")
def test_converted_sync_of_an_earlier_release_can_be_repeated(single_node, create_federation):
    module = nn.BatchNorm1d(4)
    client = create_federation(single_node, copy_to_arrays(module.state_dict())).create_client(timeout_s=60)
    module(torch.eye(4))
    client.sync(copy_to_arrays(module.state_dict()), key=1)  # The conversion of 0.5.0.
    try:
        client.sync(convert_to_parameters(module.state_dict()), key=1)
    except KeyConflictError as error:
        check_behavior(False, str(error))


@mark_known_issue("the first start has written its parameters as often")
def test_small_checkpoint_beside_a_loaded_first_start_is_kept_or_refused(single_node, create_federation):
    torch.manual_seed(0)
    module, restarted = nn.Linear(4, 1), nn.Linear(4, 1)
    module.load_state_dict(nn.Linear(4, 1).state_dict())
    client = create_federation(single_node, export_parameters(module)).create_client(timeout_s=60)
    TorchAdapter(client, module).sync()
    module.weight.data += 0.03 * torch.randn(1, 4)
    restarted.load_state_dict(dict(module.named_parameters()))
    with contextlib.suppress(ConfigurationError):
        TorchAdapter(client, restarted)
    check_behavior(torch.equal(restarted.weight, module.weight), "the last sync has replaced the checkpoint")


@mark_known_issue("the constructor loads a rollback's model also in a client that has never had another")
def test_adapter_that_first_connects_after_a_rollback_keeps_its_module(single_node, create_federation):
    federation = create_federation(single_node, export_parameters(module := create_module()))
    late_client = federation.create_client("late", timeout_s=60)
    sync_and_roll_back(federation, TorchAdapter(federation.create_client(timeout_s=60), module), module)
    nn.init.ones_((trained := create_module()).weight)
    TorchAdapter(late_client, trained, keep_module=True)
    check_behavior(trained.weight.tolist() == [[1] * 4], f"the weight is {trained.weight}")


@mark_known_issue("the log of release 0.5.0 does not say which recorded values were those of the last sync")
def test_checkpoint_of_release_0_5_0_is_replaced_after_a_restore(single_node, create_federation, tmp_path):
    federation = create_federation(single_node, export_parameters(module := create_module()))
    adapter, admin = TorchAdapter(federation.create_client(timeout_s=60), module), single_node.admin
    transfer.back_up_federation(admin, federation.name, tmp_path / "backup")
    module.weight.data += 1
    adapter.sync()
    with patch("fedkin.client.pytorch.inference.checkpoints.has_equal_values", return_value=False):
        (restarted := create_module()).load_state_dict(module.state_dict())
    transfer.restore_federation(admin, tmp_path / "backup", replaces=True)
    admin.resume_federation(federation.name, confirm=federation.name, keep_training=True)
    with contextlib.suppress(ConfigurationError):
        TorchAdapter(federation.create_client(timeout_s=60), restarted, keep_module=False)
    check_behavior(not restarted.weight.any(), "the constructor has refused the checkpoint")
