"""A failed call of `fit` loses nothing, and does not make later calls fail or skip their pass."""

import numpy as np
import pytest

from fedkin import InvalidUploadError
from tests.client.test_fit import MeanEstimator, federation

__all__ = ["federation"]

LOCAL = {"head": np.zeros(1, np.float32)}


class HeadEstimator(MeanEstimator):
    def train(self, parameters, row_indexes):
        return super().train(parameters, row_indexes) | {"head": parameters["head"] + 1}

    def compute_loss(self, parameters, row_indexes):
        return 0.0


def raise_interrupt(*arguments):
    raise KeyboardInterrupt


def test_local_parameters_of_an_applied_upload_survive_an_interruption(federation):
    estimator = HeadEstimator()
    with pytest.raises(KeyboardInterrupt):
        federation.create_client().fit(estimator.train, raise_interrupt, 50, local_parameters=LOCAL)
    model = estimator.call_fit(federation.create_client(), local_parameters=LOCAL)
    assert (model.version, model.parameters["head"]) == (1, 1)


def test_local_parameter_that_is_not_finite_is_refused(federation):
    client, estimator = federation.create_client(), HeadEstimator()
    with pytest.raises(InvalidUploadError, match="head"):
        client.fit(
            lambda parameters, _: parameters | {"head": [np.nan]},
            estimator.compute_loss,
            50,
            local_parameters=LOCAL,
        )
    assert estimator.call_fit(client, local_parameters=LOCAL).parameters["head"] == 1


def test_sync_after_a_failed_call_is_not_taken_for_its_upload(federation):
    client, estimator = federation.create_client(), MeanEstimator()
    with pytest.raises(InvalidUploadError):
        client.fit(lambda *_: {"mean": np.full(64, np.nan)}, estimator.compute_loss, 50)
    client.sync(client.get_model().parameters)
    model = estimator.call_fit(client, parameters={"mean": np.full(64, 3)})
    assert model.version == 2 and model.cloud_parameters["mean"].mean() > 2.9


def test_train_never_gets_a_private_model_that_has_diverged(federation):
    """scikit-learn, `torch.distributions` and `BCELoss` raise for NaN."""

    def train(parameters, row_indexes):
        mean = np.asarray_chkfinite(parameters["mean"])
        return {"mean": np.where(mean < 3, mean + 1, np.nan)}

    client = federation.create_client()
    for version in (1, 2):
        assert client.fit(train, MeanEstimator().compute_loss, 50, new_row_count=10).version == version


def test_local_parameter_can_be_added_later(federation):
    """As when a program unfreezes a layer."""
    MeanEstimator().call_fit(client := federation.create_client())
    assert HeadEstimator().call_fit(client, new_row_count=5, local_parameters=LOCAL).parameters["head"] == 1
