"""Saves the values that a constructor without `keep_module` is about to replace."""

from collections.abc import Mapping
from pathlib import Path

import torch

from fedkin.client.pytorch.digests import compute_object_digest, copy_tensor, has_equal_values, is_readable
from fedkin.client.pytorch.extra_states import is_serializable
from fedkin.client.pytorch.restoring import RestorePlan
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import open_atomically

MAX_FILE_COUNT = 8
"""A random initialization gives a file at each start. The first file and the newest ones stay."""


def save_replaced_values(directory: Path, plan: RestorePlan, cloud: Mapping[str, torch.Tensor]) -> None:
    """Write `replaced-DIGEST.pt`, a partial `state_dict`. `cloud` has the shared tensors to load, by name."""
    structure, loaded = plan.structure, {**cloud, **plan.tensors}
    values: dict[str, object] = {
        key: copy_tensor(tensor)
        for name, key in structure.find_keys(sorted(loaded)).items()
        if is_readable(tensor := structure.tensors[key]) and not has_equal_values(tensor, loaded[name])
    }
    for name, layer in structure.list_extra_state_layers().items():
        if name in plan.extra_states and is_serializable(state := layer.get_extra_state()):
            values[name] = state
    if not values:
        return
    path = directory / f"replaced-{compute_object_digest(values)[:16]}.pt"
    try:
        if not path.exists():
            with open_atomically(path, 0o600) as file:
                torch.save(values, file)
        earlier = sorted(
            set(directory.glob("replaced-*.pt")) - {path}, key=lambda each: each.stat().st_mtime_ns
        )
        for expired in earlier[1 : 2 - MAX_FILE_COUNT]:
            expired.unlink(missing_ok=True)
    except (OSError, RuntimeError) as error:  # PyTorch reports a full disk as `RuntimeError`.
        raise ConfigurationError(
            f"cannot write {path} (keep_module=False replaces the module's values without a copy): {error}"
        ) from error
