"""Slowly training clients that 0.3.0 has averaged. Uploads depend only on the mean of a client's rows."""

import numpy as np
import pytest

from fedkin.client.validation.dataset import Dataset
from fedkin.client.validation.selection import Selector
from tests.attention.test_kinship import run_upgraded_fleet

CLIENT_COUNT, ROW_COUNT, RATE = 12, 100, 0.03


def compute_fit_parameters(rows, cloud_models):
    def train(parameters, row_indexes):
        return {"mean": parameters["mean"] + RATE * (rows[row_indexes].mean(axis=0) - parameters["mean"])}

    def compute_loss(parameters, row_indexes):
        return np.square(rows[row_indexes] - parameters["mean"]).mean()

    selector = Selector()
    for model in cloud_models:
        selector.update_choice(Dataset(train, compute_loss, len(rows)), {"mean": model})
    return selector.compute_parameters()["mean"]


@pytest.mark.parametrize("is_distinct", [True, False])
def test_slow_fleet_that_an_earlier_release_has_averaged_separates_with_fit(is_distinct):
    """The twins have equal row means: those of distinct clients, or the noise of alike ones around 0."""
    cloud_models, (optima, *_) = map(np.array, zip(*run_upgraded_fleet(CLIENT_COUNT, RATE), strict=True))
    noise = np.random.default_rng(1).standard_normal((CLIENT_COUNT, ROW_COUNT, optima.shape[1]))
    noise -= noise.mean(axis=1, keepdims=True)
    rows = optima[:, None] + noise * (0.1 if is_distinct else ROW_COUNT**0.5)
    parameters = np.array(list(map(compute_fit_parameters, rows, cloud_models.swapaxes(0, 1))))
    if is_distinct:
        assert np.square(parameters - optima).mean() < 0.1
    else:
        # The server cannot tell the twins apart, so it isolates both in the end. `fit` adds no noise to that.
        np.testing.assert_array_equal(parameters, cloud_models[-1])
        # Rounding moves the ratio from 0.44 to 0.53. An isolation in the first pass would give 0.75.
        assert np.square(parameters).mean() < 0.6 * np.square(optima).mean()
        assert np.square(cloud_models[14]).mean() < 0.05 * np.square(optima).mean()
