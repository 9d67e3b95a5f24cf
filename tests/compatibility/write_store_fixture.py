"""Writes the model that a store agent of release 0.1.0 (commit 0bfaa27) keeps in its state directory.

Run it with that release's package: python -m tests.compatibility.write_store_fixture
"""

from pathlib import Path

import numpy as np

from fedkin.forecast.agent_state import SavedModel, save_model
from fedkin.forecast.catalog import FINGERPRINT_NAME, Catalog
from fedkin.forecast.features import FeatureTable
from fedkin.forecast.history import SalesHistory
from fedkin.forecast.model import create_initial_parameters
from fedkin.forecast.training import train_model

FIXTURE_PATH = Path(__file__).with_name("0.1.0-store-model.msgpack")
PRODUCTS = ["00731", "secret-product", "=1+1", *(f"item-{index}" for index in range(9))]


def create_history(day_count, seed):
    """Return sales that double on promotion and rise by 80% on Saturdays, and their means."""
    generator = np.random.default_rng(seed)
    dates = np.datetime64("2024-06-30") - np.arange(day_count)[::-1].astype("timedelta64[D]")
    promotions = generator.random((day_count, len(PRODUCTS))) < 0.15
    means = np.linspace(5, 40, len(PRODUCTS)) * (1 + 0.8 * (dates.astype(int) % 7 == 2))[:, None]
    means = means * (1 + promotions)
    arrays = (values.astype(np.float32) for values in (generator.poisson(means), means * np.nan, promotions))
    return SalesHistory(dates[0], 1, np.arange(len(PRODUCTS)), *arrays), means


if __name__ == "__main__":
    parameters, table = create_initial_parameters(len(PRODUCTS)), FeatureTable(create_history(120, 0)[0])
    for seed in range(30):
        parameters = train_model(parameters, table, seed=seed)
    parameters[FINGERPRINT_NAME] = Catalog(PRODUCTS).create_fingerprint()
    save_model(FIXTURE_PATH, SavedModel(parameters, 1, PRODUCTS))
