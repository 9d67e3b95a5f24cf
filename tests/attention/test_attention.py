"""The state of `Attention`, the search in large fleets, and the selectable rules."""

import struct

import numpy as np
import pytest

from fedkin.attention import Attention, validate_settings
from fedkin.attention.profiles import PROFILE_DTYPE
from fedkin.attention.signals import compute_signals
from fedkin.protocol.errors import InvalidRequestError
from fedkin.protocol.messages import FederationSettings, LineageEntry
from tests.attention.fleet import AttentionDriver, compute_upload_profile, draw_groups

RULES = ["adaptive", "fedamp", "fedaghn"]


@pytest.mark.parametrize("rule", RULES)
@pytest.mark.parametrize("client_count", [20, 700])
def test_restart_from_profiles_in_any_order_gives_the_same_selections(rule, client_count):
    generator = np.random.default_rng(0)
    draw_uploads = draw_groups(generator, np.arange(client_count) % 4, 64)
    driver = AttentionDriver(np.zeros(64), weighting_rule=rule)
    for _ in range(2):
        driver.sync_all(draw_uploads())
    restarted = Attention(driver.attention.settings, driver.sketcher)
    for client in generator.permutation(client_count).tolist():
        restarted.set_profile(client, *driver.profiles[client])
    for client, values in enumerate(draw_uploads()[:20]):
        sketch = driver.compute_sketch(values)
        # The repetition shows that neither method changes the state.
        for _ in range(2):
            assert driver.attention.select_neighbors(client, sketch) == restarted.select_neighbors(
                client, sketch
            )
            assert compute_upload_profile(driver.attention, client, sketch) == compute_upload_profile(
                restarted, client, sketch
            )


def test_profiles_of_any_rule_serve_any_other_rule_and_neighbor_count():
    groups = np.arange(30) % 3
    draw_uploads = draw_groups(np.random.default_rng(0), groups, 64)
    driver = AttentionDriver(np.zeros(64))
    driver.sync_all(draw_uploads())
    for rule, count in [("fedaghn", 3), ("fedamp", 1), ("adaptive", 256), ("fedaghn", 5), ("adaptive", 1)]:
        driver.attention.settings = FederationSettings(weighting_rule=rule, neighbor_count=count)
        weights = driver.sync_all(draw_uploads())
        np.testing.assert_allclose(weights.sum(axis=1), 1)
        assert (
            2
            <= np.count_nonzero(weights, axis=1).min()
            <= np.count_nonzero(weights, axis=1).max()
            <= count + 1
        )
        assert weights[groups[:, None] != groups].max() < 0.01


def test_model_for_a_stored_upload_uses_the_uploads_that_came_later():
    groups = np.arange(12) % 3
    driver = AttentionDriver(np.zeros(64))
    for client, values in enumerate(draw_groups(np.random.default_rng(0), groups, 64)()):
        driver.commit(
            client, values, compute_upload_profile(driver.attention, client, driver.compute_sketch(values))
        )
    for client in range(12):
        neighbors, weights, *_ = driver.attention.select_neighbors(client, None)
        assert np.array(weights[1:]) @ (groups[neighbors] == groups[client]) > 0.5


def test_profile_of_version_1_gives_the_state_that_it_holds():
    groups = np.arange(60) % 3
    draw_uploads = draw_groups(np.random.default_rng(0), groups, 64)
    driver = AttentionDriver(np.zeros(64), weighting_rule="fedaghn")
    for _ in range(2):
        driver.sync_all(draw_uploads())
    upgraded = Attention(driver.attention.settings, driver.sketcher)
    for client, (profile, ordinal) in driver.profiles.items():
        row = np.frombuffer(profile, PROFILE_DTYPE, 1)[0]
        # Version 1 had 32 links with their shares, a self weight, a gain and a deviation.
        header = struct.pack(
            "<HBBfffqff",
            1,
            32,
            20,
            5,
            row["noise"],
            1,
            *row[["base_ordinal", "residual_scale", "residual_energy"]],
        )
        links = row["links"].tobytes() * 2 + bytes(range(32))
        stored = header + links + row["sketch"].tobytes() + row["residual"].tobytes()
        assert len(stored) == 2752
        upgraded.set_profile(client, stored + profile[PROFILE_DTYPE.itemsize :], ordinal)
    for name in (
        "link_count",
        "noise",
        "base_ordinal",
        "residual_scale",
        "residual_energy",
        "links",
        "residual",
    ):
        np.testing.assert_array_equal(
            upgraded.table.arrays.rows[name], driver.attention.table.arrays.rows[name]
        )
    sketch = driver.compute_sketch(draw_uploads()[0])
    assert upgraded.select_neighbors(0, sketch) == driver.attention.select_neighbors(0, sketch)
    upgraded.settings = FederationSettings()
    neighbors, weights, *_ = upgraded.select_neighbors(0, sketch)
    assert weights[0] < 0.2 and not groups[neighbors].any()


