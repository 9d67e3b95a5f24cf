"""What the privacy noise of shared seasons costs mature stores whose products have no season."""

import numpy as np
import pytest

from fedkin.forecast.features import FeatureTable
from fedkin.forecast.model import forecast_demand
from tests.forecast.test_pooling import blend_tables, create_history, write_tables


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a few stores do not average the noise out")
def test_noise_of_shared_seasons_does_not_raise_the_error_of_weekly_stores():
    generator = np.random.default_rng(0)
    histories = [create_history(generator.gamma(2, 50, (70, 8)), seed, period_days=7) for seed in range(3)]
    uploads = [write_tables(history, secret=None) for history in histories]
    exact_model = {name: np.mean([upload[name] for upload in uploads], axis=0) for name in uploads[0]}

    def compute_error(model):
        forecasts = [forecast_demand(model, FeatureTable(history), 4).mean(axis=0) for history in histories]
        return np.abs(np.array(forecasts) - 100).mean()

    assert compute_error(blend_tables(histories)) < 1.02 * compute_error(exact_model)
