"""Fleets on which the default rule is known to be wrong. docs/known-issues.md lists them."""

import numpy as np
import pytest

from tests.attention.fleet import AttentionDriver, draw_groups
from tests.attention.member_fleet import Member, MemberFleet
from tests.attention.test_consensus import create_alike_task
from tests.attention.test_independence import create_groups, share_coefficients
from tests.attention.test_kinship import compute_error_ratios, create_task, run_upgraded_fleet


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("their uploads can equal those of alike clients with noisy data")
def test_distinct_clients_that_share_half_of_their_model_do_as_well_as_alone():
    assert compute_error_ratios(create_task(range(12), "full batch", 0, shared_fraction=0.5), 0).mean() < 1.1


@expect_failure("their uploads agree no more than those of distinct clients")
def test_few_very_noisy_alike_clients_pool():
    ratios = [compute_error_ratios(create_alike_task(3, 100, 100, 5, seed), seed).mean() for seed in range(6)]
    assert np.mean(ratios) < 0.8


@expect_failure("profiles of version 2 have no first upload, and the latest ones hold the average")
def test_slow_fleet_that_an_earlier_release_has_averaged_separates_within_twenty_passes():
    models, optima = list(run_upgraded_fleet(12, 0.03))[19]
    assert np.square(models - optima).mean() < 0.5


@expect_failure("a federation from before level 2 keeps the public seed")
def test_change_that_the_public_sketch_does_not_show_gets_no_weight():
    generator, driver = np.random.default_rng(0), AttentionDriver(np.zeros(1024))
    projection = np.array([driver.compute_sketch(row) for row in np.eye(1024)], np.float64)
    change = generator.standard_normal(1024)
    change -= projection @ np.linalg.lstsq(projection, change, rcond=None)[0]
    uploads = draw_groups(generator, [0] * 6, 1024)()
    uploads[0] += change * (np.linalg.norm(uploads[0]) / np.linalg.norm(change))
    assert driver.sync_all(uploads)[1:, 0].max() < 0.01


@expect_failure("the size comes from the first upload alone, which equals that of a large client")
def test_crafted_first_upload_gives_no_large_weight():
    fleet = MemberFleet(
        [*[Member(0, 20)] * 20, Member(0, 20, first_pass=1)], 0, 500, has_new_rows=True, learning_rate=0.02
    )
    fleet.run_passes(1)
    fleet.driver.sync(20, 0.06 * fleet.coefficients[0])
    assert fleet.run_passes(20)[-5:, :20, 20].mean() < 2 / 21


@expect_failure("the first uploads of clients with 10 rows agree too little to show a size")
def test_few_large_clients_get_most_of_the_weight_of_many_small_ones():
    """They have 95% of the rows."""
    members = [Member(0, 2000)] * 2 + [Member(0, 10)] * 20
    weights = [
        MemberFleet(members, seed, learning_rate=0.05).run_passes(30)[-5:, 2:, :2] for seed in range(4)
    ]
    assert np.sum(weights, axis=-1).mean() > 0.5


@expect_failure("noise points to other groups by chance in 10 dimensions")
def test_small_models_give_other_groups_no_weight():
    fleets = [MemberFleet([Member(index % 4, 20) for index in range(16)], seed, 10, 0.5) for seed in range(4)]
    assert np.mean([each.sum_unlike_weights(each.run_passes(40))[-20:] for each in fleets]) < 0.005


@expect_failure("their updates agree only a little more within than between them")
def test_weakly_different_groups_separate():
    shares = []
    for seed in range(4):
        fleet = MemberFleet([Member(index % 2, 200) for index in range(12)], seed, noise_deviation=0.5)
        fleet.coefficients = fleet.coefficients[:2].sum(axis=0) / 2**0.5 + 0.12 * fleet.coefficients
        shares.append(fleet.sum_unlike_weights(fleet.run_passes(40))[-10:].mean())
    assert np.mean(shares) < 0.05


@expect_failure("a few precise clients can also be alike ones with the same rows")
def test_distinct_clients_do_as_well_as_alone_beside_a_small_group():
    ratios = []
    for seed in range(4):
        fleet = MemberFleet([Member(group, 400) for group in (0, 0, 0, *range(1, 11))], seed, 100, 0.1)
        share_coefficients(fleet, 0.3)
        fleet.run_passes(40)
        ratios.append((fleet.compute_errors() / fleet.compute_errors(is_local=True))[3:].mean())
    assert np.mean(ratios) < 1.15


