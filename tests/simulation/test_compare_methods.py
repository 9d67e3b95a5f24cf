"""The offline comparison on a caller's own functions."""

import numpy as np
import pytest

from fedkin import ConfigurationError, InvalidUploadError
from fedkin.evaluation import compare_methods
from fedkin.protocol.messages import FederationSettings

CLIENT_COUNT = 12
INITIAL_PARAMETERS = {"weights": np.zeros(40), "steps": np.array(0), "bias": np.zeros(1, np.float16)}


def create_functions():
    """Linear regression with two groups of clients, each of which has fewer rows than features."""
    generator = np.random.default_rng(0)
    truths = generator.standard_normal((2, 40))[np.arange(CLIENT_COUNT) % 2]
    features = generator.standard_normal((CLIENT_COUNT, 30, 40))
    targets = np.einsum("crf,cf->cr", features, truths) + generator.standard_normal((CLIENT_COUNT, 30))

    def train(client_index, parameters):
        assert [(name, array.dtype) for name, array in parameters.items()] == [
            (name, array.dtype) for name, array in INITIAL_PARAMETERS.items()
        ]
        for _ in range(5):
            residuals = features[client_index] @ parameters["weights"] - targets[client_index]
            parameters["weights"] -= 0.004 * residuals @ features[client_index]
        parameters["steps"] += 1
        return parameters

    return train, lambda index, parameters: np.square(parameters["weights"] - truths[index]).mean()


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_fedkin_beats_the_baselines_on_two_groups(encoding):
    comparison = compare_methods(INITIAL_PARAMETERS, *create_functions(), CLIENT_COUNT, encoding=encoding)
    errors = comparison.errors
    assert errors["fedkin"] < 0.5 * min(errors["local"], errors["fedavg"], errors["fedavg_finetuned"])
    assert errors["fedavg_finetuned"] < errors["fedavg"]
    assert errors["fedkin"] == pytest.approx(comparison.curves["fedkin"][30])
    assert errors["local"] == pytest.approx(min(comparison.curves["local"].values()))
    assert f"{errors['fedkin']:.4g}" in str(comparison) and "12 of 12" in str(comparison)
    assert not INITIAL_PARAMETERS["weights"].any()


def test_each_method_and_client_keeps_its_own_integer_tensors():
    train, _ = create_functions()
    comparison = compare_methods(
        INITIAL_PARAMETERS,
        train,
        lambda _, parameters: -parameters["steps"],
        3,
        round_count=5,
        online_probability=1,
    )
    assert comparison.errors == {"local": -5, "fedavg": -5, "fedavg_finetuned": -10, "fedkin": -5}


def test_embedding_rows_of_one_client_are_kept_as_the_client_library_does():
    def train(client_index, parameters):
        rows = parameters["embedding"][client_index]
        rows += 0.3 * (1 - rows)
        return parameters

    initial = {"embedding": np.zeros((8, 20, 4), np.float32)}
    errors = compare_methods(
        initial, train, lambda index, model: 1 - model["embedding"][index].mean(), 8
    ).errors
    assert errors["fedkin"] < 0.01 < 0.1 < errors["fedavg"]


