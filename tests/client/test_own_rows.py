"""Embedding rows that only one client trains."""

import numpy as np
import pytest

from fedkin.client.sync.own_rows import find_own_rows, is_embedding
from tests.client.test_retries import lose_outcome

CLIENT_COUNT = 4


def test_only_rows_that_no_other_client_moved_are_own():
    generator = np.random.default_rng(0)
    previous = generator.standard_normal((40, 16))
    own_change, other_change = generator.standard_normal((2, 40, 16))
    own_change[10:], other_change[:5], other_change[15:] = 0, 0, 0
    decayed = 0.9999 * previous
    blend = decayed + 0.2 * own_change + 0.8 * other_change
    assert np.flatnonzero(find_own_rows(previous, decayed + own_change, blend)).tolist() == [0, 1, 2, 3, 4]


def test_densely_trained_tensor_has_no_own_rows():
    change = np.random.default_rng(0).standard_normal((1000, 8))
    assert not find_own_rows(np.zeros((1000, 8)), change, 0.1 * change).any()


@pytest.mark.parametrize("dtype", [np.float32, np.float16])
def test_own_rows_are_not_diluted_and_survive_a_restart(single_node, create_federation, dtype):
    initial = {"embedding": np.zeros((CLIENT_COUNT, 5, 8), dtype), "dense": np.zeros(400, dtype)}
    federation = create_federation(single_node, initial)
    clients = [federation.create_client(f"client-{index}") for index in range(CLIENT_COUNT)]
    generator = np.random.default_rng(0)
    targets = generator.standard_normal((CLIENT_COUNT, 5, 8)).astype(dtype)
    uploads = {}
    for _ in range(6):
        for index, client in enumerate(clients):
            parameters = client.get_model().parameters
            parameters["embedding"][index] += (targets[index] - parameters["embedding"][index]) / 2
            parameters["dense"] += (
                1 + 2 * generator.standard_normal(400).astype(dtype) - parameters["dense"]
            ) / 2
            model = client.sync(parameters)
            uploads[f"client-{index}"] = parameters["embedding"].astype(np.float64)

    assert model.lineage[0].weight < 0.5
    np.testing.assert_allclose(model.parameters["embedding"][-1], targets[-1], rtol=0.02)
    blend = sum(entry.weight * uploads[entry.client_id] for entry in model.lineage)
    np.testing.assert_allclose(model.cloud_parameters["embedding"], blend, atol=2e-3)
    np.testing.assert_array_equal(
        model.parameters["embedding"][:-1], model.cloud_parameters["embedding"][:-1]
    )

    clients[-1].close()
    restarted = federation.create_client(f"client-{CLIENT_COUNT - 1}")
    np.testing.assert_equal(restarted.get_model().parameters, model.parameters)
    np.testing.assert_equal((pinned := restarted.get_model(model.version)).parameters, model.parameters)
    pinned.parameters["dense"][:] = 0
    np.testing.assert_equal(pinned.cloud_parameters, model.cloud_parameters)
    path = federation.directory / f"client-{CLIENT_COUNT - 1}" / "own-rows.bin"
    path.write_bytes(path.read_bytes()[:-4] + bytes(4))
    np.testing.assert_equal(restarted.get_model().parameters, model.cloud_parameters)


@pytest.mark.parametrize("interruption", ["restart", "lost_response", "upload"])
def test_own_rows_are_kept_whichever_call_receives_the_model(single_node, create_federation, interruption):
    initial = {"embedding": np.zeros((CLIENT_COUNT * 4, 8), np.float32), "dense": np.zeros(400, np.float32)}
    federation, generator = create_federation(single_node, initial), np.random.default_rng(0)
    clients = [federation.create_client(client_id) for client_id in "abcd"]

    def train_parameters(index):
        parameters = clients[index].get_model().parameters
        parameters["embedding"][index] += (1 - parameters["embedding"][index]) / 2
        parameters["dense"] += (1 + 2 * generator.standard_normal(400, np.float32) - parameters["dense"]) / 2
        return parameters

    for index in [*range(CLIENT_COUNT)] * 5:
        clients[index].sync(train_parameters(index))
    parameters = train_parameters(0)
    if interruption == "restart":
        model = federation.create_client().sync(parameters)
    else:
        lose_outcome(federation, parameters) if interruption == "lost_response" else clients[0].upload(
            parameters
        )
        model = clients[0].get_model()
    assert model.cloud_parameters["embedding"][0, 0] < 0.9 * parameters["embedding"][0, 0]
    np.testing.assert_array_equal(model.parameters["embedding"][0], parameters["embedding"][0])


def test_only_names_of_embeddings_get_own_rows():
    embedding_names = [
        "item_embedding.weight",
        "userEmb",
        "posemb",
        "embed_tokens",
        "h.wte.weight",
        "EmbLayer",
    ]
    other_names = ["member_discount.weight", "ensemble.0", "December", "assembly", "membrane"]
    assert [
        name for name in embedding_names + other_names if is_embedding(name, np.zeros((8, 8)))
    ] == embedding_names
