"""Undoes the steps that the passes of `fit` take in the program's optimizers, wrappers and schedulers."""

import gc
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch.optim.optimizer import Optimizer, register_optimizer_step_pre_hook

from fedkin.client.pytorch.snapshots import Snapshot

_step_callbacks: set[Callable[[Optimizer], None]] = set()


def _take_snapshot(owner: object, excluded_ids: Collection[int]) -> Snapshot:
    """`load_state_dict` would replace `param_groups`, which wrappers share, and cast the state's dtypes."""
    snapshot = Snapshot({id(owner), *excluded_ids})
    if isinstance(owner, Optimizer):
        snapshot.add_value(vars(owner).get("state"), lambda _: True)
    snapshot.add_value(vars(owner), lambda value: hasattr(type(value), "state_dict"))
    return snapshot


@contextmanager
def record_optimizers(module: torch.nn.Module) -> Iterator[Callable[[], None]]:
    """The yielded function resets the optimizers of `module`, and what wraps or schedules them.

    One that is created later is reset to before its first step.
    """
    tensor_ids = {*map(id, module.parameters()), *map(id, module.buffers())}
    owners = _find_optimizers(tensor_ids)
    owner_ids = set(map(id, owners))
    snapshots = [_take_snapshot(owner, tensor_ids | owner_ids) for owner in owners]
    late_snapshots: WeakKeyDictionary[Optimizer, Snapshot] = WeakKeyDictionary()

    def add_optimizer(optimizer: Optimizer) -> None:
        is_known = id(optimizer) in owner_ids or optimizer in late_snapshots
        if not is_known and _has_parameters(optimizer, tensor_ids):
            late_snapshots[optimizer] = _take_snapshot(optimizer, tensor_ids | owner_ids)

    def reset_states() -> None:
        module.zero_grad()
        for snapshot in (*late_snapshots.values(), *snapshots):
            snapshot.restore_values()

    _step_callbacks.add(add_optimizer)
    try:
        yield reset_states
    finally:
        _step_callbacks.discard(add_optimizer)


def _find_optimizers(tensor_ids: set[int]) -> list[object]:
    """PyTorch has no registry, and runs no hook for schedulers or most wrappers. So the heap is searched."""
    classes = [Optimizer]
    for each in classes:
        classes += each.__subclasses__()
    found = {
        id(each): each
        for each in gc.get_referrers(*classes)
        if issubclass(type(each), Optimizer) and _has_parameters(each, tensor_ids)
    }
    added = list(found.values())
    while added:
        added = [each for each in _find_wrappers(added) if id(each) not in found]
        found |= {id(each): each for each in added}
    return list(found.values())


def _find_wrappers(targets: list[Any]) -> list[Any]:
    """Return the objects with a method `step` and one of `targets` as an attribute, except trainers."""
    referrers = gc.get_referrers(*targets)
    if dictionaries := [each for each in referrers if type(each) is dict]:
        referrers += gc.get_referrers(*dictionaries)
    target_ids = set(map(id, targets))
    return [
        each
        for each in referrers
        if hasattr(type(each), "step")
        and not isinstance(each, torch.nn.Module)
        and not target_ids.isdisjoint(map(id, values := list(getattr(each, "__dict__", {}).values())))
        and (hasattr(each, "param_groups") or not any(isinstance(value, torch.nn.Module) for value in values))
    ]


def _has_parameters(optimizer: Optimizer, tensor_ids: set[int]) -> bool:
    """Another thread may still be constructing `optimizer`."""
    groups = getattr(optimizer, "param_groups", None) or ()
    return any(id(parameter) in tensor_ids for group in groups for parameter in group["params"])


def _run_step_callbacks(optimizer: Optimizer, *arguments: object) -> None:
    for callback in tuple(_step_callbacks):
        callback(optimizer)


# Only once, since every `step()` of any thread iterates over the global hooks.
register_optimizer_step_pre_hook(_run_step_callbacks)
