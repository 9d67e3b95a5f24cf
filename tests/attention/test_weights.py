"""Properties of the default rule."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.attention.fleet import AttentionDriver, draw_groups, train_alike_clients

property_settings = settings(derandomize=True, deadline=None, max_examples=25)
seeds = st.integers(0, 10_000)


@property_settings
@given(seeds, st.integers(2, 4), st.integers(2, 12), st.sampled_from([50, 3000]), st.sampled_from([0, 0.05]))
def test_untrained_groups_blend_within_their_group_from_the_first_sync(
    seed, group_count, size, dimension, noise
):
    generator = np.random.default_rng(seed)
    groups = generator.permutation(np.arange(group_count * size) % group_count)
    draw_uploads = draw_groups(generator, groups, dimension, noise)
    driver = AttentionDriver(np.zeros(dimension))
    is_mate = (groups[:, None] == groups) & ~np.eye(len(groups), dtype=bool)
    for pass_index in range(3):
        weights = driver.sync_all(draw_uploads())
        has_mate = (is_mate if pass_index else np.tril(is_mate)).any(axis=1)
        assert (weights * is_mate).sum(axis=1)[has_mate].min() > 0.3
        assert (weights * (groups[:, None] != groups)).sum(axis=1)[has_mate].max() < 0.05


@pytest.mark.parametrize(
    ("seed", "group_count", "size"), [(11, 3, 7), (616, 4, 3), (9716, 3, 11), (1617, 2, 2)]
)
def test_untrained_groups_blend_within_their_group_for_every_seed(seed, group_count, size):
    """In these cases a client's only peer was first blended with unlike clients."""
    test = test_untrained_groups_blend_within_their_group_from_the_first_sync
    test.hypothesis.inner_test(seed=seed, group_count=group_count, size=size, dimension=50, noise=0.05)


@property_settings
@given(seeds, st.integers(3, 8))
def test_nearer_neighbors_weigh_more_and_the_client_weighs_most(seed, count):
    generator = np.random.default_rng(seed)
    radii = np.array([0, *0.1 * 1.4 ** np.arange(count)])
    uploads = 3 + radii[:, None] * generator.standard_normal((count + 1, 400))
    driver = AttentionDriver(np.zeros(400))
    driver.sync_all(uploads)
    for _ in range(2):
        weights = driver.sync_all(uploads)[0]
        assert weights[1] > 0.1 and (np.diff(weights[weights > 0]) < 0).all()
        assert (np.diff(weights) <= 0).all()


@property_settings
@given(seeds, st.sampled_from([2.0**-10, 2.0**10]))
def test_weights_do_not_depend_on_the_scale_of_the_parameters(seed, scale):
    generator = np.random.default_rng(seed)
    draw_uploads = draw_groups(generator, np.arange(15) % 3, 700, noise=0.3)
    initial = generator.standard_normal(700)
    plain, scaled = AttentionDriver(initial), AttentionDriver(scale * initial)
    for _ in range(3):
        uploads = draw_uploads()
        np.testing.assert_allclose(scaled.sync_all(scale * uploads), plain.sync_all(uploads), atol=1e-6)


@pytest.mark.parametrize("scale", [1e-19, 1e-23, 1e-35])
def test_weights_do_not_depend_on_a_tiny_scale(scale):
    uploads = draw_groups(np.random.default_rng(0), np.arange(15) % 3, 700, noise=0.3)()
    expected = AttentionDriver(np.zeros(700)).sync_all(uploads)
    np.testing.assert_allclose(AttentionDriver(np.zeros(700)).sync_all(scale * uploads), expected, atol=1e-6)


@pytest.mark.parametrize("value", [1e4, 1e12, 1e30])
@pytest.mark.parametrize(("outlier_count", "honest_count"), [(1, 1), (2, 1), (5, 2), (3, 30)])
def test_huge_uploads_do_not_reach_other_models(value, outlier_count, honest_count):
    generator = np.random.default_rng(0)
    driver = AttentionDriver(np.zeros(100))
    for _ in range(3):
        for client in range(outlier_count):
            driver.sync(client, value * generator.uniform(0.9, 1.1, 100))
        for client in range(outlier_count, outlier_count + honest_count):
            assert np.abs(driver.sync_model(client, generator.normal(1, 0.05, 100)) - 1).max() < 0.3


