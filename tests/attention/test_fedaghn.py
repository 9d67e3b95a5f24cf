"""The state that `fedaghn` keeps in each profile."""

import numpy as np
import pytest

from fedkin.attention.profiles import PROFILE_SIZE
from fedkin.protocol.messages import FederationSettings
from tests.attention.fleet import AttentionDriver, draw_groups


def create_driver(**parameters):
    draw_uploads = draw_groups(np.random.default_rng(0), [0] * 6, 300)
    driver = AttentionDriver(np.zeros(300), weighting_rule="fedaghn", rule_parameters=parameters)
    for _ in range(3):
        driver.sync_all(draw_uploads())
    return driver, draw_uploads


def test_new_parameters_apply_to_clients_that_have_synced():
    driver, draw_uploads = create_driver(learning_rate=0.0)
    driver.attention.settings = FederationSettings(weighting_rule="fedaghn", rule_parameters={"p": 4.0})
    np.testing.assert_allclose(driver.sync_all(draw_uploads()).diagonal(), 0.8)


@pytest.mark.parametrize("factor", [100, 1e10])
def test_one_large_upload_reaches_no_other_model_and_isolates_nobody(factor):
    generator, driver = np.random.default_rng(0), AttentionDriver(np.zeros(20_000), weighting_rule="fedaghn")
    optimum, models = generator.standard_normal(20_000), np.zeros((6, 20_000))
    for pass_index in range(60):
        for client in range(6):
            upload = (models[client] + optimum) / 2 + 0.1 * generator.standard_normal(20_000)
            models[client] = driver.sync_model(
                client, upload * (factor if (pass_index, client) == (10, 0) else 1)
            )
        if pass_index == 10:
            assert np.square(models[1:] - optimum).mean() < 0.1
    assert all(driver.sync(client, models[client]).neighbors for client in range(6))


@pytest.mark.parametrize("state_size", [1, 1035, 1036])
def test_state_of_release_0_3_0_or_a_truncated_one_fails_no_sync(state_size):
    driver, draw_uploads = create_driver()
    profile, ordinal = driver.profiles[5]
    stored = b"\2\0" + profile[2:2744] + profile[PROFILE_SIZE:][:state_size]
    driver.attention.set_profile(5, stored, ordinal)
    assert driver.sync_all(draw_uploads()).min() > 0
