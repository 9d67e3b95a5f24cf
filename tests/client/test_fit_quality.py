"""Fleets that uploads cannot decide: with `fit`, distinct clients do as well as alone; alike ones pool."""

import copy

import numpy as np
import pytest
from scipy.special import log_softmax

from experiments.weighting.row_tasks import LinearTask, Window
from fedkin.client.validation.dataset import Dataset
from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.baselines import FedAvg, LocalOnly
from fedkin.simulation.evaluation.fit_aggregator import FitAggregator
from fedkin.simulation.evaluation.runner import run_rounds
from fedkin.simulation.evaluation.task import Fleet
from tests.attention.classification import Optimizer, _compute_layers, create_permuted_labels_task
from tests.attention.regression import ChangingTask, RegressionTask, draw_coefficients


class TaskWithDatasets:
    """Adds `get_dataset` to a task of tests/attention."""

    def __init__(self, task):
        self._task, self.client_count, self.initial_parameters = (
            task,
            task.client_count,
            task.initial_parameters,
        )
        self.train, self.compute_errors = task.train, task.compute_errors

    def get_dataset(self, client, round_index, previous_round_index):
        task = self._task
        task = task._tasks[round_index >= task._change_round] if isinstance(task, ChangingTask) else task
        target_name = "_targets" if isinstance(task, RegressionTask) else "_labels"
        features, targets, subset = (
            task._features[client],
            getattr(task, target_name)[client],
            copy.copy(task),
        )

        def train(parameters, rows):
            vars(subset).update({"_features": features[None, rows], target_name: targets[None, rows]})
            stacked = {name: values[None] for name, values in parameters.items()}
            return {name: values[0] for name, values in subset.train(np.arange(1), stacked, 0).items()}

        def compute_loss(parameters, rows):
            if isinstance(task, RegressionTask):
                return np.square(features[rows] @ parameters["weights"] - targets[rows]).mean()
            log_probabilities = log_softmax(_compute_layers(parameters, features[rows])[1], axis=1)
            return -log_probabilities[np.arange(len(rows)), targets[rows]].mean()

        return Dataset(train, compute_loss, len(targets))


def run_fleet(task, seed=0):
    """Return the aggregators of clients that call `fit` and of clients alone, and their error ratios."""
    fleet = Fleet(TaskWithDatasets(task), seed, 60)
    fitting, local = FitAggregator(ServerAggregator(fleet)), LocalOnly(fleet, np.inf)
    return fitting, local, run_rounds(fitting).client_errors / run_rounds(local).client_errors


def create_regression(groups, shared_fraction=0.0, covariance=None):
    coefficients = draw_coefficients(np.random.default_rng(0), np.array(groups), 100, shared_fraction)
    return RegressionTask(coefficients, 500, 0.2, Optimizer(0.1, 5), 0, covariance)


def create_distinct_task(name):
    match name:
        case "mostly shared":
            return create_regression(range(12), 0.7)
        case "one common coefficient":
            coefficients = draw_coefficients(np.random.default_rng(0), np.arange(80), 100)
            coefficients[:, 0] = 0.3
            return RegressionTask(coefficients, 200, 0.3, Optimizer(0.17, 5), 0)
        case "correlated features":
            return create_regression(range(40), 0, 0.7 ** np.abs(np.subtract.outer(*[np.arange(100)] * 2)))
        case "pretrained":
            task = create_regression(range(12), 0.8)
            task.initial_parameters = {"weights": np.float32(task._coefficients.mean(axis=0))}
            return task
        case "become distinct":
            return ChangingTask(create_regression([0] * 12), create_regression(range(12)), 6)


def convert_to_alike_twin(task):
    """Add residuals that no gradient sees, so large that noise explains the differences between clients."""
    generator, mean = np.random.default_rng(1), task._coefficients.mean(axis=0)
    for features, targets, own in zip(task._features, task._targets, task._coefficients, strict=True):
        inverse = np.linalg.pinv(np.float64(features))
        noise = generator.normal(0, np.linalg.norm(features @ (own - mean)) / len(own) ** 0.5, len(targets))
        targets += noise - features @ (inverse @ noise)
    return mean