def compute_mean_ratio(fleets, client_count):
    """Return the mean error of each fleet's first `client_count` clients, over their error alone."""
    return np.mean([(each.compute_errors() / each.compute_errors(True))[:client_count] for each in fleets])


@expect_failure("they then look like alike, noisy clients beside a distant group")
def test_distinct_clients_stay_separate_after_the_data_of_a_group_has_changed():
    members = create_groups(4, 1, 200, 1) + create_groups(1, 8, 200)
    fleets = [MemberFleet(members, seed, 100, 0.05, has_new_rows=True) for seed in range(4)]
    for fleet in fleets:
        share_coefficients(fleet, 0.93)
        fleet.run_passes(30)
        fleet.coefficients[4:] += 0.05 * np.random.default_rng(fleet.seed).normal(size=100)
        fleet.run_passes(50)
    assert compute_mean_ratio(fleets, 4) < 1.3


@expect_failure("a converged group is no peer of theirs, and an isolation begins at the fourth sync")
def test_unrelated_late_clients_are_not_averaged_in_their_first_syncs():
    members = create_groups(4, 1, 200, 1, first_pass=15) + create_groups(1, 8, 200)
    fleets = [MemberFleet(members, seed, 100, 0.05, has_new_rows=True) for seed in range(4)]
    for fleet in fleets:
        fleet.run_passes(24)
    assert compute_mean_ratio(fleets, 4) < 1.3


@expect_failure("the distance within a pair does not show which of the two has the noise")
def test_precise_client_does_as_well_as_alone_beside_its_only_noisy_peer():
    members = [Member(0, 400), Member(0, 400, noise_factor=25), *create_groups(1, 6, 400, 1)]
    fleets = [MemberFleet(members, seed, 100, 0.03, 0.2) for seed in range(4)]
    for fleet in fleets:
        fleet.run_passes(50)
    assert compute_mean_ratio(fleets, 1) < 1.3


@expect_failure("its distance from the group, one slow pass, is as small as the noise of a member")
@pytest.mark.parametrize("group_count", [1, 2])
def test_slow_distinct_client_does_as_well_as_alone_beside_unrelated_groups(group_count):
    members = [Member(0, 200), *create_groups(group_count, 6, 200, 1)]
    fleets = [MemberFleet(members, seed, learning_rate=0.05, has_new_rows=True) for seed in range(6)]
    for fleet in fleets:
        fleet.learning_rates[0] *= 0.1
        fleet.run_passes(100)
    assert compute_mean_ratio(fleets, 1) < 1.3


@expect_failure("in few dimensions, chance makes the group over 1.5 times as distant as their peers")
def test_distinct_clients_with_small_models_mostly_do_as_well_as_alone_beside_a_precise_group():
    members, ratios = create_groups(1, 10, 160) + create_groups(6, 1, 160, 1), []
    for seed in range(24):
        fleet = MemberFleet(members, seed, 40, 0.05)
        share_coefficients(fleet, 0.5)
        fleet.run_passes(50)
        ratios.append((fleet.compute_errors() / fleet.compute_errors(is_local=True))[10:].mean())
    assert np.count_nonzero(np.array(ratios) > 1.5) <= 4, np.round(ratios, 1)


@expect_failure("scaled to the length of a noisy upload, the slow members look like another, precise group")
def test_fast_clients_pool_beside_slow_members_of_their_group():
    self_weights = []
    for seed in range(6):
        fleet = MemberFleet(create_groups(1, 16, 100), seed, 100, 1.0)
        fleet.learning_rates[6:] *= 0.03
        self_weights.append(np.diagonal(fleet.run_passes(50)[-1])[:6].mean())
    assert np.mean(self_weights) < 0.5, np.round(self_weights, 2)


@expect_failure("one active peer may be a noisy member, so the slow members set the noise level")
def test_two_active_clients_pool_after_the_rest_of_their_group_has_slowed():
    self_weights = []
    for seed in range(6):
        fleet = MemberFleet(create_groups(1, 10, 100), seed, 100, 0.5, 0.1)
        fleet.run_passes(20)
        fleet.learning_rates[2:] *= 0.1
        self_weights.append(np.diagonal(fleet.run_passes(50)[-1])[:2].mean())
    assert np.mean(self_weights) < 0.7, np.round(self_weights, 2)
