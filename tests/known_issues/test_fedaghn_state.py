"""The learned `p` and `q` of `fedaghn`."""

import numpy as np
import pytest

from fedkin.protocol.messages import FederationSettings
from tests.attention.test_fedaghn import create_driver, remove_stored_settings
from tests.attention.test_tensors import TensorDriver


def create_fleet(scale, **parameters):
    generator = np.random.default_rng(0)
    optima = generator.normal(size=(4, 2000)) + generator.normal(size=2000)
    models = [{"kernel": np.zeros(2000, np.float32)}] * 24
    driver = TensorDriver(models[0], weighting_rule="fedaghn", rule_parameters=parameters)

    def sync_client(client):
        """Return the weight of other groups."""
        target = scale * (optima[client % 4] + 0.5 * generator.normal(size=2000))
        kernel = np.float32(0.7 * models[client]["kernel"] + 0.3 * target)
        models[client], weights = driver.sync(client, {"kernel": kernel})
        return sum(weight for other, weight in weights.items() if (other - client) % 4)

    for index in range(25 * 24):
        sync_client(index % 24)
    return driver, sync_client


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="p starts again from its setting")
@pytest.mark.parametrize(
    ("scale", "before", "after"),
    [
        (1, {"learning_rate": 0.01}, {"learning_rate": 0.01}),
        (100, {"p": 1000.0, "learning_rate": 0.0}, {}),  # 0.3.0 learns this p from the defaults.
    ],
)
def test_upgrade_keeps_every_learned_self_weight(scale, before, after):
    driver, sync_client = create_fleet(scale, **before)
    remove_stored_settings(driver.attention)
    driver.attention.settings = FederationSettings(weighting_rule="fedaghn", rule_parameters=after)
    assert max(map(sync_client, range(24))) < 0.3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a step that lowers p is not bounded")
def test_fedaghn_keeps_groups_with_large_updates_separate():
    _, sync_client = create_fleet(300)
    assert max(sync_client(index % 24) for index in range(30 * 24)) < 0.3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the state counts as learned by the defaults")
def test_default_parameters_replace_the_q_of_release_0_3_0():
    driver, draw_uploads = create_driver(q=50.0, learning_rate=0.0)
    remove_stored_settings(driver.attention)
    driver.attention.settings = FederationSettings(weighting_rule="fedaghn")
    assert driver.sync_all(draw_uploads()).max() < 0.4
