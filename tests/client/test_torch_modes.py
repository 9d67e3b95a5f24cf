"""The adapter changes modes by the calls that the program has used, and returns to the program's modes."""

import pytest

from fedkin import ConfigurationError
from tests.client.torch_modules import nn, torch

# isort: split
from tests.client.test_torch_fit_isolation import INPUTS, create_linear, create_program  # noqa: F401


class EvalOverrideLayer(nn.Module):
    """Only `eval()` clears `is_scaled`, so the `eval()` of a parent does not."""

    def __init__(self):
        super().__init__()
        self.trained, self.is_scaled = create_linear(), True

    def train(self, mode=True):
        self.is_scaled = True
        return super().train(mode)

    def eval(self):
        super().eval()
        self.is_scaled = False
        return self

    def forward(self, inputs):
        return self.trained(inputs) / (1 + self.is_scaled)


class OptionalArgumentLayer(EvalOverrideLayer):
    def eval(self, option=None):
        return super().eval()


class ForwardingLayer(nn.Sequential):
    def __init__(self):
        super().__init__(EvalOverrideLayer())

    def eval(self):
        super().eval()[0].eval()
        return self


FORWARDING_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="nothing records that the child's eval() was called"
)


class ModelessLayer(nn.Sequential):
    def __init__(self):
        super().__init__(create_linear())

    def train(self):
        return super().train(True)

    def eval(self):
        return super().train(False)


class RequiredModeLayer(nn.Sequential):
    def __init__(self):
        super().__init__(create_linear())

    def train(self, mode):
        return super().train(mode)


def run_sync(program):
    program.adapter.sync()


def run_fit(program):
    program.adapter.fit(lambda *_: None, program.compute_loss, len(INPUTS))


def list_flags(module):
    return [(layer.training, getattr(layer, "is_scaled", None)) for layer in module.modules()]


@pytest.mark.parametrize("run_call", [run_sync, run_fit])
@pytest.mark.parametrize(
    ("create_module", "layer_name"),
    [
        (EvalOverrideLayer, ""),
        (lambda: nn.Sequential(EvalOverrideLayer()), ""),
        (lambda: nn.Sequential(EvalOverrideLayer()), "0"),
        (ModelessLayer, ""),
        (RequiredModeLayer, ""),
        (OptionalArgumentLayer, ""),
        pytest.param(ForwardingLayer, "", marks=FORWARDING_MARK),
    ],
    ids=["own_eval", "eval_of_parent", "eval_of_child", "no_mode", "required_mode", "optional", "forwarding"],
)
def test_call_keeps_the_evaluation_mode(create_program, create_module, layer_name, run_call):  # noqa: F811
    program = create_program(create_module)
    program.module.get_submodule(layer_name).eval()
    expected = list_flags(program.module)
    run_call(program)
    assert list_flags(program.module) == expected


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_refusal_of_an_exported_layer_keeps_the_modes(create_program):  # noqa: F811
    graph = torch.export.export(create_linear(), (INPUTS,)).module()
    program = create_program(lambda: nn.Sequential(nn.BatchNorm1d(4).eval(), graph, create_linear()))
    expected = list_flags(program.module)
    with pytest.raises(ConfigurationError, match="eval"):
        run_fit(program)
    assert list_flags(program.module) == expected


class SkippedBackboneModule(nn.Module):
    def __init__(self):
        super().__init__()
        self.backbone, self.head = EvalOverrideLayer().requires_grad_(False).eval(), create_linear()

    def train(self, mode=True):
        self.training = mode
        self.head.train(mode)
        return self

    def forward(self, inputs):
        return self.head(self.backbone(inputs))


def test_validation_keeps_the_mode_of_a_layer_that_eval_skips(create_program):  # noqa: F811
    program, flags = create_program(SkippedBackboneModule), set()

    def compute_loss(module, rows):
        flags.update(list_flags(module.backbone)[:1])
        return program.compute_loss(module, rows)

    program.fit_module(compute_loss)
    assert flags == {(False, False)}


class ScoringLayer(RequiredModeLayer):
    def eval(self, inputs):
        return self.train(False)(inputs).mean()


class OptionalScoringLayer(ScoringLayer):
    def eval(self, inputs=None):
        return super().eval(inputs)


SCORING_MARK = pytest.mark.xfail(strict=True, raises=TypeError, reason="its signature is that of a mode's")


class FreezingLayer(nn.Sequential):
    def __init__(self):
        super().__init__(create_linear())

    def eval(self):
        return super().eval().requires_grad_(False)


@pytest.mark.parametrize(
    "layer_type", [ScoringLayer, FreezingLayer, pytest.param(OptionalScoringLayer, marks=SCORING_MARK)]
)
def test_sync_calls_no_eval_that_has_another_purpose(create_program, layer_type):  # noqa: F811
    program = create_program(layer_type)
    expected = list_flags(program.module.train(False))
    run_sync(program)
    assert list_flags(program.module) == expected
    assert all(parameter.requires_grad for parameter in program.module.parameters())


class NestingLayer(RequiredModeLayer):
    depth = 0

    def train(self, mode=True):
        self.depth = 0 if mode else self.depth + 1
        return super().train(mode)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="eval() follows the return to the modes")
def test_validation_enters_evaluation_mode_once(create_program):  # noqa: F811
    program, depths = create_program(NestingLayer), set()
    program.module.eval()
    program.fit_module(lambda module, _: depths.add(module.depth) or 1.0)
    assert depths == {1}


class SamplingLayer(nn.Sequential):
    def __init__(self):
        super().__init__(create_linear())

    def eval(self):
        self.is_sampling = False
        return super().eval()


def test_validation_calls_an_override_of_eval_also_in_evaluation_mode(create_program):  # noqa: F811
    program, flags = create_program(SamplingLayer), set()
    program.module.eval()
    program.adapter.fit(
        lambda module, _: setattr(module, "is_sampling", True),
        lambda module, _: flags.add(module.is_sampling) or 1.0,
        len(INPUTS),
    )
    assert flags == {False}
