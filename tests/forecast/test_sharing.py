"""What uploads show about a store, and what a young store takes from them."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedkin.forecast.agent_state import load_or_create_secret
from fedkin.forecast.features import FeatureTable
from fedkin.forecast.history import SalesHistory
from fedkin.forecast.model import CALENDAR_NAME, EMBEDDING_NAME, create_initial_parameters, predict_units
from fedkin.forecast.pooling.tables import PRODUCT_TABLE_NAMES, RELATIVE_LEVELS_NAME
from fedkin.forecast.sharing import MIN_DATE_AGE_DAYS, select_shared_columns
from fedkin.forecast.training import train_model
from fedkin.protocol.errors import ConfigurationError
from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.task import Fleet
from fedkin.simulation.retail import generate_history
from fedkin.simulation.stores import Store, StoreTask

INITIAL_PARAMETERS = create_initial_parameters(24, product_capacity=24)
SECRET = bytes(32)


def create_history(day_count, product_indexes):
    shape = (day_count, len(product_indexes))
    generator = np.random.default_rng(0)
    units = generator.poisson(200 * generator.lognormal(0, 0.2, (day_count, 1)), shape)
    arrays = (values.astype(np.float32) for values in (units, np.ones(shape), np.zeros(shape)))
    return SalesHistory(np.datetime64("2023-03-06"), 1, np.array(product_indexes), *arrays)


@pytest.mark.parametrize(
    ("prefixes", "day_count", "changed_names"),
    [
        (("demand1", "demand2", "demand3"), 370, PRODUCT_TABLE_NAMES),
        (("demand1", "demand2"), 20, (EMBEDDING_NAME, RELATIVE_LEVELS_NAME)),
    ],
)
@settings(derandomize=True, deadline=None, max_examples=5)
@given(st.sets(st.integers(0, 23), min_size=1), st.binary(min_size=32, max_size=32))
def test_three_quarters_of_the_range_look_like_unsold_products(
    prefixes, day_count, changed_names, products, secret
):
    history = create_history(day_count, sorted(products))
    cloud_model = {
        name: tensor + np.float32(0.01)
        for name, tensor in INITIAL_PARAMETERS.items()
        if name.startswith(prefixes)
    }
    upload = train_model(cloud_model, FeatureTable(history), seed=0, secret=secret)
    shared = set(history.product_indexes[select_shared_columns(history, secret, 0.25)])
    assert len(shared) == len(products) // 4 and upload.keys() == cloud_model.keys()
    for name in {EMBEDDING_NAME, *PRODUCT_TABLE_NAMES} & upload.keys():
        is_changed = (upload[name] != cloud_model[name]).reshape(24, -1).any(axis=1)
        assert set(np.flatnonzero(is_changed)) == (shared if name in changed_names else set())


def test_secrets_choose_different_products_and_an_unreadable_one_is_not_replaced(tmp_path):
    first, again, second = (load_or_create_secret(tmp_path / name).key for name in "aab")
    history = create_history(2, range(400))
    assert first == again
    assert len(np.intersect1d(*(select_shared_columns(history, each, 0.25) for each in (first, second)))) < 60
    (tmp_path / "a").write_bytes(b"torn")
    with pytest.raises(ConfigurationError, match="Restore it, or delete it"):
        load_or_create_secret(tmp_path / "a")


def test_recent_dates_have_no_effect_of_their_own():
    table = FeatureTable(create_history(370, range(4)))
    effects = train_model(INITIAL_PARAMETERS, table, seed=0, secret=SECRET)[CALENDAR_NAME]
    indexes = table.reader.calendar.indexes[10:365]
    assert not effects[indexes[360 - MIN_DATE_AGE_DAYS :]].any()
    assert effects[indexes[: 360 - MIN_DATE_AGE_DAYS]].all()


def test_consecutive_uploads_hardly_correlate_with_the_new_day():
    table = FeatureTable(create_history(100, range(4)))
    cloud_model = train_model(INITIAL_PARAMETERS, table.truncate(20), seed=0)

    def correlate_uploads(secret):
        uploads = {
            day: train_model(cloud_model, table.truncate(day), seed=0, secret=secret)
            for day in range(20, 100)
        }
        rows = []
        for day in range(20, 99):
            examples = table.truncate(day).create_forecast_examples(1)
            before, after = (predict_units(uploads[each], examples).sum() for each in (day, day + 1))
            rows.append((examples.units.sum() / before, after / before))
        return np.corrcoef(np.transpose(rows))[0, 1]

    assert abs(correlate_uploads(SECRET)) < 0.3 < correlate_uploads(None)


def test_five_day_old_store_takes_its_neighbors_model():
    def create_store(index, day_count):
        # The indexes are those of the synthetic fleet's suburb stores.
        history = generate_history(0, index, 24)
        history = history.slice_periods(max(0, history.period_count - 14 - day_count), history.period_count)
        return Store.from_history(f"store-{index}", "", history, history.period_count - 14, 14)

    stores = [create_store(index, 49) for index in (0, 2, 5, 10, 13, 15, 18, 23)] + [create_store(26, 5)]
    task = StoreTask(len(stores), stores.__getitem__, INITIAL_PARAMETERS, 0)
    aggregator = ServerAggregator(Fleet(task, offline_rounds={8: range(10)}))
    for round_index in range(25):
        aggregator.run_round(round_index)
    assert [record.weights[0] for record in aggregator.history if record.inputs[0] == 8][-1] < 0.4
    error = task.compute_errors(aggregator.stack(aggregator.models))[8]
    assert error < 0.95 * stores[8].compute_error(INITIAL_PARAMETERS)
