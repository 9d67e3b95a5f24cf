"""Validation leaves no trace in layers whose modes have side effects, or in optimizers and schedulers."""

from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

import numpy as np
import pytest

from fedkin import ConfigurationError, KeyConflictError
from tests.client.torch_modules import assert_state, copy_state, nn, torch

# isort: split
from torch.optim.optimizer import _global_optimizer_pre_hooks

from fedkin.client.pytorch import TorchAdapter, export_parameters, isolation

INPUTS = torch.randn(40, 4, generator=torch.Generator().manual_seed(0))
ROWS = np.arange(len(INPUTS))


def create_linear():
    layer = nn.Linear(4, 4)
    with torch.no_grad():
        layer.weight.copy_(INPUTS[:4] / 3)
        layer.bias.zero_()
    return layer


class MergingLayer(nn.Module):
    """As in loralib, the frozen weight includes the trained one in evaluation mode."""

    def __init__(self):
        super().__init__()
        self.frozen, self.trained, self.is_merged = (
            create_linear().requires_grad_(False),
            create_linear(),
            False,
        )

    def train(self, mode=True):
        if self.is_merged == mode:
            self.frozen.weight.data += (-1 if mode else 1) * self.trained.weight.data
            self.is_merged = not mode
        return super().train(mode)

    def forward(self, inputs):
        return self.frozen(inputs) + (self.trained.bias if self.is_merged else self.trained(inputs))


class CachingLayer(nn.Module):
    def __init__(self):
        super().__init__()
        self.trained, self.cache = create_linear(), None

    def train(self, mode=True):
        self.cache = None if mode else self.cache
        return super().train(mode)

    def forward(self, inputs):
        if not self.training and self.cache is None:
            self.cache = self.trained.weight.detach().clone()
        return inputs @ (self.trained.weight if self.training else self.cache).T + self.trained.bias


class AnnealingLayer(nn.Module):
    def __init__(self):
        super().__init__()
        self.trained = create_linear()
        self.register_buffer("scale", torch.ones(4), persistent=False)

    def forward(self, inputs):
        if self.training:
            self.scale = 0.99 * self.scale
        return self.scale * self.trained(inputs)


class WarmingLayer(nn.Module):
    """Its state is in no buffer."""

    def __init__(self):
        super().__init__()
        self.trained, self.step_count, self.offset = create_linear(), 0, torch.zeros(4)

    def forward(self, inputs):
        if self.training:
            self.step_count += 1
            self.offset += 0.001
        return (1 - 0.5**self.step_count) * self.trained(inputs) + self.offset.clone()


class WindowLayer(nn.Module):
    """Its list and its tensor describe each other."""

    def __init__(self):
        super().__init__()
        self.trained, self.window, self.window_sum = create_linear(), [], torch.zeros(4)

    def forward(self, inputs):
        if self.training:
            self.window.append(inputs.mean(0) / 100)
            self.window_sum += self.window[-1] - (self.window.pop(0) if len(self.window) > 2 else 0)
        return self.trained(inputs) + self.window_sum.clone()


class PlainLookahead:
    """Shares `param_groups`, and counts before the inner step."""

    def __init__(self, inner):
        self.inner, self.param_groups, self.defaults, self.step_count = inner, inner.param_groups, {}, 0
        self.slow = {each: each.detach().clone() for each in inner.param_groups[0]["params"]}

    def step(self):
        self.step_count += 1
        self.inner.step()
        for parameter, slow in self.slow.items() if self.step_count % 3 == 0 else ():
            parameter.data.copy_(slow.lerp_(parameter.data, 0.5))


class Lookahead(PlainLookahead, torch.optim.Optimizer):
    pass


class Program:
    def __init__(self, federation, module, wrapper=None, schedules_each_step=False):
        self.module, self.schedules_each_step = module, schedules_each_step
        self.inner = torch.optim.Adam([each for each in module.parameters() if each.requires_grad], 0.02)
        self.optimizer = wrapper(self.inner) if wrapper else self.inner
        scheduled = self.optimizer if wrapper is Lookahead else self.inner
        self.scheduler = torch.optim.lr_scheduler.LambdaLR(scheduled, lambda index: 1 / (1 + index / 4))
        self.adapter = TorchAdapter(federation.create_client(), module, keep_module=False)

    def compute_loss(self, module, rows):
        return (module(INPUTS[rows]) - INPUTS[rows]).square().mean()

    def train_pass(self, module, rows):
        module.train()
        for _ in range(2):
            module.zero_grad()
            self.compute_loss(module, rows).backward()
            self.optimizer.step()
            if self.schedules_each_step:
                self.scheduler.step()

    def fit_module(self, compute_loss=None, **options):
        model = self.adapter.fit(self.train_pass, compute_loss or self.compute_loss, len(ROWS), **options)
        self.scheduler.step()
        return model

    def sync_module(self):
        self.train_pass(self.module, ROWS)
        self.scheduler.step()
        return self.adapter.sync()


