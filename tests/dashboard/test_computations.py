"""The computations behind the dashboard, against plain references."""

import time
from types import SimpleNamespace

import numpy as np
import pytest

from fedkin.attention.signals import compute_effective_count
from fedkin.ledger.state import ClientRow, Model, Upload
from fedkin.server.dashboard.activity import estimate_quantile
from fedkin.server.dashboard.client_history import MAX_SAMPLED_VERSION_COUNT, HistoryReader
from fedkin.server.dashboard.client_table import ClientQuery, read_client_table
from fedkin.server.dashboard.layout import compute_layout
from fedkin.server.dashboard.outliers import compute_map, find_outliers
from fedkin.server.monitoring.metrics import DURATION_BUCKETS_S
from tests.dashboard.pages import create_groups


def create_upload(upload_id, client_id, time_s):
    return Upload(upload_id, "chain", client_id, 1, 1, "", b"", 1, 1, time_s)


def create_model(client_id, version, upload_ids, weights):
    blend = SimpleNamespace(
        neighbor_upload_ids=np.array(upload_ids[1:], "i8").tobytes(),
        weights=np.array(weights, "f8").tobytes(),
        digest="",
        omitted_weight=0,
    )
    return Model("chain", client_id, version, 1, upload_ids[0], blend)


@pytest.mark.parametrize("sizes", [[20, 9, 4], [900, 500, 200, 60, 30, 30, 8, 4]])
@pytest.mark.parametrize("scale", [1e-6, 1e6])
def test_map_keeps_groups_apart_despite_an_outlier(sizes, scale):
    labels, sketches = create_groups(sizes)
    positions = compute_layout(np.vstack([scale * sketches, np.full((1, 64), 1e30)]).astype("f4"))[:-1]
    distances = np.linalg.norm(positions[:, None] - positions, axis=2) + np.eye(len(positions))
    assert (labels[distances.argmin(axis=1)] == labels).mean() > 0.99


@pytest.mark.parametrize("client_count", [1, 2, 3, 400])
@pytest.mark.parametrize("spread", [0, 1])
def test_map_of_few_or_identical_clients_is_finite(client_count, spread):
    positions = compute_layout(spread * create_groups([client_count])[1])
    assert positions.shape == (client_count, 2)
    assert ((positions >= 0) & (positions <= 1)).all()


def test_clients_of_a_small_group_are_separate_points():
    labels, sketches = create_groups([3000, 1500, 600, 12])
    pixels = 500 * compute_layout(sketches)[labels == 3]
    distances = np.linalg.norm(pixels[:, None] - pixels, axis=2) + 1000 * np.eye(len(pixels))
    assert np.median(distances.min(axis=1)) > 2


@pytest.mark.parametrize("sizes", [[20, 9, 4], [3000, 900, 60, 8, 2]])
@pytest.mark.parametrize("scale", [1e-6, 1e6])
def test_outliers_are_drawn_apart_and_the_farthest_first(sizes, scale):
    labels, sketches = create_groups([*sizes, 1])
    noisy_group = 5 + np.random.default_rng(1).normal(size=(10, 64))
    sketches = np.vstack([noisy_group, sketches, 30 * sketches[labels == 1][:1], np.full(64, 1e20)])
    positions, is_outlier = compute_map((scale * sketches).astype("f4"))
    assert is_outlier[-3:].all() and not is_outlier[:-3].any()
    assert np.linalg.norm(positions[-3:, None] - positions[:-3], axis=2).min() > 0.07
    assert positions[-1, 1] < positions[-2, 1] < positions[-3, 1]


@pytest.mark.parametrize("client_count", [1, 4, 5, 400])
def test_few_or_identical_clients_have_no_outliers(client_count):
    for spread in (0, 1):
        assert not len(find_outliers(spread * create_groups([client_count])[1]))


def test_outliers_are_found_among_many_small_groups():
    labels, sketches = create_groups([6000] + [30] * 40 + [1] * 10)
    assert sorted(labels[find_outliers(sketches)]) == list(range(41, 51))


def test_hundreds_of_outliers_have_distinct_positions_on_the_map():
    sketches = create_groups([2300])[1]
    sketches[2000:] += np.random.default_rng(1).normal(size=(300, 64))
    positions, is_outlier = compute_map(sketches)
    assert is_outlier.sum() > 250 and not is_outlier[:2000].any()
    assert len(np.unique(positions[is_outlier], axis=0)) == is_outlier.sum() and positions.max() <= 1


def test_latency_quantile_lies_in_the_bucket_of_the_exact_one():
    durations_s = np.random.default_rng(0).lognormal(-3.5, 1, 5000)
    counts = [int((durations_s <= bound).sum()) for bound in (*DURATION_BUCKETS_S, np.inf)]
    for quantile in (0.5, 0.99):
        values = [estimate_quantile(counts, quantile), np.quantile(durations_s, quantile)]
        assert len(set(np.searchsorted(DURATION_BUCKETS_S, values))) == 1
    assert estimate_quantile([0] * len(counts), 0.5) is None


