"""The compiled rule against the plain reference, over whole training runs."""

from types import SimpleNamespace

import numpy as np
import pytest

from tests.attention.fleet import AttentionDriver
from tests.attention.reference import compute_reference_weights, find_lagging_uploads, select_reference_peers


def decode_directions(masks):
    bits = np.unpackbits(masks.view(np.uint8), axis=-1, bitorder="little")
    is_negative, is_large = np.split(bits, 2, axis=-1)
    return np.where(is_negative, -1.0, 1.0) * is_large


def compute_expected_weights(driver, client, upload, updates):
    """Return the reference's weights by client, from the stored profiles and the next one's measurements.

    `updates` has the list of each client's updates, to which this one's is appended.
    """
    attention = driver.attention
    with attention.table.lock_arrays(client) as arrays:
        rows = arrays.rows.copy()
    uploads = rows["sketch"].astype(np.float64)
    models = uploads - rows["residual"] * rows["residual_scale"][:, None]
    clients = [other for other in driver.uploads if other != client]
    sketch = driver.compute_sketch(upload).astype(np.float64)
    updates[client].append(sketch - models[client])
    if clients:
        latest_updates = [updates[other][-1] for other in clients]
        is_lagging = find_lagging_uploads(sketch, uploads[clients], latest_updates, attention.constants)
        clients = np.array(clients)[~is_lagging].tolist()
    if not clients:
        return np.eye(len(rows))[client], False
    profile = np.frombuffer(driver.select_neighbors(client, upload).profile, rows.dtype)[0]
    candidates = SimpleNamespace(
        uploads=uploads[clients], noises=rows["noise"][clients], updates=[updates[other] for other in clients]
    )
    is_peer = select_reference_peers(
        sketch,
        updates[client],
        profile["training_rate"],
        candidates,
        attention.search_limits,
        attention.constants,
    )
    clients = np.array(clients)[is_peer]
    is_negative = np.unpackbits(rows["step_signs"][clients].view(np.uint8), axis=1, bitorder="little")
    others = SimpleNamespace(
        profiles=rows[clients],
        uploads=uploads[clients],
        updates=np.array([updates[other][-1] for other in clients]),
        models=models[clients],
        step_signs=np.where(is_negative, -1, 1) * (rows["step_product"][clients, None] > 0),
        reciprocal_weights=(rows["link_weights"] * (rows["links"] == client)).sum(axis=1)[clients] / 255,
        noises=rows["noise"][clients],
        rates=rows["training_rate"][clients],
        directions=decode_directions(rows["trajectory"]["direction"][clients]),
        ages=(driver.upload_count - rows["base_ordinal"][clients]) / len(driver.uploads),
    )
    trajectory, weights = profile["trajectory"], np.zeros(len(rows))
    weights[clients] = compute_reference_weights(
        sketch,
        models[client],
        uploads[client] - models[client],
        float(rows["noise"][client]) * (rows["link_count"][client] > 0),
        float(profile["training_rate"]),
        profile,
        (float(profile["traits"]["foreign_share"]), float(profile["traits"]["foreign_energy"])),
        decode_directions(trajectory["direction"]),
        not is_peer.all() and profile["update_weight_sum"] <= 1,
        others,
        attention.settings.neighbor_count,
        attention.search_limits,
        attention.constants,
    )
    weights *= not trajectory["isolation_count"]
    weights[client] = 1 - weights.sum()
    return weights, not is_peer.all()


@pytest.mark.parametrize(
    ("client_count", "dimension", "neighbor_count", "rate", "starts_separately"),
    [(6, 10, 32, 0.8, False), (20, 300, 32, 0.05, False), (64, 2000, 8, 0.3, False), (8, 900, 32, 0.1, True)],
)
def test_weights_equal_the_reference(client_count, dimension, neighbor_count, rate, starts_separately):
    generator = np.random.default_rng(client_count)
    initial = generator.standard_normal(dimension)
    centers = initial + generator.standard_normal((3, dimension))
    deviations = generator.uniform(0.2, 1.5, (client_count, 1))
    optima = centers[np.arange(client_count) % 3] + deviations * generator.standard_normal(
        (client_count, dimension)
    )
    models = np.tile(initial, (client_count, 1))
    if starts_separately:
        optima = models = generator.standard_normal(models.shape)
    models, driver = models.copy(), AttentionDriver(initial, neighbor_count=neighbor_count)
    blended_count, separated_count, updates = 0, 0, [[] for _ in range(client_count)]
    for pass_index in range(5):
        for client in generator.permutation(client_count).tolist():
            step = optima[client] - models[client] + 0.3 * generator.standard_normal(dimension)
            upload = models[client] + rate * step
            expected, is_separated = compute_expected_weights(driver, client, upload, updates)
            neighbors, weights, *_ = driver.sync(client, upload)
            models[client] = weights @ np.array([driver.uploads[index] for index in [client, *neighbors]])
            actual = np.zeros(len(expected))
            actual[[client, *neighbors]] = weights
            np.testing.assert_allclose(actual, expected, atol=2e-3, err_msg=f"pass {pass_index}")
            blended_count, separated_count = blended_count + bool(neighbors), separated_count + is_separated
    assert separated_count > client_count or client_count < 20
    assert blended_count > 3 * client_count
