"""Tells the values that a program creates at each start from trained ones, by those of its first start."""

import math
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import torch

from fedkin.client.pytorch.digests import compute_tensor_digest, copy_tensor
from fedkin.protocol.files import open_atomically

FILE_NAME = "start-values-3.pt"
"""The number is the format version. Each has added one item to the file's tuple."""
_EARLIER_FILE_NAMES = ("start-values-2.pt", "start-values-1.pt")
_SAMPLE_SIZE = 256
_MIN_CORRELATION = 0.5
_MIN_STANDARD_DEVIATIONS = 4.0
_MIN_CLOSER_FRACTION = 0.7
_MAX_ROUNDING_ERROR = 1e-4
"""Relative to a tensor's norm. A seeded initialization differs between CPUs and thread counts."""


class StartValues:
    """A sample of each parameter and a digest of each tensor. Without them, no value counts as trained."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / FILE_NAME
        self._samples: dict[str, torch.Tensor] = {}
        self._digests: dict[str, str] = {}
        self._fixed_names: list[str] = []
        """The parameters whose first values were the federation's initial ones, and so are not random."""
        self._write_counts: dict[str, int] = {}
        """How often the first start had written each parameter in place. `load_state_dict` adds one."""
        with suppress(Exception):  # `torch.load` raises many types for a missing or damaged file.
            path = next(filter(Path.exists, (directory / name for name in (FILE_NAME, *_EARLIER_FILE_NAMES))))
            items = list(torch.load(path, weights_only=True))
            items += [[], {}][len(items) - 2 :]
            self._samples, self._digests, self._fixed_names, self._write_counts = items

    def add_tensors(
        self,
        parameters: Mapping[str, torch.Tensor],
        buffers: Mapping[str, torch.Tensor],
        initial: Mapping[str, torch.Tensor],
    ) -> None:
        """Record those that no earlier start has had. `initial` has the federation's initial values."""
        samples = {name: _take_sample(parameters[name]) for name in parameters.keys() - self._samples.keys()}
        tensors = {name: parameters[name] for name in samples} | dict(buffers)
        digests = {
            name: compute_tensor_digest([tensors[name]]) for name in tensors.keys() - self._digests.keys()
        }
        counts = {
            name: _count_writes(parameters[name]) for name in parameters.keys() - self._write_counts.keys()
        }
        if samples or digests or counts:
            self._write_counts |= counts
            self._samples |= samples
            self._fixed_names += [
                name
                for name in samples.keys() & initial.keys()
                if torch.equal(samples[name], _take_sample(initial[name]))
            ]
            self._digests |= digests
            with suppress(OSError, RuntimeError), open_atomically(self._path, 0o600) as file:
                torch.save((self._samples, self._digests, self._fixed_names, self._write_counts), file)

    def has_first_values(self, parameters: Mapping[str, torch.Tensor]) -> bool:
        return all(
            self._digests.get(name) == compute_tensor_digest([item]) for name, item in parameters.items()
        )

    def has_buffer_changed(self, name: str, buffer: torch.Tensor) -> bool:
        return name in self._digests and self._digests[name] != compute_tensor_digest([buffer])

    def find_trained_names(
        self, parameters: Mapping[str, torch.Tensor], synced: Mapping[str, torch.Tensor], has_uploaded: bool
    ) -> list[str]:
        """Return the first group of `parameters`, all or one layer, that shares its training with `synced`.

        It must correlate with `synced` beyond chance: for n independent values, a correlation has the
        variance 1 / (n - 1). A partly fixed initialization does too, but is as close to the first start.
        Before the first upload, `synced` may be the first start's values.
        A parameter in `_fixed_names` has no random part, so its correlation suffices.
        Few values show no correlation, so there a higher write count than at the first start suffices.
        """
        layers: dict[str, list[tuple[str, int, float, float]]] = {}
        loaded_names = []
        for name, parameter in parameters.items():
            if name not in self._samples or parameter.shape != synced[name].shape:
                continue
            values, first_values = _take_sample(parameter), self._samples[name]
            if values.shape != first_values.shape:
                continue
            if (values - first_values).norm() <= _MAX_ROUNDING_ERROR * first_values.norm():
                continue
            if _count_writes(parameter) > self._write_counts.get(name, math.inf):
                loaded_names.append(name)
            if (is_changed := values != first_values).sum() < 2:
                continue
            # An element that has its first value is no evidence, as an embedding's unused row.
            samples = torch.stack([values, _take_sample(synced[name]), first_values])[:, is_changed]
            if math.isfinite(correlation := float(torch.corrcoef(samples[:2])[0, 1])):
                distances = (samples[1:] - samples[0]).abs()
                is_closer = (torch.lt if has_uploaded else torch.le)(distances[0], distances[1])
                is_closer |= name in self._fixed_names
                row = name, len(is_closer) - 1, correlation, float(is_closer.float().mean())
                layers.setdefault(name.rpartition(".")[0], []).append(row)
        for rows in filter(None, ([row for layer in layers.values() for row in layer], *layers.values())):
            weight = sum(row[1] for row in rows)
            correlation = sum(count * value for _, count, value, _ in rows) / weight
            closer_fraction = sum(count * value for _, count, _, value in rows) / weight
            min_correlation = max(_MIN_CORRELATION, _MIN_STANDARD_DEVIATIONS / math.sqrt(weight))
            if correlation > min_correlation and closer_fraction > _MIN_CLOSER_FRACTION:
                return [row[0] for row in rows]
        value_count = sum(min(each.numel(), _SAMPLE_SIZE) for each in parameters.values())
        return loaded_names if value_count < (_MIN_STANDARD_DEVIATIONS / _MIN_CORRELATION) ** 2 else []


def _count_writes(tensor: torch.Tensor) -> int:
    return 0 if tensor.is_inference() else tensor._version


def _take_sample(tensor: torch.Tensor) -> torch.Tensor:
    """Return evenly spaced values, which are the same elements for each tensor of this shape."""
    count = min(tensor.numel(), _SAMPLE_SIZE)
    indexes = torch.arange(count) * (tensor.numel() - 1) // max(count - 1, 1)
    return copy_tensor(tensor.detach().flatten()[indexes]).real.float()
