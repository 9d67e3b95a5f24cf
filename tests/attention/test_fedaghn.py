"""The state that `fedaghn` keeps in each profile."""

import numpy as np
import pytest

from fedkin.attention.profiles import PROFILE_SIZE
from fedkin.protocol.messages import FederationSettings
from tests.attention.fleet import AttentionDriver, draw_groups
from tests.attention.test_tensors import TensorDriver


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


def remove_stored_settings(attention):
    """Give each state the size that it had in 0.3.0."""
    with attention.table.lock_arrays(0):
        suffixes = attention.table.suffixes
        suffixes.update({client: suffix[:1036] for client, suffix in suffixes.items()})


@pytest.mark.parametrize("changes_projection", [False, True])
def test_upgrade_keeps_the_learned_separation_of_groups(monkeypatch, changes_projection):
    generator = np.random.default_rng(0)
    optima = generator.normal(size=(4, 2000)) + generator.normal(size=2000)
    initial = {"bn.var": np.ones(32, np.float32), "kernel": np.zeros(2000, np.float32)}
    driver, models = TensorDriver(initial, weighting_rule="fedaghn"), [initial] * 24

    def sync_clients():
        """Return the largest weight of other groups in a model."""
        unrelated_weights = []
        for client in generator.permutation(24).tolist():
            target = optima[client % 4] + 0.5 * generator.normal(size=2000)
            kernel = np.float32(0.7 * models[client]["kernel"] + 0.3 * target)
            models[client], weights = driver.sync(client, initial | {"kernel": kernel})
            unrelated_weights.append(sum(weight for other, weight in weights.items() if (other - client) % 4))
        return max(unrelated_weights)

    sketcher = driver.attention.sketcher
    if changes_projection:
        monkeypatch.setattr("fedkin.attention.sketch.find_unlisted_statistics", lambda *_: {})
        driver.attention.sketcher = TensorDriver(initial).attention.sketcher
    assert [sync_clients() for _ in range(25)][-1] < 0.2
    driver.attention.sketcher = sketcher
    remove_stored_settings(driver.attention)
    assert max(sync_clients() for _ in range(4)) < 0.3


@pytest.mark.parametrize("parameters", [{"q": 0.0}, {"learning_rate": 0.0}])
def test_explicit_parameters_replace_the_q_of_release_0_3_0(parameters):
    driver, draw_uploads = create_driver(q=50.0, learning_rate=0.0)
    remove_stored_settings(driver.attention)
    driver.attention.settings = FederationSettings(weighting_rule="fedaghn", rule_parameters=parameters)
    assert driver.sync_all(draw_uploads()).max() < 0.4


def test_upgrade_resets_a_p_that_an_outlier_has_raised():
    driver, draw_uploads = create_driver(p=1000.0, learning_rate=0.0)
    remove_stored_settings(driver.attention)
    driver.attention.settings = FederationSettings(weighting_rule="fedaghn")
    np.testing.assert_allclose(driver.sync_all(draw_uploads()).diagonal(), 0.05 / 1.05)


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


def test_fedaghn_keeps_groups_with_large_updates_separate():
    _, sync_client = create_fleet(300)
    assert max(sync_client(index % 24) for index in range(30 * 24)) < 0.3


def test_default_parameters_replace_the_q_of_release_0_3_0():
    driver, draw_uploads = create_driver(q=50.0, learning_rate=0.0)
    remove_stored_settings(driver.attention)
    driver.attention.settings = FederationSettings(weighting_rule="fedaghn")
    assert driver.sync_all(draw_uploads()).max() < 0.4
