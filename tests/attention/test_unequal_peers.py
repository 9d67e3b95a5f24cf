"""Peers that are only partly alike, or whose labels differ in their noise."""

import numpy as np
import pytest

from tests.attention.fleet import AttentionDriver


def train_fleet(
    generator,
    coefficients,
    row_count,
    noise_deviations,
    learning_rate,
    step_count,
    pass_count,
    has_new_rows=False,
):
    """Return each client's squared parameter error with syncs and alone."""
    client_count, feature_count = coefficients.shape

    def draw_rows(client):
        features = generator.standard_normal((row_count, feature_count), np.float32)
        noise = noise_deviations[client] * generator.normal(size=row_count)
        return features, np.float32(features @ coefficients[client] + noise)

    rows = list(map(draw_rows, range(client_count)))
    driver = AttentionDriver(np.zeros(feature_count))
    models = np.zeros((client_count, 2, feature_count), np.float32)
    for _ in range(pass_count):
        for client in generator.permutation(client_count).tolist():
            (features, targets), values = draw_rows(client) if has_new_rows else rows[client], models[client]
            for _ in range(step_count):
                values -= learning_rate / row_count * (values @ features.T - targets) @ features
            neighbors, weights, *_ = driver.sync(client, values[0].copy())
            values[0] = np.array(weights) @ [driver.uploads[each] for each in [client, *neighbors]]
    return np.square(models - coefficients[:, None]).sum(axis=2).T


def measure_related_pairs(seed):
    """Return the mean RMSE over that alone, for six pairs whose true models have a cosine of 0.6."""
    generator = np.random.default_rng(seed)
    shared, own = generator.normal(size=(6, 200)), generator.normal(size=(12, 200))
    coefficients = (np.resize(shared, own.shape) + 0.8 * own) / np.sqrt(200)
    errors = train_fleet(generator, coefficients, 600, [0.1] * 12, 0.02, 10, 30)
    error, local_error = np.sqrt(errors + 0.1**2).mean(axis=1)
    return error / local_error


def measure_noisy_members(seed, pass_count=15):
    """Return the noisy clients' squared error, in three groups of two precise and two noisy clients."""
    generator = np.random.default_rng(seed)
    coefficients = np.resize(generator.normal(size=(3, 200)) / np.sqrt(200), (12, 200))
    return train_fleet(generator, coefficients, 400, [0.2, 1.0] * 6, 0.1, 3, pass_count)[0, 1::2].mean()


def test_precise_clients_are_not_averaged_with_one_partly_alike_client():
    assert np.mean([measure_related_pairs(seed) for seed in range(6)]) < 3


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="their uploads resemble those of noisy alike pairs"
)
def test_fleets_of_partly_alike_pairs_do_as_well_as_alone():
    assert np.mean([measure_related_pairs(seed) for seed in range(6)]) < 1.3


@pytest.mark.parametrize(("group_size", "distinct_count"), [(9, 1), (3, 1), (6, 2)])
@pytest.mark.parametrize("shared_part", [0.85, 1])
def test_distinct_client_with_ample_new_rows_is_not_pulled_into_a_group(
    group_size, distinct_count, shared_part
):
    ratios = []
    for seed in range(10):
        generator = np.random.default_rng(seed)
        shared, *own = generator.normal(size=(1 + distinct_count, 100)) / 10
        coefficients = np.array([shared] * group_size + [shared_part * shared + 0.53 * each for each in own])
        errors = train_fleet(generator, coefficients, 400, [0.3] * len(coefficients), 0.2, 3, 30, True)
        ratios.append(np.divide(*np.sqrt(errors[:, group_size:] + 0.3**2).mean(axis=1)))
    assert np.mean(ratios) < 1.13


def test_noisy_clients_keep_their_precise_peers():
    assert np.mean([measure_noisy_members(seed) for seed in range(6)]) < 0.12


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="repeated noise looks like a true difference")
def test_noisy_clients_keep_their_precise_peers_for_forty_syncs():
    assert np.mean([measure_noisy_members(seed, 40) for seed in range(6)]) < 0.12