@pytest.mark.parametrize("rate", [0.05, 0.3, 1.0])
def test_profile_measures_the_rate_of_training(rate):
    generator = np.random.default_rng(0)
    optima, models = 3 + generator.standard_normal((6, 900)), np.zeros((6, 900))
    driver = AttentionDriver(np.zeros(900))
    for _ in range(9):
        for client in range(6):
            noise = (rate == 1) * generator.standard_normal(900)
            upload = models[client] + rate * (optima[client] - models[client]) + noise
            models[client] = driver.sync_model(client, upload)
    np.testing.assert_allclose(driver.attention.table.arrays.rows["training_rate"][:6], rate, rtol=0.05)


def test_removed_client_is_no_neighbor():
    driver = AttentionDriver(np.zeros(8))
    driver.sync_all(np.ones((3, 8)))
    driver.attention.remove_client(1)
    driver.attention.remove_client(99)
    assert driver.sync(0, np.ones(8)).neighbors == [2]


def test_search_finds_a_type_of_five_in_a_fleet_larger_than_the_scanned_window():
    generator = np.random.default_rng(0)
    groups = generator.permutation(np.concatenate([np.arange(1500) % 3, np.arange(50) // 5 + 3]))
    draw_uploads = draw_groups(generator, groups, 128, noise=0.2)
    driver = AttentionDriver(np.zeros(128))
    driver.attention.search_limits = driver.attention.search_limits._replace(
        window_size=125, wide_window_size=500
    )
    for _ in range(4):
        weights = driver.sync_all(draw_uploads())
    own_type_weights = (weights * (groups[:, None] == groups)).sum(axis=1)
    assert own_type_weights.min() > 0.75 and weights.diagonal().max() < 0.6


def test_fedamp_follows_its_formula():
    driver = AttentionDriver(
        np.zeros(1), weighting_rule="fedamp", rule_parameters={"sigma": 2.0, "alpha": 0.2}
    )
    weights = driver.sync_all([[1.0], [3.0], [0.0]])[2]
    expected = 0.1 * np.exp(-np.array([1, 9]) / 2)
    np.testing.assert_allclose(weights, [*expected, 1 - expected.sum()], rtol=1e-6)


def test_fedaghn_follows_its_formula_and_learns_the_self_weight():
    parameters = {"p": 0.5, "q": 2.0, "learning_rate": 0.1}
    driver = AttentionDriver(
        np.zeros(2), weighting_rule="fedaghn", neighbor_count=2, rule_parameters=parameters
    )
    driver.sync(3, [50.0, 50.0])
    uploads = np.array([[1.0, 0.0], [0.0, 1.0], [2.0, 0.0]])
    for client, values in enumerate(uploads):
        selection = driver.sync(client, values)
    assert selection.neighbors == [0, 1]
    weights = np.roll(selection.weights, -1)
    shares = np.exp([2, 0]) / np.exp([2, 0]).sum()
    np.testing.assert_allclose(weights, np.array([*shares, 0.5]) / 1.5, rtol=1e-6)

    next_upload = np.array([2.5, 0.0])
    update = next_upload - weights @ uploads
    p = 0.5 + 0.1 * (uploads[2] - shares @ uploads[:2]) @ update / 1.5**2
    assert driver.sync(2, next_upload).weights[0] == pytest.approx(p / (1 + p), rel=1e-3)


@pytest.mark.parametrize(
    ("rule", "parameters", "message"),
    [
        ("adaptive", {"sigma": 1.0}, "has no parameter 'sigma'"),
        ("fedamp", {"sigma": 0.0}, "'sigma' is 0.0"),
        ("fedaghn", {"q": float("nan")}, "'q' is nan"),
    ],
)
def test_invalid_rule_parameters_are_rejected(rule, parameters, message):
    with pytest.raises(InvalidRequestError, match=message):
        validate_settings(FederationSettings(weighting_rule=rule, rule_parameters=parameters))


def test_signals_of_a_lineage():
    def create_lineage(*entries):
        return [LineageEntry(client_id, 1, round_id, "", weight) for client_id, round_id, weight in entries]

    lineage = create_lineage(("own", 10, 0.2), ("a", 9, 0.6), ("b", 5, 0.2))
    signals = compute_signals(lineage, create_lineage(("own", 4, 0.5), ("a", 3, 0.25), ("c", 2, 0.25)))
    assert signals.self_weight == 0.2
    assert signals.effective_neighbor_count == pytest.approx(1.6)
    assert signals.neighbor_age_rounds == pytest.approx(2)
    assert signals.neighbor_turnover == pytest.approx(0.5)
