"""Groups whose training pulls them apart are separated, and no other clients are."""

import numpy as np
import pytest

from fedkin.attention.profiles import PROFILE_DTYPE, upgrade_profile
from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.runner import run_rounds
from fedkin.simulation.evaluation.task import Fleet
from tests.attention.classification import CLASS_COUNT, ClassificationTask, Optimizer
from tests.attention.fleet import AttentionDriver
from tests.attention.regression import RegressionTask, draw_coefficients
from tests.attention.test_kinship import compute_error_ratios, create_task


def create_conflicting_pairs_task(seed):
    """Twelve classifiers in six pairs, of which five each rotate four of the ten labels."""
    generator = np.random.default_rng(seed)
    centers = generator.standard_normal((CLASS_COUNT, 32))
    label_maps = np.tile(np.arange(CLASS_COUNT), (6, 1))
    for label_map in label_maps[1:]:
        rotated = generator.permutation(CLASS_COUNT)[:4]
        label_map[rotated] = np.roll(rotated, 1)

    def draw_rows(*shape):
        classes = generator.integers(CLASS_COUNT, size=shape)
        features = np.float32(0.3 * (centers[classes] + 1.2 * generator.standard_normal((*shape, 32))))
        return features, label_maps[np.arange(12)[:, None] % 6, classes]

    return ClassificationTask(draw_rows(12, 120), draw_rows(1000), Optimizer(0.1, 5), seed, hidden_size=16)


def test_pairs_with_conflicting_labels_do_as_well_as_alone():
    for seed in range(8):
        assert (
            compute_error_ratios(create_conflicting_pairs_task(seed), seed, online_probability=1.0).mean()
            < 1.1
        )


def test_distance_between_conflicting_pairs_is_not_taken_for_own_noise():
    def compute_mean_error(**constants):
        errors = []
        for seed in range(6):
            aggregator = ServerAggregator(
                Fleet(create_conflicting_pairs_task(seed), seed, 40, online_probability=1.0)
            )
            aggregator.attention.constants = aggregator.attention.constants._replace(**constants)
            errors.append(run_rounds(aggregator).error)
        return np.mean(errors)

    assert compute_mean_error() < 1.05 * compute_mean_error(max_own_noise_factor=1.0)


def test_merged_pairs_of_profile_version_3_separate():
    aggregator = ServerAggregator(Fleet(create_conflicting_pairs_task(1), 1, online_probability=1.0))
    attention, constants = aggregator.attention, aggregator.attention.constants
    attention.constants = constants._replace(min_peer_cosine=2.0)

    def run_and_weigh_conflicts(round_indexes):
        for round_index in round_indexes:
            aggregator.run_round(round_index)
        records = aggregator.history[-60:]
        return np.mean([weights @ (inputs % 6 != inputs[0] % 6) for _, inputs, weights in records])

    assert run_and_weigh_conflicts(range(20)) > 0.3
    attention.constants, table = constants, attention.table.arrays
    for client in range(12):
        stored = b"\3\0" + table.rows[client : client + 1].view(np.uint8).tobytes()[2:3136]
        upgraded = np.frombuffer(upgrade_profile(client, stored), PROFILE_DTYPE)[0]
        assert all(upgraded[name] == table.rows[client][name] for name in ("trajectory", "traits"))
        attention.set_profile(client, stored, int(table.ordinals[client]))
    assert run_and_weigh_conflicts(range(20, 50)) < 0.05


@pytest.mark.parametrize("learning_rate", [0.03, 0.005])
@pytest.mark.parametrize("late_count", [2, 6])
def test_clients_that_join_together_catch_up_with_the_fleet(late_count, learning_rate):
    """Their updates agree with each other and differ from those of the trained clients."""
    coefficients = draw_coefficients(np.random.default_rng(0), [0] * 16, 300)
    task, join_round = (
        RegressionTask(coefficients, 600, 0.3, Optimizer(learning_rate, 4), 0),
        int(1 / learning_rate),
    )
    fleet = Fleet(
        task, 0, join_round + 20, offline_rounds=dict.fromkeys(range(late_count), range(join_round))
    )
    errors = run_rounds(ServerAggregator(fleet)).client_errors
    assert errors[:late_count].mean() < 1.1 * errors[late_count:].mean()


