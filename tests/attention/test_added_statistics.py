"""Running statistics that an extension adds to a model that already has some."""

import numpy as np
import pytest

from fedkin.attention import Attention, Sketcher
from fedkin.attention.inspection import inspect_payloads
from fedkin.attention.profiles import PROFILE_DTYPE
from fedkin.attention.restoration import InspectedUpload, restore_profile
from fedkin.protocol.messages import FederationSettings
from fedkin.protocol.schema import Schema, view_bytes
from tests.attention.fleet import draw_groups

FIRST = {"weight": np.zeros(600, np.float32), "first.running_var": np.ones(8, np.float32)}
ADDED = {
    "small.running_mean": np.zeros(8, np.float32),
    "small.running_var": np.full(8, 1e-4, np.float32),
    "large.running_var": np.full(8, 1e4, np.float32),
}


class ExtendedFleet:
    def __init__(self, *extended):
        self.shapes, self.generator = [FIRST, *extended], np.random.default_rng(0)
        shapes = [(schema := Schema.from_parameters(each), schema.pack(each)) for each in self.shapes]
        self.sketchers = [Sketcher(*shape, (), shapes[:index]) for index, shape in enumerate(shapes)]
        self.attention = Attention(FederationSettings(), self.sketchers[0])
        self.draw_weights = draw_groups(self.generator, [0] * 6, 600)

    def inspect_upload(self, client, shape_index, changes):
        upload = {
            name: np.float32(values * self.generator.uniform(0.7, 1.4, values.shape))
            for name, values in self.shapes[shape_index].items()
        } | {"weight": np.float32(self.draw_weights()[client])}
        for name, value in changes.items():
            upload[name][-1] = value
        sketcher = self.sketchers[shape_index]
        (sketch,), traits = inspect_payloads([sketcher], [view_bytes(sketcher.schema.pack(upload))])
        return sketch, traits

    def sync(self, client, shape_index=1, changes=None):
        selection = self.attention.select_neighbors(
            client, *self.inspect_upload(client, shape_index, changes or {})
        )
        self.attention.set_profile(client, selection.profile, client + 1)
        return set(selection.neighbors)


@pytest.mark.parametrize("shape_index", [0, 1])
@pytest.mark.parametrize(
    ("added", "changes"),
    [
        (ADDED, {"large.running_var": 1e6}),
        (ADDED, {"small.running_var": 10}),
        (ADDED, {"small.running_mean": -30}),
        ({"wide.running_var": np.ones(256, np.float32)}, {"wide.running_var": 200}),
        ({"first.running_var": np.ones(12, np.float32)}, {"first.running_var": 1e3}),
    ],
)
def test_outlier_in_running_statistics_of_an_extension_is_no_neighbor(added, changes, shape_index):
    fleet = ExtendedFleet(FIRST | added)
    for client in range(5):
        fleet.sync(client, changes=changes if client == 0 else None)
    expected = {1, 2, 3, 4} if shape_index else {0, 1, 2, 3, 4}  # The first shape lacks those statistics.
    assert fleet.sync(5, shape_index) == expected
    fleet.attention.set_profile(0, fleet.attention.select_neighbors(0, None).profile, 1)
    assert fleet.sync(5, shape_index) == expected
    fleet.sync(0)
    assert 0 in fleet.sync(5, shape_index)


@pytest.mark.parametrize("upgraded_count", [1, 3, 6])
def test_clients_of_both_shapes_stay_neighbors(upgraded_count):
    fleet = ExtendedFleet(FIRST | ADDED)
    for pass_index in range(3):
        for client in range(6):
            neighbors = fleet.sync(client, int(pass_index > 0 and client < upgraded_count))
            assert pass_index == 0 or len(neighbors) == 5


def create_twice_extended_fleet(variance):
    second = FIRST | {"second.running_var": np.ones(8, np.float32)}
    return ExtendedFleet(second, second | {"third.running_var": np.full(8, variance, np.float32)})