@pytest.fixture
def create_program(single_node, create_federation):
    def create(create_module=create_linear, exclude=(), **options):
        parameters = export_parameters(create_module(), exclude=exclude)
        return Program(create_federation(single_node, parameters), create_module(), **options)

    return create


def raise_interrupt(*arguments):
    raise KeyboardInterrupt


@pytest.mark.parametrize("new_row_count", [0, 10])
@pytest.mark.parametrize(
    "layer_type", [MergingLayer, CachingLayer, AnnealingLayer, WarmingLayer, WindowLayer]
)
def test_layers_with_side_effects_give_the_uploads_of_sync(create_program, layer_type, new_row_count):
    program, expected = (create_program(lambda: nn.Sequential(layer_type())) for _ in range(2))
    for _ in range(3):
        model = program.fit_module(new_row_count=new_row_count)
        assert model.digest == expected.sync_module().digest
        assert model.choice.source != "cloud"
    assert all(layer.training for layer in program.module.modules())
    if layer_type is MergingLayer:
        assert torch.equal(program.module[0].frozen.weight, create_linear().weight)


@pytest.mark.parametrize("run_call", [Program.fit_module, Program.sync_module])
@pytest.mark.parametrize("layer_type", [MergingLayer, CachingLayer])
def test_module_in_evaluation_mode_gets_consistent_tensors(create_program, layer_type, run_call):
    program = create_program(layer_type)
    program.adapter._client.sync({name: 3 * item for name, item in program.adapter.model.parameters.items()})
    program.module.eval()(INPUTS)
    program.adapter = TorchAdapter(program.adapter._client, program.module, keep_module=False)
    for _ in range(3):
        reference = layer_type()
        reference.trained.load_state_dict(program.module.trained.state_dict())
        assert not program.module.training
        torch.testing.assert_close(program.module(INPUTS), reference(INPUTS), rtol=0, atol=1e-4)
        run_call(program)
        program.module.eval()


@pytest.mark.parametrize("schedules_each_step", [False, True])
@pytest.mark.parametrize("wrapper", [None, Lookahead, PlainLookahead])
def test_wrappers_and_schedulers_advance_only_by_uploaded_passes(
    create_program, wrapper, schedules_each_step
):
    program, expected = (
        create_program(wrapper=wrapper, schedules_each_step=schedules_each_step) for _ in range(2)
    )
    group = program.inner.param_groups[0]

    def train_and_fail(module, rows):
        program.train_pass(module, rows)
        raise KeyboardInterrupt

    for _ in range(3):
        with pytest.raises(KeyboardInterrupt):
            program.adapter.fit(train_and_fail, program.compute_loss, len(ROWS))
        assert program.fit_module().digest == expected.sync_module().digest
        assert program.inner.param_groups[0] is group and group["lr"] == expected.inner.param_groups[0]["lr"]


def test_interrupt_between_the_pass_and_the_outbox_resets_the_optimizer(create_program, monkeypatch):
    program, expected = create_program(), create_program()
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(program.adapter._client, "sync_and_apply", lambda *_, **__: raise_interrupt())
        program.fit_module()
    for _ in range(2):
        assert program.fit_module().digest == expected.sync_module().digest


def test_fit_does_not_change_the_hooks_that_other_threads_iterate_over(create_program):
    program, expected_ids = create_program(), list(_global_optimizer_pre_hooks)

    def compute_loss(module, rows):
        assert list(_global_optimizer_pre_hooks) == expected_ids
        return program.compute_loss(module, rows)

    program.fit_module(compute_loss)


def test_threads_give_the_uploads_of_sync(create_program):
    expected, *programs = (create_program(wrapper=Lookahead) for _ in range(4))
    with ThreadPoolExecutor(3) as executor:
        digests = list(executor.map(lambda each: [each.fit_module().digest for _ in range(3)], programs))
    assert digests == [[expected.sync_module().digest for _ in range(3)]] * 3


def test_frozen_tensor_that_a_failed_pass_has_changed_is_restored(create_program):
    program = create_program(lambda: nn.Sequential(create_linear().requires_grad_(False), create_linear()))
    state = copy_state(program.module)

    def train_and_fail(module, rows):
        module[0].weight += 1
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        program.adapter.fit(train_and_fail, program.compute_loss, len(ROWS))
    assert_state(program.module, state)


def test_change_of_a_backbone_without_a_copy_is_reported(create_program, monkeypatch):
    monkeypatch.setattr(isolation, "MAX_COPIED_FROZEN_BYTES", 0)
    program = create_program(lambda: nn.Sequential(create_linear().requires_grad_(False), create_linear()))
    with pytest.raises(ConfigurationError, match=r"frozen tensor '0\.weight'"):
        program.fit_module(lambda module, rows: module[0].weight.add_(1).sum())


@pytest.mark.parametrize("key", [None, 1])
@pytest.mark.parametrize("name", ["weight", "bias"])
def test_module_that_is_trained_after_an_interruption_is_kept(create_program, name, key):
    program = create_program(exclude="bias")
    with pytest.raises(KeyboardInterrupt):
        program.fit_module(raise_interrupt, key=key)
    program.module.get_parameter(name).data.fill_(100)
    if key:
        with pytest.raises(KeyConflictError):
            program.fit_module(key=key)
    assert program.fit_module(lambda *_: 1.0, key=key and 2).receipt.sequence == 2
    assert program.module.get_parameter(name).min() > 99