def create_random_client(generator, index):
    client_id = f"{generator.choice(['Store', 'mall', 'x'])}-{generator.integers(1000)}-{index}"
    client = ClientRow(client_id, index, None if generator.random() < 0.1 else "hash", 1)
    if generator.random() < 0.9:
        client.upload = create_upload(
            index, client_id, time.time() - generator.choice([10, 9000]) - index / 8
        )
        if generator.random() < 0.9:
            weights = generator.dirichlet(np.ones(generator.integers(1, 5)))
            client.model = create_model(client_id, 1_800_000_000_000 + index, [0] * len(weights), weights)
    return client


@pytest.mark.parametrize("client_count", [0, 1, 700])
async def test_client_pages_equal_a_plain_filter_and_sort(client_count):
    generator = np.random.default_rng(client_count)
    clients = [create_random_client(generator, index) for index in range(client_count)]
    table = await read_client_table(None, clients, client_count)
    filters = {
        "all": lambda each: True,
        "active": lambda each: each.token_hash,
        "revoked": lambda each: not each.token_hash,
        "never_uploaded": lambda each: each.token_hash and not each.upload,
        "stale": lambda each: each.token_hash and each.upload and keys["upload_age_s"](each) > 3600,
        "isolated": lambda each: each.token_hash and each.model and keys["self_weight"](each) >= 0.95,
    }
    now = time.time()
    keys = {
        "client_id": lambda each: each.client_id.lower(),
        "upload_age_s": lambda each: each.upload and now - each.upload.received_at_s,
        "self_weight": lambda each: each.model and each.model.get_weights()[0],
        "effective_neighbor_count": lambda each: (
            each.model and compute_effective_count(each.model.get_weights()[1:])
        ),
    }
    for _ in range(200):
        choices = (filters, ["", "STORE", "-1", "é"], keys, ["ascending", "descending"])
        query = ClientQuery(*(str(generator.choice(list(each))) for each in choices))
        offset, get_key = int(generator.choice([0, 20, 600])), keys[query.order]
        matches = [
            each
            for each in clients
            if filters[query.filter](each) and query.search.lower() in each.client_id.lower()
        ]
        expected = sorted(
            (each for each in matches if get_key(each) is not None),
            key=get_key,
            reverse=query.direction == "descending",
        )
        expected += [each for each in matches if get_key(each) is None]
        page = table.select_page(query, offset, 50)
        assert page.match_counts[query.filter] == len(matches)
        assert [(row.client_id, row.version) for row in page.clients] == [
            (each.client_id, each.version) for each in expected[offset : offset + 50]
        ]


async def test_sample_for_the_map_has_the_isolated_clients():
    generator = np.random.default_rng(0)
    table = await read_client_table(
        None, [create_random_client(generator, index) for index in range(400)], 400
    )
    isolated = table.select_page(ClientQuery("isolated"), 0, 400).clients
    sample = table.describe_clients(table.select_sample(10, 400))
    assert len(isolated) > 20 and {each.client_id for each in isolated} <= {each.client_id for each in sample}
    assert len(table.select_sample(10, 5)) == 15


async def test_long_history_with_gaps_is_searched_by_time_and_sampled_evenly():
    """Version i has time i. The neighbor changes after 3/4 of the period, where the numbers also jump."""
    versions = {time_s: time_s + (1_800_000_000_000 if time_s >= 1000 else 0) for time_s in range(50, 1400)}
    uploads = {time_s: create_upload(time_s, "own", time_s) for time_s in versions}
    uploads |= {1: create_upload(1, "early", 0), 2: create_upload(2, "late", 0)}
    models = [
        create_model("own", version, [time_s, 1 + (time_s >= 1000)], [0.2, 0.8])
        for time_s, version in reversed(versions.items())
    ]
    replica = SimpleNamespace(
        state=SimpleNamespace(federations={}),
        history_gap=None,
        list_models=lambda _, __, maximum, limit: [each for each in models if each.version <= maximum][
            :limit
        ],
        find_uploads=lambda upload_ids, _: [uploads[each] for each in upload_ids],
    )
    reader = HistoryReader(replica, "chain", ClientRow("own", 0, "hash", 1, model=models[0]))
    for time_s in (0, 50, 51, 999, 1000, 1001, 1399, 5000):
        page = await reader.read_page(await reader.find_last_version(time_s), 1)
        expected = [version for each, version in versions.items() if each < time_s]
        assert [each.model.version for each in page.models] == expected[-1:]
        assert page.has_older_models == (len(expected) > 1)
    summary = await reader.summarize_neighbors(100, 1300, {})
    assert (summary.version_count, summary.neighbor_count) == (1200, 2)
    assert MAX_SAMPLED_VERSION_COUNT / 2 <= summary.sample_count <= MAX_SAMPLED_VERSION_COUNT
    weights = {each.client_id: each.mean_weight for each in summary.inputs}
    assert weights == pytest.approx({"own": 0.2, "early": 0.6, "late": 0.2}, abs=0.01)