@pytest.mark.parametrize(
    "name",
    ["mostly shared", "one common coefficient", "correlated features", "pretrained", "become distinct"],
)
def test_distinct_clients_do_as_well_as_alone_and_their_alike_twins_keep_the_blend(name):
    task = create_distinct_task(name)
    distinct, _, ratios = run_fleet(task)
    assert ratios.mean() < 1.1

    arguments = np.arange(task.client_count), {"weights": distinct.models}, 60
    expected = task.train(*arguments)["weights"]
    coefficients = convert_to_alike_twin(task._tasks[1] if isinstance(task, ChangingTask) else task)
    np.testing.assert_allclose(task.train(*arguments)["weights"], expected, atol=1e-4)
    twin, local, _ = run_fleet(task)
    fit_error, blend_error, local_error = (
        np.linalg.norm(models - coefficients)
        for models in (twin.get_evaluated_models(60), twin.models, local.models)
    )
    assert fit_error < 0.9 * blend_error + 0.1 * local_error < 0.3 * local_error


@pytest.mark.parametrize("seed", range(4))
def test_classifiers_with_unrelated_labels_do_as_well_as_alone(seed):
    assert run_fleet(create_permuted_labels_task(30, Optimizer(0.5, 5), seed), seed)[2].mean() < 1.1


@pytest.mark.parametrize("window", [Window(100), Window(10, 10, True), Window(40, 4, True), Window(10, 5)])
@pytest.mark.parametrize("group_count", [1, 8])
def test_error_is_near_the_better_of_the_blend_and_training_alone_after_every_round(window, group_count):
    generator = np.random.default_rng(0)
    coefficients = draw_coefficients(generator, np.arange(8) % group_count, 30, 0.7)
    features = generator.standard_normal((8, 500, 30), np.float32)
    targets = np.float32(np.einsum("crf,cf->cr", features, coefficients) + generator.normal(0, 0.3, (8, 500)))
    tables = list(zip(features, targets, targets, strict=True))
    fleet = Fleet(
        LinearTask(coefficients, np.eye(30), 0.3, tables, [window] * 8, Optimizer(0.05, 5)),
        0,
        40,
        online_probability=1,
    )
    aggregators = FitAggregator(FedAvg(fleet)), FedAvg(fleet), LocalOnly(fleet, np.inf)
    fit_errors, *baseline_errors = (list(run_rounds(each, 1).curve.values()) for each in aggregators)
    assert (fit_errors / np.min(baseline_errors, axis=0)).max() < 1.15


@pytest.mark.parametrize("new_row_count", [0, 10])
def test_first_arrivals_keep_the_models_that_they_bring(single_node, create_federation, new_row_count):
    """Their 10 rows could not teach them those models again."""
    generator = np.random.default_rng(0)
    optima = generator.normal(size=200) + generator.normal(size=(6, 200))
    federation = create_federation(single_node, {"mean": np.zeros(200, np.float32)})
    clients = [federation.create_client(f"client-{index}") for index in range(6)]
    tables = optima[:, None] + generator.normal(size=(6, 40, 200))

    def train(parameters, indexes):
        return {"mean": parameters["mean"] + 0.02 * (rows[indexes].mean(axis=0) - parameters["mean"])}

    def compute_loss(parameters, indexes):
        return np.square(rows[indexes] - parameters["mean"]).mean()

    for call_index in range(4):
        for client, optimum, table in zip(clients, optima, tables, strict=True):
            rows = table[call_index * new_row_count :]
            trained = None if call_index else {"mean": optimum + generator.normal(0, 0.05, 200)}
            model = client.fit(train, compute_loss, 10, new_row_count=new_row_count, parameters=trained)
            assert np.sqrt(np.square(model.parameters["mean"] - optimum).mean()) < 1.5 * 0.05, model.choice
