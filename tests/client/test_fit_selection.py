"""The choice of `fit` with few rows, changing rows, failing callbacks and folds, and its cost."""

import numpy as np
import pytest

from fedkin.client.validation.dataset import Dataset
from fedkin.client.validation.selection import Selector
from fedkin.client.validation.state_file import Header, read_state, write_state

CLOUD = {"mean": np.zeros(4, np.float32)}


def create_dataset(rows, rate=0.1, **arguments):
    return Dataset(
        lambda parameters, indexes: {"mean": (1 - rate) * parameters["mean"] + rate * rows[indexes].mean(0)},
        lambda parameters, indexes: np.square(rows[indexes] - parameters["mean"]).mean(),
        len(rows),
        **arguments,
    )


@pytest.mark.parametrize("seed", range(20))
def test_any_calls_give_finite_parameters_and_a_state_that_can_be_stored(seed, tmp_path):
    generator, selector = np.random.default_rng(seed), Selector()

    def train(parameters, indexes):
        assert indexes.min() >= 0 and indexes.max() < row_count
        return {"mean": parameters["mean"] + (1 if generator.random() < 0.95 else np.nan)}

    def compute_loss(parameters, indexes):
        assert indexes.max() < row_count and np.isfinite(parameters["mean"]).all()
        is_valid = generator.random() < 0.95
        return -parameters["mean"][0] if is_valid else generator.choice([np.nan, np.inf, -np.inf, 1e300])

    for _ in range(30):
        row_count = generator.choice([1, 2, 3, 4, 7, 50])
        new_row_count = generator.integers(row_count + 1) * (generator.random() < seed / 19)
        selector.update_choice(Dataset(train, compute_loss, row_count, new_row_count), CLOUD)
        assert np.isfinite(selector.compute_parameters()["mean"]).all()
        write_state(tmp_path / "fit.bin", Header(statistics=selector.statistics), selector.models)
        header, models = read_state(tmp_path / "fit.bin")
        assert header.statistics == selector.statistics
        np.testing.assert_equal(models, selector.models)


def test_fine_tuned_model_is_dropped_as_soon_as_the_cloud_model_or_the_rows_outdate_it():
    rows = np.random.default_rng(0).normal(3, 0.1, (20, 4))
    for cloud, later_rows in (({"mean": np.full(4, 3, np.float32)}, rows), (CLOUD, rows - 3)):
        selector = Selector()
        selector.update_choice(create_dataset(rows), CLOUD)
        assert selector.statistics.choice.source == "fine_tuned"
        assert not selector.statistics.choice.is_federation_helpful
        selector.update_choice(create_dataset(later_rows), cloud)
        assert (
            selector.statistics.choice.source == "cloud" and selector.statistics.choice.is_federation_helpful
        )


@pytest.mark.parametrize("new_row_count", [1, 2, 20])
@pytest.mark.parametrize("first_call_count", [0, 20])
def test_new_rows_neither_discard_nor_prevent_fine_tuning(first_call_count, new_row_count):
    """A tracker would need hundreds of calls at this rate."""
    rows, selector, errors = np.random.default_rng(0).normal(3, 1, (2000, 4)), Selector(), []
    for index in range(40):
        count = new_row_count * (index >= first_call_count)
        selector.update_choice(create_dataset(rows[: 200 + index * count], 0.02, new_row_count=count), CLOUD)
        errors.append(np.abs(selector.compute_parameters()["mean"] - 3).mean())
    assert max(errors[20:]) < 0.4


@pytest.mark.parametrize("new_row_count", [0, 5])
@pytest.mark.parametrize("call_count", [0, 1, 20])
def test_blend_with_an_infinite_loss_is_not_returned(call_count, new_row_count):
    def compute_loss(parameters, indexes):
        return np.inf if parameters["mean"][0] > 50 and 19 in indexes else 1.0

    selector, dataset = Selector(), Dataset(lambda parameters, _: parameters, compute_loss, 20, new_row_count)
    for _ in range(call_count):
        selector.update_choice(dataset, CLOUD)
    for index in range(30):
        selector.models |= {} if index or call_count else {"pending": CLOUD}
        selector.update_choice(dataset, {"mean": np.full(4, 100, np.float32)})
        assert selector.compute_parameters()["mean"][0] <= 50


@pytest.mark.parametrize("new_row_count", [0, 5])
def test_extra_passes_are_within_the_documented_bounds(new_row_count):
    selector, pass_counts = Selector(), []
    for _ in range(1000):
        dataset = create_dataset(np.full((10, 4), 3.0), 1e-4, new_row_count=new_row_count)
        selector.update_choice(dataset, CLOUD)
        pass_counts.append(dataset.pass_count - 8 * bool(new_row_count and pass_counts))  # The trackers'.
    assert pass_counts[0] <= 96 and max(pass_counts) <= 768
    assert (np.cumsum(pass_counts) <= 768 + 48 * np.arange(1000)).all()
    assert np.mean(pass_counts[-480:]) <= 8


@pytest.mark.xfail(strict=True, reason="The blend of a small fleet has trained on the validation rows")
def test_blend_that_has_overfitted_the_rows_is_not_preferred():
    """The targets are noise, so every pass is worse on other rows."""
    generator, selector, cloud = np.random.default_rng(0), Selector(), {"w": np.zeros(40)}
    features, targets = generator.normal(size=(30, 40)), generator.normal(size=30)

    def train(parameters, rows):
        residuals = features[rows] @ parameters["w"] - targets[rows]
        return {"w": parameters["w"] - 0.2 * residuals @ features[rows] / len(rows)}

    for _ in range(60):
        cloud = train(cloud, np.arange(30))
        dataset = Dataset(
            train, lambda each, rows: np.square(features[rows] @ each["w"] - targets[rows]).mean(), 30
        )
        selector.update_choice(dataset, cloud)
    assert 1 + np.square(selector.compute_parameters()["w"]).sum() < 1.15


@pytest.mark.parametrize(
    ("folds", "expected"),
    [
        (2, [([2, 3], [0, 1]), ([0, 1], [2, 3])]),
        ([range(3, 4), []], [([0, 1, 2], [3])]),
        (np.array([[0, 3], [1, 2]]), [([1, 2], [0, 3]), ([0, 3], [1, 2])]),
        (iter([([0], [1]), ([0, 1], [2, 3])]), [([0], [1]), ([0, 1], [2, 3])]),
    ],
)
def test_folds_give_the_training_and_validation_rows(folds, expected):
    splits = create_dataset(np.zeros((4, 4)), folds=folds).list_splits()
    assert [(training.tolist(), validation.tolist()) for training, validation in splits] == expected
