"""`fit` restores each kind of container and scheduler, and writes nothing that validation has not changed."""

import collections
import dataclasses
import functools
import subprocess
import sys
import warnings
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.client.torch_modules import nn, torch

# isort: split
from torch.fx.immutable_collections import immutable_dict, immutable_list
from torch.optim import lr_scheduler

from tests.client.test_torch_fit_isolation import create_linear, create_program  # noqa: F401

SCHEDULERS = {
    "multi_step": lambda optimizer: lr_scheduler.MultiStepLR(optimizer, [2, 4], 0.5),
    "step": lambda optimizer: lr_scheduler.StepLR(optimizer, 2, 0.5),
    "restarts": lambda optimizer: lr_scheduler.CosineAnnealingWarmRestarts(optimizer, 3, 2),
    "cyclic": lambda optimizer: lr_scheduler.CyclicLR(optimizer, 0.001, 0.02, 3, mode="triangular2"),
    "one_cycle": lambda optimizer: lr_scheduler.OneCycleLR(optimizer, 0.02, total_steps=1000),
    "sequential": lambda optimizer: lr_scheduler.SequentialLR(
        optimizer, [lr_scheduler.LinearLR(optimizer), lr_scheduler.MultiStepLR(optimizer, [1, 3])], [2]
    ),
    "chained": lambda optimizer: lr_scheduler.ChainedScheduler(
        [lr_scheduler.ExponentialLR(optimizer, 0.9), lr_scheduler.MultiStepLR(optimizer, [2])]
    ),
}
READ_ONLY_SCRIPT = """
import sys, numpy, torch
from fedkin.client.pytorch.snapshots import Snapshot
snapshot = Snapshot(())
snapshot.add_value([torch.from_numpy(numpy.load(sys.argv[1], mmap_mode="r"))])
snapshot.restore_values()
"""


@dataclasses.dataclass
class Progress:
    step_count: int = 0


def advance_attribute(progress, is_training):
    progress.step_count += is_training
    return progress.step_count


def advance_counter(counter, is_training):
    counter["steps"] += is_training
    return counter["steps"]


def rotate_keys(ordered, is_training):
    if is_training:
        ordered.move_to_end(next(iter(ordered)))
    return next(iter(ordered))


class MirroredDict(dict):
    """It has each item as an attribute too."""

    def __setitem__(self, key, value):
        super().__setitem__(key, value)
        setattr(self, key, value)

    def __delitem__(self, key):
        super().__delitem__(key)
        delattr(self, key)


def advance_mirrored(mirrored, is_training):
    if is_training:
        mirrored["steps"] = getattr(mirrored, "steps", 0) + 1
        mirrored[f"step_{mirrored.steps}"] = None
    return getattr(mirrored, "steps", 0) + len(vars(mirrored))


def create_linked_list():
    return functools.reduce(lambda node, _: {"next": node}, range(2 * sys.getrecursionlimit()), {})


def create_nested_tensor():
    with warnings.catch_warnings(action="ignore"):
        return torch.nested.nested_tensor([torch.ones(2), torch.ones(3)])


def advance_jagged_tensor(tensor, is_training):
    return int(tensor.add_(is_training).values()[0])


STATES = {
    "jagged_tensor": (
        lambda: torch.nested.nested_tensor([torch.ones(2), torch.ones(3)], layout=torch.jagged),
        advance_jagged_tensor,
    ),
    "linked_list": (create_linked_list, lambda *_: 0),
    "nested_tensor": (create_nested_tensor, lambda *_: 0),
    "lazy_tensor": (lambda: [nn.UninitializedBuffer()], lambda *_: 0),
    "mirrored": (MirroredDict, advance_mirrored),
    "counter": (lambda: collections.Counter(steps=1), advance_counter),
    "order": (lambda: collections.OrderedDict.fromkeys(range(1009)), rotate_keys),
    "immutable": (lambda: (immutable_dict(a=1), immutable_list([1])), lambda *_: 0),
    "object": (Progress, advance_attribute),
}
OBJECT_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the object may be the program's, so it is not reset"
)
JAGGED_MARK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="its inner tensor is not reset")
CONTAINER_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the container may be the layer's, so it is reset"
)


class StatefulLayer(nn.Module):
    def __init__(self, create_state, advance_state):
        super().__init__()
        self.trained, self.state, self.advance_state = create_linear(), create_state(), advance_state

    def forward(self, inputs):
        return self.trained(inputs) * (1 + 1 / (1 + self.advance_state(self.state, self.training)))


