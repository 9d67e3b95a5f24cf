"""`fit` and the adapters continue from the model that a rollback has assigned."""

import numpy as np
import pytest

from fedkin import AsyncClient, Client, ModelReplacedError

ROW_COUNT = 8


def create_client(cluster, name, parameters):
    cluster.create_federation(name, parameters)
    return cluster.create_client(name, "store")


def prepare_rollback(cluster, name):
    """Return a function that rolls the federation back to the present."""
    round_id = cluster.admin.get_phase(name).round_id
    return lambda: cluster.admin.rollback_federation(name, confirm=name, to_round=round_id)


def get_latest_value(cluster, name, tensor_name):
    sequence = cluster.admin.get_client_status(name, "store").highest_sequence
    return cluster.admin.get_upload(name, "store", sequence)[tensor_name].flat[0]


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("is_during_training", [False, True])
async def test_fit_discards_its_start_and_its_private_models(cluster, name, is_async, is_during_training):
    client, pending_calls = create_client(cluster, name, {"w": np.zeros(4, "float32")}), []

    async def fit(step, **options):
        def train(parameters, row_indexes):
            while pending_calls:
                pending_calls.pop()()
            return {"w": parameters["w"] + step}

        arguments = train, lambda parameters, row_indexes: -parameters["w"][0], ROW_COUNT
        if not is_async:
            return client.fit(*arguments, new_row_count=4, **options)
        async with AsyncClient(client.credentials, client.directory.path) as async_client:
            return await async_client.fit(*arguments, new_row_count=4, **options)

    await fit(1)
    roll_back = prepare_rollback(cluster, name)
    for _ in range(3):
        model = await fit(10_000)
    pending_calls.append(roll_back) if is_during_training else roll_back()

    model = await fit(1, parameters=model.cloud_parameters)

    assert get_latest_value(cluster, name, "w") == model.cloud_parameters["w"][0] == 2
    assert model.parameters["w"][0] < 1000 and client.load_fit_parameters()["w"][0] < 1000


def create_module(torch):
    module = torch.nn.Linear(4, 1, bias=False)
    torch.nn.init.zeros_(module.weight)
    return module


@pytest.mark.parametrize("step", ["sync", "fit", "restart", "restart_with_keep_module", "second_restart"])
def test_torch_adapter(cluster, name, step):
    torch = pytest.importorskip("torch")
    from fedkin.client.pytorch import TorchAdapter, export_parameters

    module, pending_calls = create_module(torch), []
    client = create_client(cluster, name, export_parameters(module))
    adapter = TorchAdapter(client, module)

    def train(module, row_indexes=None, value=1):
        while pending_calls:
            pending_calls.pop()()
        with torch.no_grad():
            module.weight += value

    train(module)
    adapter.sync()
    roll_back = prepare_rollback(cluster, name)
    train(module, value=100)
    adapter.sync()
    train(module, value=100)
    if step == "fit":
        pending_calls.append(roll_back)
        adapter.fit(train, lambda module, row_indexes: module.weight.sum(), ROW_COUNT)
    else:
        roll_back()
        if step == "sync":
            assert adapter.sync().replacement
        else:
            checkpoint, module = module.state_dict(), create_module(torch)
            module.load_state_dict(checkpoint)
            client = cluster.create_client(name, "store")
            if step == "second_restart":  # The first one has ended before it saved a checkpoint.
                TorchAdapter(client, create_module(torch), keep_module=True)
            adapter = TorchAdapter(client, module, keep_module=None if step == "restart" else True)
        assert module.weight[0, 0] == 1
        train(module)
        adapter.sync()
    assert get_latest_value(cluster, name, "weight") == 2


@pytest.mark.parametrize("step", ["sync", "fit"])
def test_jax_adapter(cluster, name, step):
    pytest.importorskip("jax")
    from fedkin.client.jax import JaxAdapter

    tree, pending_calls = {"w": np.zeros(4, "float32")}, []
    adapter = JaxAdapter(create_client(cluster, name, tree), tree)

    def train(tree, row_indexes=None, value=1):
        while pending_calls:
            pending_calls.pop()()
        return {"w": tree["w"] + value}

    tree = adapter.sync(train(adapter.get_parameters()))
    roll_back = prepare_rollback(cluster, name)
    tree = adapter.sync(train(tree, value=100))
    pending_calls.append(roll_back)
    if step == "sync":
        tree = adapter.sync(train(tree, value=100))
        assert tree["w"][0] == 1
        adapter.sync(train(tree))
    else:
        adapter.fit(train, lambda tree, row_indexes: tree["w"].sum(), ROW_COUNT, parameters=tree)
    assert get_latest_value(cluster, name, "w") == 2


def test_fit_discards_its_start_although_another_process_has_read_the_model(cluster, name):
    client = create_client(cluster, name, {"w": np.zeros(4, "float32")})
    client.sync({"w": np.ones(4, "float32")})
    roll_back = prepare_rollback(cluster, name)
    model = client.sync({"w": np.full(4, 100, "float32")})
    roll_back()
    with Client(client.credentials, client.directory.path) as predictor:
        predictor.get_model()
    with pytest.raises(ModelReplacedError):
        client.sync(model.parameters)

    def train(parameters, row_indexes):
        return {"w": parameters["w"] + 1}

    client.fit(train, lambda parameters, row_indexes: 0.0, ROW_COUNT, parameters=model.parameters)
    assert get_latest_value(cluster, name, "w") == 2


def fit_from_value(client, value):
    return client.fit(
        lambda parameters, row_indexes: {"w": parameters["w"] + 1},
        lambda parameters, row_indexes: 0.0,
        ROW_COUNT,
        parameters={"w": np.full(4, value, "float32")},
    )


@pytest.mark.parametrize("rollback_count", [1, 2])
@pytest.mark.parametrize("step", ["fit", "upload", "sync"])
def test_client_that_has_never_connected_brings_a_trained_model(cluster, name, step, rollback_count):
    client = create_client(cluster, name, {"w": np.zeros(4, "float32")})
    for _ in range(rollback_count):
        prepare_rollback(cluster, name)()
    assert cluster.admin.get_client_status(name, "store").rollback_version == rollback_count

    if step == "fit":
        fit_from_value(client, 6)
    else:
        getattr(client, step)({"w": np.full(4, 7, "float32")})

    assert get_latest_value(cluster, name, "w") == 7


@pytest.mark.parametrize("step", ["fit", "upload"])
@pytest.mark.parametrize("origin", ["upload", "like"])
def test_client_without_its_state_cannot_bring_a_replaced_model(
    cluster, name, tmp_path, caplog, origin, step
):
    client = create_client(cluster, name, {"w": np.zeros(4, "float32")})
    roll_back, replaced = prepare_rollback(cluster, name), {"w": np.full(4, 100, "float32")}
    if origin == "like":
        cluster.create_client(name, "source").sync(replaced)
        cluster.admin.set_first_model(name, "store", like="source")
    else:
        client.sync(replaced)
    roll_back()

    with Client(client.credentials, tmp_path) as stateless_client:
        if step == "fit":
            fit_from_value(stateless_client, 100)
            assert get_latest_value(cluster, name, "w") == 1
            assert "fit discards the argument parameters" in caplog.text
        else:
            with pytest.raises(ModelReplacedError):
                stateless_client.upload(replaced)
