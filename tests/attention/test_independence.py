"""A client keeps its peers and gets no average of unlike ones, whoever else joins, idles or goes offline."""

import numpy as np
import pytest

from fedkin.protocol.messages import FederationSettings
from tests.attention.fleet import AttentionDriver, draw_groups
from tests.attention.member_fleet import Member, MemberFleet

seeds = pytest.mark.parametrize("seed", range(6))


def draw_values(seed, *choices):
    generator = np.random.default_rng([seed, 99])
    return [values[generator.integers(len(values))] for values in choices]


def create_groups(group_count, size, row_count, first_group=0, first_pass=0):
    groups = range(first_group, first_group + group_count)
    return [Member(group, row_count, first_pass) for group in groups for _ in range(size)]


@seeds
def test_distant_clients_hardly_change_the_weights_of_a_group(seed):
    size, other_count, other_size, feature_count = draw_values(
        seed, [2, 3, 5, 12], [1, 3], [10, 20], [100, 200]
    )
    group, results = create_groups(1, size, 2 * feature_count), []
    for other_row_count in (None, feature_count, 20 * feature_count):
        others = create_groups(other_count, other_size, other_row_count, 1) if other_row_count else []
        fleet = MemberFleet(group + others, seed, feature_count)
        weights = fleet.run_passes(50)[-20:]
        assert fleet.sum_unlike_weights(weights)[:, :size].mean() < 0.05
        results.append(
            [fleet.sum_peer_weights(weights)[:, :size].mean(), fleet.compute_errors()[:size].mean()]
        )
    peer_weights, errors = np.transpose(results)
    assert np.ptp(peer_weights) < 0.12 and errors.max() < 1.06 * errors[0]


@seeds
def test_unrelated_late_clients_do_not_keep_a_late_client_from_its_group(seed):
    errors = []
    for other_count in (0, 4, 8):
        members = [*create_groups(1, 3, 400), Member(0, 50, 12), *create_groups(other_count, 1, 50, 1, 11)]
        fleet = MemberFleet(members, seed, 200, learning_rate=0.05, has_new_rows=True)
        fleet.run_passes(16)
        errors.append(fleet.compute_errors()[3])
    assert max(errors) < 1.3 * errors[0]


@seeds
@pytest.mark.parametrize("rate_factor", [0, 0.01, 0.1])
def test_clients_that_hardly_train_stay_in_their_group(seed, rate_factor):
    group_count, size, idle_share, has_new_rows = draw_values(seed, [3, 6], [3, 5, 8], [0, 0.5, 0.8], [0, 1])
    fleet = MemberFleet(create_groups(group_count, size, 100), seed, has_new_rows=has_new_rows)
    fleet.run_passes(40)
    errors = fleet.compute_errors()
    fleet.learning_rates[: max(1, int(idle_share * size))] *= rate_factor
    assert fleet.sum_unlike_weights(fleet.run_passes(50))[:, :size].mean(axis=0).max() < 0.04
    # Without the training of its peers, a client is at worst on its own.
    max_error = 1.2 * max(errors[:size].max(), fleet.compute_errors(is_local=True)[size - 1])
    assert fleet.compute_errors()[:size].max() < max_error


@seeds
def test_active_clients_keep_each_other_while_most_of_their_group_idles(seed):
    size, active_count = draw_values(seed, [10, 20], [2, 3])
    fleet = MemberFleet(create_groups(2, size, 150), seed)
    fleet.run_passes(30)
    fleet.learning_rates[active_count:size] = 0
    weights = fleet.run_passes(60)[-20:, :active_count, :active_count]
    assert (weights.sum(axis=2) - weights.diagonal(axis1=1, axis2=2)).mean() > 0.2


@pytest.mark.parametrize("rate_factor", [0, 0.01])
def test_idle_rest_of_their_group_does_not_separate_active_clients(rate_factor):
    for seed in range(12, 24):
        size, active_count = draw_values(seed, [10, 20], [2, 3])
        fleet = MemberFleet(create_groups(2, size, 150), seed)
        fleet.run_passes(30)
        fleet.learning_rates[active_count:size] *= rate_factor
        assert fleet.run_passes(60)[-20:].diagonal(axis1=1, axis2=2)[:, :active_count].mean() < 0.8, seed


