"""Fleets that `sync` wrongly averages, each beside a twin with the same uploads that must be averaged."""

import numpy as np
import pytest

from tests.attention.classification import Optimizer
from tests.attention.regression import RegressionTask, draw_coefficients
from tests.client.test_fit_quality import run_fleet


@pytest.mark.parametrize(("client_count", "shared_fraction"), [(6, 0.86), (12, 0.05)])
def test_fit_separates_distinct_clients_and_pools_their_twins(client_count, shared_fraction):
    generator, groups = np.random.default_rng(0), np.zeros(client_count, int)
    shared = np.sqrt(shared_fraction) * draw_coefficients(generator, groups, 100)
    own = np.sqrt(1 - shared_fraction) * draw_coefficients(generator, np.arange(client_count), 100)
    task = RegressionTask(shared + own, 500, 0.1, Optimizer(0.05, 10), 0)
    distinct, _, ratios = run_fleet(task)
    assert task.compute_errors({"weights": distinct.models}).mean() > 2 * 0.1, "sync has separated the fleet"
    assert ratios.mean() < 1.1

    # With residuals that no gradient sees, label noise explains `own`, and the uploads stay the same.
    for features, targets, difference in zip(task._features, task._targets, own, strict=True):
        noise = generator.normal(0, np.linalg.norm(features @ difference) / 10, len(targets))
        targets += noise - features @ np.linalg.lstsq(features, noise, rcond=None)[0]
    twin, local, _ = run_fleet(task)
    fit_error, blend_error, local_error = (
        np.linalg.norm(models - shared)
        for models in (twin.get_evaluated_models(60), twin.models, local.models)
    )
    assert fit_error < 0.7 * blend_error + 0.3 * local_error < 0.85 * local_error