def test_buffers_of_the_private_model_enter_no_upload(create_program):
    def create_module():
        return nn.Sequential(create_linear(), nn.BatchNorm1d(4))

    buffers = []
    for loads_private_model in (False, True):
        (program := create_program(create_module, exclude="1")).fit_module()
        program.adapter = TorchAdapter(program.adapter._client, program.module, keep_module=False)
        if loads_private_model:
            program.adapter.load_private_model()
        program.fit_module()
        TorchAdapter(program.adapter._client, program.module, keep_module=False)
        buffers.append(program.module[1].running_mean)
    assert torch.equal(*buffers)


@pytest.mark.parametrize("kind", ["adafactor", "lbfgs", "sparse", "opacus", "accelerate"])
def test_optimizers_with_unusual_state_give_the_uploads_of_sync(single_node, create_federation, kind):
    def run_calls(uses_fit):
        module, inputs = create_linear(), INPUTS
        if kind == "adafactor":
            module, inputs = module.bfloat16(), INPUTS.bfloat16()
        if kind == "sparse":
            module, inputs = nn.Embedding.from_pretrained(INPUTS / 2, False, sparse=True), torch.tensor(ROWS)
        client = create_federation(single_node, export_parameters(module)).create_client()
        optimizer = torch.optim.SGD(module.parameters(), 0.05, momentum=0.5)
        if kind in ("adafactor", "lbfgs"):
            optimizer = (torch.optim.LBFGS if kind == "lbfgs" else torch.optim.Adafactor)(
                module.parameters(), 0.01
            )
        if kind == "opacus":
            module = (opacus := pytest.importorskip("opacus")).GradSampleModule(module)
            optimizer = opacus.optimizers.DPOptimizer(
                optimizer, noise_multiplier=0, max_grad_norm=1, expected_batch_size=40
            )
        if kind == "accelerate":
            optimizer = pytest.importorskip("accelerate").Accelerator(cpu=True).prepare(optimizer)

        def compute_loss(module, rows):
            return (module(inputs[rows]) - INPUTS[rows]).square().mean()

        def train_pass(module, rows):
            def compute_gradients():
                optimizer.zero_grad()
                (loss := compute_loss(module, rows)).backward()
                return loss

            optimizer.step(compute_gradients)

        adapter = TorchAdapter(client, module, keep_module=False)
        for _ in range(3):
            if not uses_fit:
                train_pass(module, ROWS)
            yield (adapter.fit(train_pass, compute_loss, len(ROWS)) if uses_fit else adapter.sync()).digest

    assert list(run_calls(True)) == list(run_calls(False))


def test_folds_from_a_generator_survive_a_rollback_during_the_pass(create_program, single_node):
    (program := create_program()).sync_module()
    name = program.adapter._client.credentials.federation
    round_ids = [single_node.admin.get_phase(name).round_id]
    program.sync_module()

    def train_pass(module, rows):
        while round_ids:
            single_node.admin.rollback_federation(name, confirm=name, to_round=round_ids.pop())
        program.train_pass(module, rows)

    folds = iter([ROWS[:20], ROWS[20:]])
    assert program.adapter.fit(train_pass, program.compute_loss, len(ROWS), folds=folds).replacement is None


def test_proximal_loss_covers_parameters_that_state_dict_returns_detached(create_program):
    module = (program := create_program()).module
    module.state_dict = lambda **_: {name: each.detach() for name, each in module.named_parameters()}
    adapter = TorchAdapter(program.adapter._client, module, keep_module=False, proximal_weight=2)
    module.bias.data += 1
    assert adapter.compute_proximal_loss() == 4


def test_last_pass_of_a_finite_schedule_is_validated(single_node, create_federation):
    federation = create_federation(single_node, export_parameters(module := create_linear()))
    optimizer = torch.optim.SGD(module.parameters(), 0.1)
    scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.1, total_steps=8)

    def train(module, row_indexes):
        for _ in range(4):
            optimizer.step()
            scheduler.step()

    adapter = TorchAdapter(federation.create_client(timeout_s=60), module, keep_module=True)
    for call_count in (1, 2):
        with pytest.raises(KeyboardInterrupt):
            adapter.fit(train, raise_interrupt, 20)
        adapter.fit(train, lambda *_: 1.0, 20)
        assert scheduler.last_epoch == 4 * call_count


def test_call_that_is_interrupted_in_its_upload_keeps_the_attributes_of_its_pass(create_program):
    program, expected = (create_program(WarmingLayer) for _ in range(2))
    with (
        patch.object(program.adapter, "_load_synced_model", raise_interrupt),
        pytest.raises(KeyboardInterrupt),
    ):
        program.fit_module()
    assert program.fit_module().receipt.sequence == expected.sync_module().receipt.sequence
    assert program.module.step_count == expected.module.step_count
