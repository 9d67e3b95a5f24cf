"""Keeps the passes that `fit` does not upload from changing what the next upload is trained with."""

import copy
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch.optim.optimizer import register_optimizer_step_pre_hook


@contextmanager
def record_optimizers(module: torch.nn.Module) -> Iterator[Callable[[], None]]:
    """The yielded function resets each optimizer of `module` to before its first step here."""
    states: WeakKeyDictionary[torch.optim.Optimizer, dict[str, Any]] = WeakKeyDictionary()
    parameter_ids = set(map(id, module.parameters()))

    def save_state(optimizer: torch.optim.Optimizer, *arguments: object) -> None:
        ids = (id(parameter) for group in optimizer.param_groups for parameter in group["params"])
        if optimizer not in states and not parameter_ids.isdisjoint(ids):
            states[optimizer] = copy.deepcopy(optimizer.state_dict())

    def reset_states() -> None:
        module.zero_grad()
        for optimizer, state in list(states.items()):
            optimizer.load_state_dict(copy.deepcopy(state))

    with register_optimizer_step_pre_hook(save_state):
        yield reset_states


@contextmanager
def preserve_modes(module: torch.nn.Module) -> Iterator[None]:
    """Undo any `train()` and `eval()` at the exit."""
    modes = [(layer, layer.training) for layer in module.modules()]
    try:
        yield
    finally:
        for layer, is_training in modes:
            layer.training = is_training