@pytest.mark.parametrize("client_count", [1, 2, 3, 40, 300])
@pytest.mark.parametrize("value", [0.0, 1.5])
def test_identical_uploads_are_blended(client_count, value):
    driver = AttentionDriver(np.zeros(10))
    driver.sync_all(np.full((client_count, 10), value))
    weights = driver.sync_all(np.full((client_count, 10), value))
    np.testing.assert_allclose(weights.sum(axis=1), 1)
    assert (np.count_nonzero(weights, axis=1) >= min(client_count, 2)).all()


@property_settings
@given(seeds)
def test_small_fleet_of_alike_clients_blends_every_upload(seed):
    draw_uploads = draw_groups(np.random.default_rng(seed), [0] * 6, 2000)
    driver = AttentionDriver(np.zeros(2000))
    driver.sync_all(draw_uploads())
    for _ in range(3):
        assert driver.sync_all(draw_uploads()).min() > 0


def test_one_of_a_kind_client_keeps_its_own_upload():
    draw_uploads = draw_groups(np.random.default_rng(0), [0] * 10 + [1] * 10 + [2], 200)
    driver = AttentionDriver(np.zeros(200))
    for _ in range(3):
        weights = driver.sync_all(draw_uploads())
        assert weights[-1, -1] > 0.99 and weights[:-1, -1].max() < 0.01


def test_copies_do_not_isolate_their_source():
    draw_uploads = draw_groups(np.random.default_rng(0), [0] * 20, 200)
    driver = AttentionDriver(np.zeros(200))
    for _ in range(3):
        uploads = draw_uploads()
        weights = driver.sync_all(np.vstack([uploads, np.tile(uploads[0], (8, 1))]))
    assert weights[:20, 20:].max() == 0 and weights[0, 1:20].sum() > 0.7


@pytest.mark.parametrize("client_count", [60, 600])
def test_slowly_training_client_follows_its_change_of_type_within_five_syncs(client_count):
    generator = np.random.default_rng(0)
    groups = np.arange(client_count) % 3
    centers = generator.standard_normal((3, 300))
    data_errors = 1.5 * generator.standard_normal((client_count, 300))
    driver = AttentionDriver(np.zeros(300))
    models = centers[groups]
    for pass_index in range(13):
        if pass_index == 8:
            groups[0] = 1
        for client in generator.permutation(client_count).tolist():
            # A pass covers a tenth of the way to the client's own noisy optimum.
            step = 0.1 * (centers[groups[client]] + data_errors[client] - models[client])
            models[client] = driver.sync_model(client, models[client] + step)
    distances = np.square(centers - models[0]).sum(axis=1)
    assert distances[1] < 0.2 * distances[0]


def test_groups_that_differ_only_by_accumulated_noise_merge():
    generator = np.random.default_rng(0)
    groups = np.arange(24) % 4
    data_errors = generator.standard_normal((24, 300))
    group_errors = np.array([data_errors[groups == group].mean(axis=0) for group in range(4)])
    driver = AttentionDriver(np.zeros(300))
    # Each group starts at its own optimum, as after a long time without exchange. The truth is 3.
    models = 3 + group_errors[groups]
    initial_error = np.square(models - 3).mean()
    for _ in range(60):
        for client in generator.permutation(24).tolist():
            step = 0.05 * (3 + data_errors[client] - models[client])
            models[client] = driver.sync_model(client, models[client] + step)
    assert np.square(models - 3).mean() < 0.6 * initial_error


@pytest.mark.parametrize(("client_count", "group_count", "rate"), [(8, 1, 0.05), (8, 1, 0.3), (24, 4, 0.3)])
def test_alike_clients_end_up_pooled_on_unchanged_data(client_count, group_count, rate):
    assert train_alike_clients(client_count, group_count, rate, 200) < 1.5 / client_count