def test_personal_head_is_kept_for_each_client_and_method():
    """Every client has the same weights and its own intercept, which a blend would spoil."""
    generator = np.random.default_rng(0)
    truth, intercepts = generator.standard_normal(40), 10 * generator.standard_normal(CLIENT_COUNT)
    features = generator.standard_normal((CLIENT_COUNT, 20, 40))
    features -= features.mean(axis=1, keepdims=True)

    def train(client_index, parameters):
        parameters["head.bias"] += 0.5 * (intercepts[client_index] - parameters["head.bias"])
        for _ in range(5):
            residuals = features[client_index] @ (parameters["body"] - truth)
            parameters["body"] -= 0.008 * residuals @ features[client_index]
        return parameters

    def compute_error(client_index, parameters):
        head_error = parameters["head.bias"][0] - intercepts[client_index]
        return np.square(parameters["body"] - truth).mean() + head_error**2

    arguments = {"body": np.zeros(40), "head.bias": np.zeros(1)}, train, compute_error, CLIENT_COUNT
    blended, personal = compare_methods(*arguments).errors, compare_methods(*arguments, exclude="head").errors
    assert personal["local"] == pytest.approx(blended["local"], rel=1e-3)
    assert max(personal["fedkin"], personal["fedavg"]) < 0.5 * personal["local"] < blended["fedavg"]
    with pytest.raises(ConfigurationError, match=r"'haed'.*closest are \['head.bias'"):
        compare_methods(*arguments, exclude=["haed"])


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_error_that_is_not_finite_names_its_client(value):
    with pytest.raises(ConfigurationError, match=f"returned {value} for client 2,"):
        compare_methods(INITIAL_PARAMETERS, create_functions()[0], lambda index, _: [0, 0, value][index], 3)


@pytest.mark.parametrize(
    ("train", "message"),
    [
        (lambda index, parameters: None, "is a NoneType"),
        (lambda index, parameters: {"weights": parameters["weights"]}, "missing"),
        (lambda index, parameters: parameters | {"weights": np.full(40, np.nan)}, "'weights'"),
    ],
)
def test_invalid_result_of_train_names_the_client_and_the_cause(train, message):
    with pytest.raises(InvalidUploadError, match=rf"train for client \d+ in round 0 .*{message}"):
        compare_methods(INITIAL_PARAMETERS, train, lambda *_: 0, CLIENT_COUNT)


@pytest.mark.parametrize(
    "arguments", [{"client_count": 1}, {"round_count": 0}, {"online_probability": 0}, {"encoding": "int4"}]
)
def test_invalid_argument_is_named(arguments):
    with pytest.raises(ConfigurationError, match=next(iter(arguments))):
        compare_methods(INITIAL_PARAMETERS, *create_functions(), **{"client_count": 4} | arguments)


def test_local_training_and_fine_tuning_stop_at_their_best_pass():
    """Each pass moves the two clients apart by 1, which is best after 7 passes."""

    def train(client_index, parameters):
        return {"weights": parameters["weights"] + (-1) ** client_index}

    def compute_error(client_index, parameters):
        return abs(parameters["weights"][0] - 7 * (-1) ** client_index)

    initial = {"weights": np.zeros(1)}
    errors = compare_methods(initial, train, compute_error, 2, round_count=100, online_probability=1).errors
    assert errors["local"] == errors["fedavg_finetuned"] == 0


def test_encoding_of_the_settings_is_evaluated():
    def compute_error(**arguments):
        return compare_methods(INITIAL_PARAMETERS, *create_functions(), 4, round_count=3, **arguments).errors[
            "fedkin"
        ]

    assert (
        compute_error(settings=FederationSettings(encoding="int8"))
        == compute_error(encoding="int8")
        != compute_error()
    )


def test_fit_is_compared_when_the_functions_take_rows():
    generator = np.random.default_rng(0)
    means = 3 + generator.standard_normal((6, 40))
    rows = means[:, None] + 0.3 * generator.standard_normal((6, 20, 40))

    def train(client_index, parameters, row_indexes):
        parameters["weights"] += 0.1 * (rows[client_index, row_indexes].mean(axis=0) - parameters["weights"])
        return parameters

    def compute_loss(client_index, parameters, row_indexes):
        return np.square(rows[client_index, row_indexes] - parameters["weights"]).mean()

    def compute_error(client_index, parameters):
        return np.square(means[client_index] - parameters["weights"]).mean()

    arguments = INITIAL_PARAMETERS, train, compute_error, 6
    errors = compare_methods(
        *arguments, compute_loss=compute_loss, row_counts=[20] * 6, exclude="bias"
    ).errors
    assert errors["fedkin_fit"] < 1.15 * errors["local"] < errors["fedavg"]
    with pytest.raises(ConfigurationError, match="row_counts with 6 values"):
        compare_methods(*arguments, compute_loss=compute_loss)
