"""`TorchAdapter.fit` uploads exactly what a loop of `sync` would, and loads the private model."""

import pytest

from fedkin import ConfigurationError, InvalidUploadError, OutcomeUnknownError, UploadRefusedError
from fedkin.testing import LocalCluster
from tests.client.torch_modules import (
    Network,
    StateLayer,
    assert_state,
    copy_state,
    create_checkpoint,
    federation,
    torch,
)

# isort: split
from fedkin.client.pytorch import TorchAdapter, export_parameters

__all__ = ["federation"]

INPUTS = torch.randn(40, 4, generator=torch.Generator().manual_seed(0))


class Program:
    def __init__(self, client, momentum=0.0, checkpoint=None, keep_module=False, **options):
        torch.manual_seed(1)
        self.module = Network()
        self.module.extra = StateLayer({"pass_count": 0})
        if checkpoint:
            self.module.load_state_dict(checkpoint)
        self.optimizer = torch.optim.SGD(self.module.parameters(), 0.02, momentum)
        self.adapter = TorchAdapter(client, self.module, keep_module=keep_module, **options)

    def compute_loss(self, module, rows):
        return (module(INPUTS[rows]) - INPUTS[rows, :1]).square().mean()

    def train_pass(self, module, rows):
        assert module.training
        module.extra.state["pass_count"] += 1
        for _ in range(2):
            self.optimizer.zero_grad()
            (self.compute_loss(module, rows) + self.adapter.compute_proximal_loss()).backward()
            self.optimizer.step()

    def fit_module(self, **options):
        return self.adapter.fit(self.train_pass, self.compute_loss, len(INPUTS), **options)

    def sync_module(self):
        self.train_pass(self.module, range(len(INPUTS)))
        return self.adapter.sync()


@pytest.fixture
def reference(single_node, create_federation):
    """An equal federation, for a program that calls only `sync`."""
    torch.manual_seed(0)
    return create_federation(single_node, export_parameters(Network(), exclude="head"))


@pytest.mark.parametrize("new_row_count", [0, 10])
def test_validation_changes_no_upload_optimizer_counter_or_extra_state(federation, reference, new_row_count):
    program, expected = (Program(each.create_client(), momentum=0.5) for each in (federation, reference))
    assert program.sync_module().digest == expected.sync_module().digest
    for _ in range(3):
        model = program.fit_module(new_row_count=new_row_count)
        assert model.digest == expected.sync_module().digest
    torch.testing.assert_close(
        *(each.optimizer.state_dict()["state"] for each in (program, expected)), rtol=0, atol=0
    )
    assert (program.module.extra.state["pass_count"], program.module.body[1].num_batches_tracked) == (4, 8)
    assert model.choice.source != "cloud"
    assert program.module.body[0].weight.tolist() == model.parameters["body.0.weight"].tolist()
    losses = [each.compute_loss(each.module.eval(), range(40)) for each in (program, expected)]
    assert losses[0] < 0.5 * losses[1]


@pytest.mark.parametrize("keep_module", [True, False, None])
def test_checkpoint_of_the_private_model_is_never_uploaded(federation, reference, keep_module):
    program, expected = Program(federation.create_client()), Program(reference.create_client())
    assert program.fit_module().digest == expected.sync_module().digest
    restarted = Program(
        federation.create_client(), checkpoint=create_checkpoint(program.module), keep_module=keep_module
    )
    for each in [program] if keep_module is False else [program, restarted]:
        with pytest.raises(ConfigurationError, match="private model"):
            each.adapter.sync()
    assert restarted.fit_module().digest == expected.sync_module().digest


def test_fit_continues_with_the_head_that_a_sync_has_trained(federation, reference):
    expected = Program(reference.create_client())
    for run_call in (Program.fit_module, Program.sync_module, Program.fit_module):
        assert run_call(Program(federation.create_client())).digest == expected.sync_module().digest


def test_first_fit_starts_from_a_trained_module(federation, reference):
    program, expected = (Program(each.create_client(), proximal_weight=0) for each in (federation, reference))
    for each in (program, expected):
        each.train_pass(each.module, range(40))
    assert program.fit_module().digest == expected.sync_module().digest