def test_closed_groups_of_a_large_fleet_shed_their_accumulated_noise():
    # The groups start at an error of 0.125. Release 0.1.0 ends at 0.16.
    assert train_alike_clients(80, 10, 0.05, 100) < 0.125


def test_uploads_with_little_training_get_less_weight():
    generator = np.random.default_rng(0)
    deviations = np.where(np.arange(40) < 10, 0.01, 0.1)[:, None]
    driver = AttentionDriver(np.zeros(300))
    for _ in range(4):
        weights = driver.sync_all(1 + deviations * generator.standard_normal((40, 300)))
    np.fill_diagonal(weights, 0)
    assert weights[10:, :10].mean() < 0.5 * weights[10:, 10:].mean()


def test_clients_that_ignore_their_model_give_no_weight_to_other_groups():
    groups = np.arange(300) % 3
    draw_uploads = draw_groups(np.random.default_rng(0), groups, 1000, noise=0.25)
    driver = AttentionDriver(np.zeros(1000))
    driver.sync_all(draw_uploads())
    for _ in range(5):
        assert (driver.sync_all(draw_uploads()) * (groups[:, None] != groups)).sum(axis=1).max() < 0.01


def test_networks_from_other_initial_parameters_are_merged_gradually():
    generator = np.random.default_rng(0)
    driver = AttentionDriver(generator.standard_normal(2000))
    models = generator.standard_normal((10, 2000))
    for _ in range(40):
        for client, upload in enumerate(models + 0.01 * generator.standard_normal(models.shape)):
            models[client] = driver.sync_model(client, upload)
            assert models[client] @ upload > 0.8 * upload @ upload
    assert models.var(axis=0).mean() < 0.01


@pytest.mark.parametrize("rate", [0.02, 0.1])
def test_new_client_with_little_data_joins_a_mature_fleet(rate):
    """Its training covers `rate` of the way to an optimum that is twice as noisy as the others'."""
    generator = np.random.default_rng(0)
    truth = generator.standard_normal(300)
    deviations, rates = np.array([1.0] + [0.5] * 30), np.array([rate] + [0.3] * 30)
    optima = truth + deviations[:, None] * generator.standard_normal((31, 300))
    driver, models = AttentionDriver(np.zeros(300)), np.zeros((31, 300))
    for pass_index in range(30):
        for client in range(int(pass_index < 20), 31):
            step = rates[client] * (optima[client] - models[client])
            models[client] = driver.sync_model(client, models[client] + step)
    assert np.square(models[0] - truth).mean() < 0.1


def test_nearly_exact_copies_get_little_weight():
    """With the encoding int8, each copy has its own rounding errors."""
    generator = np.random.default_rng(0)
    draw_uploads = draw_groups(generator, [0] * 20, 200)
    driver = AttentionDriver(np.zeros(200))
    for _ in range(3):
        uploads = draw_uploads()
        weights = driver.sync_all(
            np.vstack([uploads, uploads[0] + 0.003 * generator.standard_normal((8, 200))])
        )
    assert weights[:20, 20:].sum(axis=1).max() < 0.02 and weights[0, 1:20].sum() > 0.7


@pytest.mark.parametrize(
    ("client_count", "group_count", "rate"), [(8, 3, 0.04), (12, 4, 0.08), (40, 10, 0.1), (6, 2, 0.3)]
)
def test_small_groups_separate_under_slow_training(client_count, group_count, rate):
    generator = np.random.default_rng(0)
    truths = 1 + 2 * generator.standard_normal((group_count, 1000))[np.arange(client_count) % group_count]
    optima, models = truths + generator.standard_normal(truths.shape), np.zeros(truths.shape)
    driver = AttentionDriver(np.zeros(1000))
    for _ in range(int(5 / rate)):
        for client in generator.permutation(client_count).tolist():
            step = rate * (optima[client] - models[client])
            models[client] = driver.sync_model(client, models[client] + step)
    # The mean of each group has the error group_count / client_count, and one model for all at least 2.
    assert np.square(models - truths).mean() < 1.3 * group_count / client_count
