"""Reads of earlier versions."""

import numpy as np
import pytest

from fedkin import ExpiredError, NotFoundError


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_every_retained_version_is_readable_until_an_input_is_erased(cluster, encoding):
    generator = np.random.default_rng(0)
    cluster.create_federation(encoding, {"w": np.zeros(2000, "float32")}, encoding=encoding)
    clients = [cluster.create_client(encoding, f"store-{index}") for index in range(4)]
    models = [clients[0].get_model()]
    for _ in range(3):
        for client in reversed(clients):
            model = client.sync({"w": generator.normal(1, 0.3, 2000).astype("float32")})
        models.append(model)

    for expected in models:
        model = clients[0].get_model(version=expected.version)
        assert (model.digest, model.lineage) == (expected.digest, expected.lineage)
        np.testing.assert_array_equal(model.parameters["w"], expected.parameters["w"])
    assert clients[0].get_model().version == clients[0].directory.state.base_version == 3
    with pytest.raises(NotFoundError, match="version 4 does not exist"):
        clients[0].get_model(version=4)

    erased_id = models[2].lineage[1].client_id
    cluster.admin.erase_client(encoding, erased_id, confirm=erased_id)
    with pytest.raises(ExpiredError, match="version 2"):
        clients[0].get_model(version=2)