def test_active_clients_keep_each_other_while_most_of_their_group_trains_slowly():
    self_weights = []
    for seed in range(6):
        fleet = MemberFleet([Member(index // 10, 150) for index in range(20)], seed)
        fleet.run_passes(30)
        fleet.learning_rates[3:10] *= 0.1
        self_weights.append(fleet.run_passes(60)[-20:].diagonal(axis1=1, axis2=2)[:, :3].mean())
    assert np.mean(self_weights) < 0.6, np.round(self_weights, 2)


def measure_frequent_client(seed, initial_pass_count):
    """Return its mean error over that of training alone, and its mean weight on unlike clients."""
    size, sync_count = draw_values(seed, [3, 6], [50, 100])
    fleet, results = MemberFleet(create_groups(3, size, 50), seed, 100, 0.1, 0.03, has_new_rows=True), []
    fleet.run_passes(initial_pass_count)
    for sync_index in range(400):
        if sync_index % sync_count == 0:
            fleet.run_passes(1)
        fleet.sync_client(0)
        ratio = fleet.compute_errors()[0] / fleet.compute_errors(is_local=True)[0]
        results.append([ratio, fleet.sum_unlike_weights(fleet.weights)[0]])
    return np.mean(results[100:], axis=0)


@seeds
def test_client_that_syncs_far_more_often_than_its_peers_does_as_well_as_alone(seed):
    error_ratio, unlike_weight = measure_frequent_client(seed, 20)
    assert error_ratio < 1.4 and unlike_weight < 0.005


@pytest.mark.xfail(strict=True, reason="new uploads of untrained clients count as its peers' noise")
def test_client_that_syncs_far_more_often_than_untrained_peers_does_as_well_as_alone():
    assert max(measure_frequent_client(seed, 0)[0] for seed in range(4)) < 1.4


@seeds
@pytest.mark.parametrize("has_new_rows", [False, True])
def test_frozen_uploads_of_untrained_peers_do_not_hold_a_client_back(seed, has_new_rows):
    size, other_count, pass_count, rate = draw_values(seed, [3, 6, 20], [0, 12], [2, 4, 8], [0.02, 0.04])
    members = create_groups(1, size, 50 if has_new_rows else 600) + create_groups(1, other_count, 50, 1)
    fleet = MemberFleet(members, seed, 100, 0.1, rate, has_new_rows)
    fleet.run_passes(pass_count)
    fleet.run_passes(200, absent_clients=range(1, size))
    assert fleet.compute_errors()[0] < 1.3 * fleet.compute_errors(is_local=True)[0]


@seeds
@pytest.mark.parametrize("has_new_rows", [False, True])
def test_frozen_uploads_do_not_hold_a_client_whose_data_changes(seed, has_new_rows):
    size, change = draw_values(seed, [3, 6, 20], [0.3, 0.6])
    fleet = MemberFleet(create_groups(2, size, 300), seed, 100, 0.1, 0.04, has_new_rows)
    fleet.run_passes(70)
    fleet.coefficients[0] += change * np.random.default_rng(seed).normal(size=100) / 10
    fleet.draw_rows(0)
    fleet.run_passes(150, absent_clients=range(1, size))
    assert fleet.compute_errors()[0] < 1.3 * fleet.compute_errors(is_local=True)[0]


@seeds
def test_frozen_uploads_of_converged_peers_keep_their_weight(seed):
    (size,) = draw_values(seed, [3, 6, 20])
    fleet = MemberFleet(create_groups(2, size, 150), seed)
    fleet.run_passes(50)
    error = fleet.compute_errors()[0]
    fleet.run_passes(100, absent_clients=range(1, size))
    assert fleet.compute_errors()[0] < 1.1 * error < fleet.compute_errors(is_local=True)[0]


WEAK_PEERS = pytest.mark.xfail(strict=True, reason="their cosine is that of partly alike clients")


@pytest.mark.parametrize("seed", [*range(30), 31, 42, 44, pytest.param(53, marks=WEAK_PEERS)])
def test_isolation_ends_within_a_few_syncs_of_the_arrival_of_peers(seed):
    distinct_count, peer_count, row_count = draw_values(seed, [6, 10, 24], [1, 2, 3], [150, 200])
    members = create_groups(distinct_count, 1, row_count) + create_groups(1, peer_count, row_count, 0, 30)
    fleet = MemberFleet(members, seed, noise_deviation=0.5)
    assert fleet.run_passes(30)[-1, 0, 0] == 1
    weights = fleet.run_passes(50)
    assert (fleet.sum_peer_weights(weights)[12:, 0] > 0.1).mean() > 0.9
    assert fleet.compute_errors()[0] < 0.95 * fleet.compute_errors(is_local=True)[0]
    assert np.diagonal(weights, axis1=1, axis2=2)[:, 1:distinct_count].mean() > 0.95


@seeds
@pytest.mark.parametrize("row_count", [32, 400])
def test_new_group_ends_no_isolation(seed, row_count):
    distinct_count, size, group_count = draw_values(seed, [8, 12, 24], [6, 12, 30], [1, 1, 2])
    members = create_groups(distinct_count, 1, 400) + create_groups(group_count, size, row_count, 100, 30)
    fleet = MemberFleet(members, seed)
    assert (fleet.run_passes(30)[-1].diagonal()[:distinct_count] == 1).all()
    weights = fleet.run_passes(30)
    assert np.diagonal(weights, axis1=1, axis2=2)[:, :distinct_count].mean() > 0.95
    assert fleet.sum_peer_weights(weights)[-5:, distinct_count:].mean() > 0.5


@pytest.mark.xfail(strict=True, reason="first uploads that agree by chance count as a consensus for good")
def test_distinct_clients_whose_first_uploads_agree_by_chance_do_as_well_as_alone():
    fleet = MemberFleet(create_groups(12, 1, 400), 45, learning_rate=0.02)
    fleet.run_passes(100)
    assert (fleet.compute_errors() / fleet.compute_errors(is_local=True)).mean() < 1.3


@seeds
@pytest.mark.parametrize("has_new_rows", [False, True])
def test_noisy_group_does_not_keep_distinct_clients_averaged(seed, has_new_rows):
    distinct_count, size = draw_values(seed, [8, 12, 24], [12, 20])
    members = create_groups(distinct_count, 1, 32 if has_new_rows else 400) + create_groups(1, size, 32, 100)
    fleet = MemberFleet(
        members, seed, learning_rate=0.05 if has_new_rows else 0.15, has_new_rows=has_new_rows
    )
    weights = fleet.run_passes(60)
    assert np.median((fleet.compute_errors() / fleet.compute_errors(is_local=True))[:distinct_count]) < 1.1
    assert fleet.sum_peer_weights(weights)[-5:, distinct_count:].mean() > 0.5


def share_coefficients(fleet, shared_fraction):
    shared = np.random.default_rng(fleet.seed + 100).normal(
        0, fleet.coefficients.std(), fleet.models.shape[1]
    )
    fleet.coefficients = shared_fraction**0.5 * shared + (1 - shared_fraction) ** 0.5 * fleet.coefficients


def test_distinct_clients_that_share_a_part_of_their_model_separate_beside_a_group():
    shares = []
    for seed in range(24):
        fleet = MemberFleet([Member(group, 400) for group in (0, 0, 0, 0, 1, 2, 3, 4)], seed, 100, 0.1)
        share_coefficients(fleet, 0.3)
        shares.append(fleet.sum_unlike_weights(fleet.run_passes(40))[-10:].mean())
    assert max(shares) < 0.05, np.round(shares, 2)


@pytest.mark.parametrize(("size", "distinct_count"), [(5, 7), (6, 6), (12, 3)])
@pytest.mark.parametrize("learning_rate", [0.05, 0.15])
@pytest.mark.parametrize("has_new_rows", [False, True])
def test_distinct_clients_do_as_well_as_alone_beside_a_precise_group(
    size, distinct_count, learning_rate, has_new_rows
):
    members, ratios = create_groups(1, size, 400) + create_groups(distinct_count, 1, 400, 1), []
    for seed in range(5):
        shared_fraction, noise_deviation = draw_values(seed, [0.15, 0.3, 0.5], [0.05, 0.1])
        fleet = MemberFleet(members, seed, 100, noise_deviation, learning_rate, has_new_rows)
        share_coefficients(fleet, shared_fraction)
        fleet.run_passes(90)
        ratios.append((fleet.compute_errors() / fleet.compute_errors(is_local=True))[size:].mean())
    assert np.median(ratios) < 1.15, np.round(ratios, 2)


def test_distinct_clients_do_as_well_as_alone_beside_a_group_that_trains_slowly():
    ratios = []
    for seed in range(4):
        fleet = MemberFleet([Member(min(index, 4), 400) for index in range(14)], seed, 100, 0.1, 0.05)
        share_coefficients(fleet, 0.3)
        fleet.learning_rates[4:] *= 0.03
        fleet.run_passes(60)
        ratios.append((fleet.compute_errors() / fleet.compute_errors(is_local=True))[:4].mean())
    assert np.mean(ratios) < 1.15, np.round(ratios, 2)


def test_alike_noisy_clients_with_small_models_pool_beside_a_different_precise_group():
    members, self_weights = [Member(0, 40, noise_factor=10)] * 12 + create_groups(1, 8, 400, 1), []
    for seed in range(8):
        fleet = MemberFleet(members, seed, 30, 0.1)
        share_coefficients(fleet, 0.3)
        self_weights.append(np.diagonal(fleet.run_passes(50)[-1])[:12].mean())
    assert np.mean(self_weights) < 0.5, np.round(self_weights, 2)


@seeds
def test_noisy_member_of_a_precise_group_does_not_draw_a_distinct_client_into_it(seed):
    members = [Member(1, 200), Member(0, 200, noise_factor=16), *create_groups(1, 7, 200)]
    fleet = MemberFleet(members, seed, 200, 0.03, 0.25, has_new_rows=True)
    share_coefficients(fleet, 0.9)
    assert fleet.sum_unlike_weights(fleet.run_passes(60))[30:, 0].mean() < 0.02


SLOW_MAJORITY = pytest.mark.xfail(strict=True, reason="the clients ahead must outnumber the slow peers")


@pytest.mark.parametrize("slow_count", [2, 3, pytest.param(5, marks=SLOW_MAJORITY)])
def test_slow_clients_catch_up_with_their_group(slow_count):
    members, ratios = create_groups(1, 8, 32) + create_groups(1, 5, 32, 1), []
    for seed in range(6):
        fleet = MemberFleet(members, seed, learning_rate=0.05, has_new_rows=True)
        fleet.learning_rates[:slow_count] *= 0.1
        fleet.run_passes(50)
        ratios.append((fleet.compute_errors() / fleet.compute_errors(is_local=True))[:slow_count].mean())
    assert np.mean(ratios) < (0.66 if slow_count <= 3 else 0.8), np.round(ratios, 2)


@seeds
def test_pair_stays_separate_after_the_data_of_one_has_changed(seed):
    fleet = MemberFleet(create_groups(1, 2, 400) + create_groups(1, 6, 400, 1), seed, 100, 0.1, 0.1)
    fleet.run_passes(25)
    fleet.coefficients[1] += 0.05 * np.random.default_rng(seed).normal(size=100)
    fleet.draw_rows(1)
    fleet.run_passes(120)
    assert fleet.compute_errors()[0] < 1.1 * fleet.compute_errors(is_local=True)[0]


@seeds
def test_pair_stays_pooled_after_the_noise_of_both_has_risen(seed):
    fleet = MemberFleet(create_groups(1, 2, 150) + create_groups(1, 6, 400, 1), seed, 100, 0.1, 0.1)
    fleet.run_passes(25)
    fleet.noise_deviation = 0.5
    for client in range(2):
        fleet.draw_rows(client)
    assert fleet.sum_peer_weights(fleet.run_passes(60))[-10:, :2].mean() > 0.4


@pytest.mark.parametrize(("noisy_count", "precise_count"), [(8, 5), (16, 10)])
@pytest.mark.parametrize("rate", [0.1, 0.2, 0.5, 0.8])
def test_noisy_clients_pool_beside_fewer_precise_ones_of_their_group(noisy_count, precise_count, rate):
    generator, driver = np.random.default_rng(1), AttentionDriver(np.zeros(200))
    optimum, deviations = generator.normal(size=200), [1.0] * noisy_count + [0.1] * precise_count
    models, local_models = np.zeros((2, len(deviations), 200))
    for _ in range(30):
        for client in generator.permutation(len(deviations)).tolist():
            target = generator.normal(optimum, deviations[client])
            local_models[client] += rate * (target - local_models[client])
            models[client] = driver.sync_model(client, models[client] + rate * (target - models[client]))
    error, local_error = (np.linalg.norm(each[:noisy_count] - optimum) for each in (models, local_models))
    assert error < 0.6 * local_error


@seeds
def test_three_clients_with_the_same_rows_do_not_separate_many_alike_ones(seed):
    fleet = MemberFleet(create_groups(1, 20, 200), seed, noise_deviation=1)
    fleet.copy_rows(0, [1, 2])
    assert fleet.sum_peer_weights(fleet.run_passes(40))[-10:, 3:].mean() > 0.7


@seeds
@pytest.mark.parametrize("is_offline", [False, True])
def test_broken_upload_of_the_only_peer_gets_no_weight(seed, is_offline):
    is_reset, length, has_new_rows = draw_values(seed, [False, False, True], [1, 3, 30], [False, True])
    fleet = MemberFleet(create_groups(1, 2, 400), seed, noise_deviation=0.1, has_new_rows=has_new_rows)
    fleet.run_passes(40)
    error, noise = fleet.compute_errors()[0], np.random.default_rng(seed).normal(size=100) / 10
    fleet.sync_client(1, -fleet.models[1] if is_reset else length * noise)
    for _ in range(40):
        fleet.run_passes(1, absent_clients=[1] * is_offline)
        assert fleet.compute_errors()[0] < 1.5 * error
    assert is_offline or fleet.weights[0, 1] > 0.3


@seeds
def test_stated_size_gives_unrelated_clients_no_large_weight(seed):
    group_count, size, stated_size = draw_values(seed, [1, 2], [4, 10], [200, 5000])
    members = create_groups(1, 2, 2000, 100) + create_groups(group_count, size, 150)
    sizes = {"0": stated_size, "1": stated_size}
    fleet = MemberFleet(members, seed, noise_deviation=0.5, learning_rate=0.4, client_sizes=sizes)
    assert fleet.run_passes(60)[20:, 2:, :2].sum(axis=2).max() < 0.15


@seeds
def test_client_that_starts_from_a_cloud_model_does_not_count_as_large(seed):
    size, feature_count = draw_values(seed, [10, 20], [200, 500])
    members = [*create_groups(1, size, 32), Member(0, 16, first_pass=60)]
    fleet = MemberFleet(members, seed, feature_count, 0.5, 0.05, has_new_rows=True)
    fleet.run_passes(60)
    fleet.models[-1] = fleet.models[0]
    assert fleet.run_passes(70)[-20:, :-1, -1].mean() < 1.5 / (size + 1)


@seeds
def test_large_client_that_joins_small_ones_keeps_its_direction(seed):
    fleet = MemberFleet([*create_groups(1, 8, 10), Member(0, 2000, first_pass=6)], seed, learning_rate=0.1)
    fleet.learning_rates[-1] = 0.6
    fleet.run_passes(16)
    assert fleet.driver.attention.table.arrays.rows["trajectory"]["direction"][8].any()


def test_inputs_without_a_direction_keep_their_weight():
    """The published rules store no direction."""
    fleet = MemberFleet(create_groups(3, 15, 400), 0, weighting_rule="fedamp")
    for pass_index in range(4):
        if pass_index == 3:
            fleet.driver.attention.settings = FederationSettings()
        for client in range(45):
            fleet.sync_client(client)
    assert np.count_nonzero(fleet.weights, axis=1).min() >= 12


@pytest.mark.parametrize("seed", [27, 33, 103, 178, 299])
def test_client_with_one_alike_peer_keeps_a_neighbor(seed):
    """The uploads are those of the burst benchmark, whose checker relies on this. Each seed lost a peer."""
    generator, shares = np.random.default_rng(seed), 1 / np.arange(1, 25)
    client_count = generator.choice([3, 5, 8, 12, 19, 23, 40])
    groups = generator.choice(24, client_count, p=shares / shares.sum())
    positions = 2 * generator.standard_normal((24, 500))[groups]
    positions += 0.8**0.5 * generator.standard_normal(positions.shape)
    driver, has_had_peer = AttentionDriver(np.zeros(500)), np.zeros(client_count, bool)
    for _ in range(40 * client_count):
        client = int(generator.integers(client_count))
        neighbors = driver.sync(
            client, positions[client] + 0.2**0.5 * generator.standard_normal(500)
        ).neighbors
        assert neighbors or not has_had_peer[client]
        has_had_peer[client] |= bool(neighbors) and groups[neighbors[0]] == groups[client]


@pytest.mark.parametrize("size", [3, 4, 6])
@pytest.mark.parametrize("copy_count", [1, 2])
@pytest.mark.parametrize("copy_noise", [0.3, 0.01, 1e-4])
def test_near_copies_among_its_peers_leave_a_client_its_neighbors(size, copy_count, copy_noise):
    """Up to two clients concurrently upload nearly what the other has uploaded before."""
    generator, driver = np.random.default_rng(size), AttentionDriver(np.zeros(500))
    draw_uploads = draw_groups(generator, np.repeat(range(3), size), 500, 0.5)
    for _ in range(6):
        driver.sync_all(draw_uploads())
    copies = [
        driver.uploads[1 - client] + generator.normal(0, copy_noise / 2, 500) for client in range(copy_count)
    ]
    selections = list(map(driver.select_neighbors, range(copy_count), copies))
    for client, selection in enumerate(selections):
        driver.commit(client, copies[client], selection.profile)
    for client in [2, 0, 1, 2]:
        assert driver.sync(client, draw_uploads()[client]).weights[0] < 0.6