def test_restart_gets_the_private_model_without_training(federation):
    receipt = (program := Program(federation.create_client())).fit_module(key=1).receipt
    repeating = Program(federation.create_client())
    assert repeating.fit_module(key=1).receipt == receipt
    (predicting := Program(federation.create_client())).adapter.load_private_model()
    for each in (repeating, predicting):
        assert_state(each.module, copy_state(program.module))


def test_lost_response_leaves_the_module_unchanged_and_its_upload_counts_once(federation, reference):
    proxy, expected = federation.create_proxy(), Program(reference.create_client())
    program = Program(federation.create_client(proxies=[proxy], timeout_s=3))
    state = copy_state(program.module)
    proxy.upload_faults, proxy.refuses_after_fault = ["lose_response"], True
    with pytest.raises(OutcomeUnknownError):
        program.fit_module()
    assert_state(program.module, state)
    proxy.is_refusing = False
    for _ in range(2):
        assert program.fit_module().digest == expected.sync_module().digest
        assert program.module.extra.state == expected.module.extra.state


def test_fit_continues_after_a_node_fails(create_federation):
    with LocalCluster(3) as cluster:
        federation = create_federation(cluster, export_parameters(Network(), exclude="head"), encoding="int8")
        programs = [Program(federation.create_client(client_id, timeout_s=60)) for client_id in "ab"]
        programs[0].fit_module()
        cluster.kill_node(0)
        assert [program.fit_module().receipt.sequence for program in programs] == [2, 1]


def test_buffer_and_extra_state_that_the_program_sets_between_calls_are_kept(federation):
    program = Program(federation.create_client())
    program.module.register_buffer("temperature", torch.ones(2))
    for value in (2, 3):
        program.module.temperature.fill_(value)
        program.module.extra.state["threshold"] = value
        program.fit_module()
        assert program.module.temperature[0] == program.module.extra.state["threshold"] == value


@pytest.mark.parametrize("error_type", [InvalidUploadError, KeyboardInterrupt, UploadRefusedError])
def test_pass_that_is_not_uploaded_does_not_advance_the_optimizer(federation, reference, error_type):
    proxy, expected = federation.create_proxy(), Program(reference.create_client(), momentum=0.5)
    client = federation.create_client(proxies=[proxy], timeout_s=2, keep_alive=False)
    program = Program(client, momentum=0.5)

    def train_and_fail(module, rows):
        if error_type is InvalidUploadError:
            module.body[0].bias.data.fill_(torch.nan)
        program.train_pass(module, rows)
        if error_type is KeyboardInterrupt:
            raise KeyboardInterrupt
        proxy.is_refusing = True

    assert program.fit_module().digest == expected.sync_module().digest
    with pytest.raises(error_type):
        program.adapter.fit(train_and_fail, program.compute_loss, len(INPUTS))
    proxy.is_refusing = False
    assert program.fit_module().digest == expected.sync_module().digest


@pytest.mark.parametrize("starts_frozen", [False, True])
def test_head_and_body_can_train_in_turn(federation, reference, starts_frozen):
    class AlternatingProgram(Program):
        def train_pass(self, module, rows):
            for trains_head in (True, False):
                module.head.requires_grad_(trains_head)
                module.body.requires_grad_(not trains_head)
                super().train_pass(module, rows)

    program, expected = (AlternatingProgram(each.create_client()) for each in (federation, reference))
    program.module.head.requires_grad_(not starts_frozen)
    for _ in range(3):
        assert program.fit_module().digest == expected.sync_module().digest


