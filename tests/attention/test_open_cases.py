"""Fleets on which the default rule is known to be wrong. README.md lists them."""

import numpy as np
import pytest

from fedkin.attention import Attention, Sketcher
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import Schema
from tests.attention.fleet import AttentionDriver, draw_groups
from tests.attention.test_consensus import create_alike_task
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


@expect_failure("the projection is public")
def test_change_that_the_sketch_does_not_show_gets_no_weight():
    generator, driver = np.random.default_rng(0), AttentionDriver(np.zeros(1024))
    projection = np.array([driver.compute_sketch(row) for row in np.eye(1024)], np.float64)
    change = generator.standard_normal(1024)
    change -= projection @ np.linalg.lstsq(projection, change, rcond=None)[0]
    uploads = draw_groups(generator, [0] * 6, 1024)()
    uploads[0] += change * (np.linalg.norm(uploads[0]) / np.linalg.norm(change))
    assert driver.sync_all(uploads)[1:, 0].max() < 0.01


@expect_failure("a profile has levels only for the first shape with running statistics")
def test_outlier_in_running_statistics_of_an_extension_is_no_neighbor():
    first = {"weight": np.zeros(600, np.float32), "first.running_var": np.ones(8, np.float32)}
    extended = first | {"second.running_var": np.ones(8, np.float32)}
    first_schema, schema = Schema.from_parameters(first), Schema.from_parameters(extended)
    sketcher = Sketcher(schema, schema.pack(extended), (), [(first_schema, first_schema.pack(first))])
    attention = Attention(FederationSettings(), sketcher)
    for client, weight in enumerate(draw_groups(np.random.default_rng(0), [0] * 6, 600)()):
        variances = np.full(8, 1 if client else 1e6, np.float32)
        payload = schema.pack(extended | {"weight": np.float32(weight), "second.running_var": variances})
        traits = sketcher.measure_traits([payload])
        selection = attention.select_neighbors(client, sketcher.compute_sketch(payload), traits)
        attention.set_profile(client, selection.profile, client + 1)
    assert 0 not in selection.neighbors
