"""The error after a rollback, by what happens to the attention profiles. See journal/rollback.md.

PYTHONPATH=. python experiments/rollback_profiles.py
"""

import copy

import numpy as np

from fedkin.attention import Attention, Sketcher
from fedkin.attention.profiles import PROFILE_SIZE
from fedkin.attention.restoration import InspectedUpload, restore_profile
from fedkin.attention.table import NO_UPLOAD
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import Schema

SIZE, CLIENT_COUNT, GROUP_COUNT, ONLINE_FRACTION = 1000, 48, 4, 0.7
MODES = ("no bad release", "no rollback", "kept", "empty", "saved", "rebuilt")


class Fleet:
    def __init__(self, seed):
        self.generator, parameters = np.random.default_rng(seed), {"w": np.zeros(SIZE, np.float32)}
        self.schema = Schema.from_parameters(parameters)
        self.attention = Attention(FederationSettings(), Sketcher(self.schema, self.schema.pack(parameters)))
        targets = 0.8 * self.generator.normal(size=SIZE) + 0.6 * self.generator.normal(
            size=(GROUP_COUNT, SIZE)
        )
        self.targets = targets[np.arange(CLIENT_COUNT) % GROUP_COUNT]
        self.models, self.syncs, self.ordinal = np.zeros((CLIENT_COUNT, SIZE), np.float32), {}, 0

    def inspect_upload(self, upload):
        payload, sketcher = self.schema.pack({"w": upload}), self.attention.sketcher
        return sketcher.compute_sketch(payload), sketcher.measure_traits([payload])

    def run_round(self, is_corrupt=False):
        """Return the mean error of the models."""
        for index in self.generator.permutation(CLIENT_COUNT).tolist():
            if self.generator.random() > ONLINE_FRACTION:
                continue
            target = (
                self.targets[index]
                + is_corrupt * np.roll(self.targets[index], 1)
                + self.generator.normal(0, 1, SIZE)
            )
            upload = (self.models[index] + 0.3 * (target - self.models[index])).astype(np.float32)
            selection = self.attention.select_neighbors(index, *self.inspect_upload(upload))
            inputs = [upload, *(self.syncs[each][0][0] for each in selection.neighbors)]
            self.models[index], self.ordinal = (
                np.array(selection.weights) @ np.array(inputs),
                self.ordinal + 1,
            )
            self.syncs[index] = inputs, selection, self.ordinal
            self.attention.set_profile(index, selection.profile, self.ordinal)
        return (self.models - self.targets).std(axis=1).mean()

    def roll_back(self, mode, models, syncs):
        self.models = models
        for index, (inputs, selection, ordinal) in syncs.items():
            profile, current, self.syncs[index] = (
                selection.profile,
                self.syncs[index][1].profile,
                syncs[index],
            )
            if mode == "rebuilt":
                inspected = [
                    InspectedUpload.from_sketch(sketch, traits[0])
                    for sketch, traits in map(self.inspect_upload, inputs)
                ]
                profile = restore_profile(
                    current, inspected, selection.weights, selection.neighbors, max(0, ordinal - CLIENT_COUNT)
                )
            if mode == "kept":
                self.attention.remove_client(index)
            elif mode == "empty":
                self.attention.table.store_profile(index, bytes(PROFILE_SIZE), 0, NO_UPLOAD, False)
            else:
                self.attention.set_profile(index, profile, ordinal)


def measure_errors(mode, seed):
    fleet = Fleet(seed)
    error_before = [fleet.run_round() for _ in range(40)][-1]
    models, syncs = copy.copy(fleet.models), copy.copy(fleet.syncs)
    for _ in range(8 * (mode != "no bad release")):
        fleet.run_round(is_corrupt=True)
    if mode in MODES[2:]:
        fleet.roll_back(mode, models, syncs)
    errors = [fleet.run_round() for _ in range(16)]
    return [error_before, *(errors[count - 1] for count in (1, 2, 4, 8, 16))]


if __name__ == "__main__":
    print("The error before, and after 1, 2, 4, 8 and 16 rounds")
    for mode in MODES:
        print(f"{mode:15}", np.mean([measure_errors(mode, seed) for seed in range(3)], axis=0).round(3))