@pytest.mark.parametrize("new_row_count", [0, 10])
def test_pruning_between_calls_is_kept(single_node, create_federation, new_row_count):
    def create_module():
        module = Network()
        module.register_buffer("weight_mask", torch.ones(4))
        return module

    client = create_federation(single_node, export_parameters(module := create_module())).create_client()
    adapter = TorchAdapter(client, module, keep_module=False)
    for index in range(4):
        module.weight_mask[index] = 0
        model = adapter.fit(
            lambda module, rows: module.head.bias.data.add_(1),
            lambda module, rows: -module.head.bias.item(),
            40,
            new_row_count=new_row_count,
        )
        assert module.weight_mask.sum() == model.cloud_parameters["weight_mask"].sum() == 3 - index
    TorchAdapter(client, restarted := create_module(), keep_module=False).load_private_model()
    assert_state(restarted, copy_state(module))


@pytest.mark.parametrize("interruption", ["lost_response", "validation", "restart", "after_return"])
def test_values_set_before_the_repetition_of_a_call_are_kept(single_node, create_federation, interruption):
    def create_module():
        module = Network()
        module.register_buffer("weight_mask", torch.ones(4, dtype=torch.bool))
        module.register_buffer("temperature", torch.ones(2))
        module.register_buffer("pass_total", torch.zeros(2))
        module.extra = StateLayer({"threshold": 1})
        return module

    def train_pass(module, rows):
        module.pass_total += 1
        module.head.bias.data += 1

    def raise_interrupt(module, rows):
        raise KeyboardInterrupt

    def fit_module(compute_loss=lambda module, rows: -module.head.bias.item(), key=1):
        return adapter.fit(train_pass, compute_loss, 40, key=key)

    parameters = export_parameters(module := create_module(), exclude=["temperature", "pass_total"])
    federation = create_federation(
        single_node, parameters | {"weight_mask": module.weight_mask.numpy().copy()}
    )
    proxy = federation.create_proxy()
    client = federation.create_client(proxies=[proxy], timeout_s=3 if interruption == "lost_response" else 60)
    adapter = TorchAdapter(client, module, keep_module=False)
    if interruption == "lost_response":
        proxy.upload_faults, proxy.refuses_after_fault = ["lose_response"], True
        with pytest.raises(OutcomeUnknownError):
            fit_module()
        proxy.is_refusing = False
    elif interruption == "after_return":
        fit_module()
    else:
        with pytest.raises(KeyboardInterrupt):
            fit_module(raise_interrupt)
    if interruption == "restart":
        adapter = TorchAdapter(federation.create_client(), module := create_module(), keep_module=False)
    module.temperature[0], module.weight_mask[0], module.extra.state["threshold"] = 5, False, 7
    for key in (1, 1, 2):
        assert fit_module(key=key).receipt.sequence == module.pass_total[0] == key
        assert (module.temperature[0], module.weight_mask[0], module.extra.state["threshold"]) == (
            5,
            False,
            7,
        )


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_fit_refuses_an_exported_module_before_it_uploads(single_node, create_federation):
    module = torch.export.export(torch.nn.Linear(4, 1), (INPUTS,)).module()
    federation = create_federation(single_node, export_parameters(module))
    adapter = TorchAdapter(federation.create_client(), module, keep_module=False)
    with pytest.raises(ConfigurationError, match="eval"):
        adapter.fit(lambda *_: None, lambda *_: 1.0, len(INPUTS))
    assert federation.get_status().highest_sequence == 0
    assert adapter.sync().receipt.sequence == 1


class FrozenBackboneModule(torch.nn.Module):
    """Its `train` skips the exported backbone, whose own `train` raises."""

    def __init__(self):
        super().__init__()
        self.backbone = torch.export.export(torch.nn.Linear(4, 4), (INPUTS,)).module().requires_grad_(False)
        self.head = torch.nn.Linear(4, 1)

    def train(self, mode=True):
        self.training = mode
        self.head.train(mode)
        return self


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_fit_accepts_an_exported_backbone_that_eval_skips(single_node, create_federation):
    module = FrozenBackboneModule()
    federation = create_federation(single_node, export_parameters(module))
    adapter = TorchAdapter(federation.create_client(), module, keep_module=False)
    adapter.fit(lambda *_: None, lambda *_: 1.0, len(INPUTS))
    assert federation.get_status().highest_sequence == 1
    assert module.training and module.head.training
