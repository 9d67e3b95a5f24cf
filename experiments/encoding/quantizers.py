"""Encodings that were compared with `int8`, simulated in floating point."""

from dataclasses import dataclass

import numpy as np

from fedkin.simulation.evaluation.aggregator import ServerAggregator

GOLDEN_RATIO = (5**0.5 - 1) / 2


@dataclass(frozen=True)
class Design:
    """The defaults are the shipped format."""

    block_size: int = 62
    upload_bits: int = 8
    model_bits: int = 8
    steps: str = "power"
    """`power` of two, or `exact`: the largest magnitude over the largest level."""
    upload_rounding: str = "random"
    """`nearest`, `random`, `golden` (a fixed random offset plus a golden-ratio sequence) or `feedback`."""
    model_rounding: str = "random"

    @classmethod
    def parse(cls, text):
        pairs = (assignment.split("=") for assignment in text.split(",") if assignment != "default")
        return cls(**{name: int(value) if value.isdigit() else value for name, value in pairs})


class Quantizer:
    """Rounds the rows of differences from the initial parameters. Blocks do not span tensors."""

    def __init__(self, design, tensor_ranges, client_count, seed):
        self.design = design
        size = max(each.stop for each in tensor_ranges)
        self._starts = np.concatenate(
            [np.arange(each.start, each.stop, design.block_size) for each in tensor_ranges]
        )
        self._sizes = np.diff(self._starts, append=size)
        self._generator = np.random.default_rng(seed)
        self._offsets = self._generator.random((client_count, size))
        self._residuals = np.zeros((client_count, size))

    def round_upload(self, client, differences):
        rounding = self.design.upload_rounding
        if rounding == "feedback":
            differences = differences + self._residuals[client]
        self._offsets[client] = (self._offsets[client] + GOLDEN_RATIO) % 1
        dither = self._offsets[client] if rounding == "golden" else self._draw_dither(rounding)
        rounded = self._round(differences, self.design.upload_bits, dither)
        self._residuals[client] = differences - rounded
        return rounded

    def round_model(self, differences):
        return self._round(differences, self.design.model_bits, self._draw_dither(self.design.model_rounding))

    def _draw_dither(self, rounding):
        return self._generator.random(self._offsets.shape[1]) if rounding == "random" else 0.5

    def _round(self, differences, bit_count, dither):
        max_level = 2 ** (bit_count - 1) - 1
        steps = np.maximum(np.maximum.reduceat(np.abs(differences), self._starts) / max_level, 2.0**-100)
        if self.design.steps == "power":
            steps = 2 ** np.ceil(np.log2(steps) - 3e-6)
        steps = np.repeat(steps, self._sizes)
        return np.floor(differences / steps + dither).clip(-max_level, max_level) * steps


class QuantizedAggregator(ServerAggregator):
    def __init__(self, fleet, design):
        super().__init__(fleet)
        self._quantizer = Quantizer(design, list(self.columns.values()), len(self.models), fleet.seed)
        self._origin = self.initial.astype(np.float64)

    def build_model(self, client, round_index):
        differences = self._quantizer.round_upload(client, self.uploads[client] - self._origin)
        self.uploads[client] = self._origin + differences
        model = super().build_model(client, round_index)
        if len(self.history[-1].inputs) == 1:
            return model
        return self._origin + self._quantizer.round_model(model - self._origin)