def test_second_model_of_an_upload_has_no_more_unlike_inputs_than_the_first():
    """A node builds one after a failed blend or an erasure."""
    unlike_weights = []
    for seed in range(8):
        task = create_task(np.arange(12) % 3, "full batch", seed)
        driver, models = AttentionDriver(np.zeros(100)), np.zeros((12, 100), np.float32)
        for pass_index in range(4):
            for client in np.random.default_rng([seed, pass_index]).permutation(12).tolist():
                upload = task.train([client], {"weights": models[[client]]}, pass_index)["weights"][0]
                first = driver.sync(client, upload)
                second = driver.attention.select_neighbors(client, None)
                driver.attention.set_profile(client, second.profile, driver.upload_count)
                inputs = [driver.uploads[index] for index in [client, *second.neighbors]]
                models[client] = np.array(second.weights) @ inputs
                if pass_index:
                    unlike_weights.append(
                        [
                            (np.array(each.neighbors) % 3 != client % 3) @ np.array(each.weights[1:])
                            for each in (first, second)
                        ]
                    )
    first_weight, second_weight = np.mean(unlike_weights, axis=0)
    assert second_weight < first_weight + 0.002


def test_noise_on_uploads_does_not_merge_unrelated_groups():
    """The noise of each upload is 4.5 times as long as its clipped update."""
    generator, driver = np.random.default_rng(0), AttentionDriver(np.zeros(2000))
    optima = (generator.normal(size=(4, 2000)) / 2000**0.5)[np.arange(48) % 4]
    models = np.zeros(optima.shape)
    for _ in range(25):
        for client in generator.permutation(48).tolist():
            update = 0.2 * (optima[client] - models[client])
            update *= min(1, 0.1 / np.linalg.norm(update))
            models[client] = driver.sync_model(
                client, models[client] + update + generator.normal(0, 0.01, 2000)
            )
    assert np.linalg.norm(models - optima, axis=1).mean() < 0.3


def test_separated_pairs_of_profile_version_4_stay_separate():
    aggregator = ServerAggregator(Fleet(create_conflicting_pairs_task(1), 1, online_probability=1.0))
    for round_index in range(30):
        aggregator.run_round(round_index)
    table = aggregator.attention.table.arrays
    for client in range(12):
        stored = b"\4\0" + table.rows[client : client + 1].view(np.uint8).tobytes()[2:3280]
        mean_update = np.float32(table.rows["mean_update"][client])
        assert upgrade_profile(client, stored)[2:3276] == stored[2:3276]  # The rest is padding.
        aggregator.attention.set_profile(client, stored, int(table.ordinals[client]))
        assert np.corrcoef(table.rows["mean_update"][client], mean_update)[0, 1] > 0.7
    aggregator.run_round(30)
    conflict_weights = [weights @ (inputs % 6 != inputs[0] % 6) for _, inputs, weights in aggregator.history]
    assert np.median(conflict_weights[-12:]) == 0


@pytest.mark.parametrize("seed", range(3))
def test_chance_cosines_in_few_elements_of_a_large_model_make_no_groups(seed):
    """The clients are alike, and nearly all of their noise is in 6 of 2,000 elements."""
    generator, driver = np.random.default_rng(seed), AttentionDriver(np.zeros(2000))
    deviations = np.where(np.arange(2000) < 6, 1, 0.01)
    optima = deviations * (3 + generator.standard_normal((30, 2000)))
    unfiltered = AttentionDriver(np.zeros(2000))
    unfiltered.attention.constants = unfiltered.attention.constants._replace(min_peer_cosine=2.0)
    errors = []
    for each in (driver, unfiltered):
        models = np.zeros(optima.shape)
        for pass_index in range(15):
            for client in np.random.default_rng([seed, pass_index]).permutation(30).tolist():
                upload = models[client] + 0.3 * (optima[client] - models[client])
                models[client] = each.sync_model(client, upload)
        errors.append(np.square(models - 3 * deviations).sum(axis=1).mean())
    assert errors[0] < 1.15 * errors[1]