@pytest.mark.parametrize("variance", [1e-4, 50, 1e6])
@pytest.mark.parametrize("upgraded_count", [1, 2, 5])
def test_clients_of_two_extended_shapes_stay_neighbors(upgraded_count, variance):
    fleet = create_twice_extended_fleet(variance)
    for pass_index in range(3):
        for client in range(6):
            neighbors = fleet.sync(client, 1 + int(pass_index > 0 and client < upgraded_count))
            assert pass_index == 0 or len(neighbors) == 5


@pytest.mark.parametrize(("shape_index", "own_index"), [(1, 1), (1, 2), (2, 1), (2, 2)])
def test_outlier_among_clients_of_any_extended_shape_is_no_neighbor(shape_index, own_index):
    fleet = create_twice_extended_fleet(50)
    for client in range(5):
        fleet.sync(client, shape_index, {"second.running_var": 1e6} if client == 0 else None)
    assert fleet.sync(5, own_index) == {1, 2, 3, 4}


def test_outlier_of_the_last_client_of_an_earlier_shape_is_no_neighbor():
    fleet = create_twice_extended_fleet(50)
    fleet.sync(0, 1, {"second.running_var": 1e6})
    for client in range(1, 5):
        fleet.sync(client, 2)
    assert fleet.sync(5, 2) == {1, 2, 3, 4}


@pytest.mark.parametrize("shape_index", [2, 3])
@pytest.mark.parametrize("upgraded_count", [1, 2])
@pytest.mark.parametrize("changes", [{}, {"large.running_var": 1e6}, {"small.running_var": 10}])
def test_first_clients_of_a_later_shape_are_neighbors_unless_outliers(changes, upgraded_count, shape_index):
    third = FIRST | ADDED | {"third.running_var": np.ones(8, np.float32)}
    fleet = ExtendedFleet(FIRST | ADDED, third, third | {"fourth.running_var": np.ones(8, np.float32)})
    for client in range(5):
        fleet.sync(client, *((shape_index, changes) if client < upgraded_count else ()))
    expected = set(range(upgraded_count if changes else 0, 5))
    assert fleet.sync(5) == expected
    fleet.attention.set_profile(0, fleet.attention.select_neighbors(0, None).profile, 1)
    assert fleet.sync(5) == expected


@pytest.mark.parametrize("upgraded_count", [1, 2])
@pytest.mark.parametrize("is_outlier", [False, True])
def test_lengthened_statistics_are_compared_on_the_shared_rows(upgraded_count, is_outlier):
    second, third = np.float32([0.01] * 12), np.float32([0.01] * 12 + [1] * 4)
    fleet = ExtendedFleet(FIRST | {"first.running_var": second}, FIRST | {"first.running_var": third})
    if is_outlier:
        third[10] = 100
    for client in range(5):
        fleet.sync(client, 1 + (client < upgraded_count))
    assert fleet.sync(5) == set(range(upgraded_count if is_outlier else 0, 5))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="their earlier levels include rows that the client lacks"
)
@pytest.mark.parametrize("upgraded_count", [1, 2])
def test_lengthened_statistics_two_shapes_ahead_are_compared_on_the_shared_rows(upgraded_count):
    variances = [np.float32([0.01] * 12 + [1] * added_count) for added_count in (0, 4, 8)]
    fleet = ExtendedFleet(*(FIRST | {"first.running_var": each} for each in variances))
    for client in range(5):
        fleet.sync(client, 3 if client < upgraded_count else 1)
    assert fleet.sync(5) == set(range(5))


def test_rollback_restores_the_added_levels():
    sketch, traits = ExtendedFleet(FIRST | ADDED).inspect_upload(0, 1, {})
    data = restore_profile(b"", [InspectedUpload.from_sketch(sketch, traits[0])], [1.0], [], 0)
    profile = np.frombuffer(data, PROFILE_DTYPE)[0]
    assert profile["max_added_level"] == traits[0]["max_added_level"] > profile["mean_added_level"] > 0
    assert profile["training"]["addition_count"] == 1
    np.testing.assert_array_equal(profile["traits"]["levels"], traits[0]["levels"])