class GrowingCacheLayer(nn.Module):
    """Only validation needs the longer table, and the vocabulary exceeds the limit of copied attributes."""

    def __init__(self):
        super().__init__()
        self.trained, self.vocabulary, self.cached_length = create_linear(), list(range(70_000)), 0
        self.register_buffer("table", torch.ones(0), persistent=False)

    def forward(self, inputs):
        if (length := 10 if self.training else 20) > self.cached_length:
            self.table, self.cached_length = torch.ones(length), length
        return self.trained(inputs) * self.table[length - 1]


def test_cache_and_its_length_are_reset_together_beside_a_large_attribute(create_program):  # noqa: F811
    program, expected = (create_program(GrowingCacheLayer) for _ in range(2))
    for _ in range(2):
        assert program.fit_module().digest == expected.sync_module().digest


class HistoryLayer(nn.Module):
    """`total` is the sum of `history`, and the attributes exceed the limit of copied attributes."""

    def __init__(self, initial_length, changes_buffer):
        super().__init__()
        self.trained, self.vocabulary = create_linear(), list(range(70_000))
        self.history, self.total, self.changes_buffer = [1] * initial_length, initial_length, changes_buffer
        self.register_buffer("step_count", torch.zeros(()), persistent=False)

    def forward(self, inputs):
        if self.training:
            self.history.append(1)
            self.total += 1
            self.step_count.add_(self.changes_buffer)
        return self.trained(inputs)


LARGE_CONTAINER_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the total is reset with the buffer, but the large list is not"
)


@pytest.mark.parametrize(
    ("initial_length", "changes_buffer"),
    [(0, False), (0, True), (70_000, False), pytest.param(70_000, True, marks=LARGE_CONTAINER_MARK)],
)
def test_list_and_its_sum_agree_in_a_large_layer(create_program, initial_length, changes_buffer):  # noqa: F811
    layer = HistoryLayer(initial_length, changes_buffer)
    program = create_program(lambda: layer)
    for _ in range(2):
        program.fit_module()
    assert layer.total == len(layer.history) > initial_length


@pytest.mark.parametrize("schedules_each_step", [False, True])
@pytest.mark.parametrize("name", SCHEDULERS)
def test_scheduler_gives_the_uploads_of_sync(create_program, name, schedules_each_step):  # noqa: F811
    program, expected = (create_program(schedules_each_step=schedules_each_step) for _ in range(2))
    for each in (program, expected):
        each.scheduler = SCHEDULERS[name](each.inner)
    for _ in range(5):
        assert program.fit_module().digest == expected.sync_module().digest
        assert program.inner.param_groups[0]["lr"] == expected.inner.param_groups[0]["lr"]


@pytest.mark.parametrize(
    "name",
    [
        "counter",
        "mirrored",
        "order",
        "immutable",
        "linked_list",
        "nested_tensor",
        "lazy_tensor",
        pytest.param("object", marks=OBJECT_MARK),
        pytest.param("jagged_tensor", marks=JAGGED_MARK),
    ],
)
def test_attribute_of_a_layer_gives_the_uploads_of_sync(create_program, name):  # noqa: F811
    program, expected = (create_program(lambda: StatefulLayer(*STATES[name])) for _ in range(2))
    for _ in range(3):
        assert program.fit_module().digest == expected.sync_module().digest


@pytest.mark.parametrize("is_in_object", [True, pytest.param(False, marks=CONTAINER_MARK)])
def test_rows_that_another_thread_appends_during_fit_are_kept(create_program, is_in_object):  # noqa: F811
    progress, appended = Progress(), []
    progress.rows = []
    state = progress if is_in_object else progress.rows
    program = create_program(lambda: StatefulLayer(lambda: state, lambda *_: 0))

    def compute_loss(module, rows):
        appended.append(executor.submit(progress.rows.append, None).result())
        return program.compute_loss(module, rows)

    with ThreadPoolExecutor(1) as executor:
        program.fit_module(compute_loss)
    assert progress.rows == appended != []


def test_tensor_in_read_only_memory_is_not_written(tmp_path):
    np.save(path := tmp_path / "table.npy", np.ones(8, np.float32))
    assert subprocess.run([sys.executable, "-c", READ_ONLY_SCRIPT, path], timeout=300).returncode == 0


@pytest.mark.parametrize("create_alias", [torch.detach, lambda parameter: parameter.detach().numpy()])
def test_alias_of_the_parameters_in_an_optimizer_changes_no_pass(create_program, create_alias):  # noqa: F811
    program, expected = create_program(), create_program()
    program.inner.aliases = list(map(create_alias, program.module.parameters()))
    for _ in range(2):
        model, expected_model = program.fit_module(), expected.fit_module()
        assert (model.digest, model.choice) == (expected_model.digest, expected_model.choice)
        assert torch.equal(program.module.weight, expected.module.weight)
