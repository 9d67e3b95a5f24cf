"""A client with its state directory, after a restore, a rotation or an extension."""

import numpy as np
import pytest

from fedkin import Client
from fedkin.client import transfer
from fedkin.client.credentials import save_credentials
from fedkin.testing import LocalCluster
from tests.client.fixtures import create_parameters
from tests.transfer.long_histories import create_long_history
from tests.transfer.test_backfill import restore_until_it_serves


def restore_backup(federation, path):
    admin = federation.cluster.admin
    transfer.restore_federation(admin, path, replaces=True)
    admin.resume_federation(federation.name, confirm=federation.name, keep_training=True)


def test_retry_of_a_lost_upload_does_not_lock_out_later_processes(federation, tmp_path):
    for key in range(1, 5):
        federation.create_client().sync(create_parameters(key), key=key)
        if key == 1:
            transfer.back_up_federation(federation.cluster.admin, federation.name, tmp_path / "backup")
    restore_backup(federation, tmp_path / "backup")
    for key in range(2, 7):
        assert federation.create_client().sync(create_parameters(key), key=key).receipt.sequence == key


def test_fit_continues_from_the_training_that_the_backup_lacks(federation, tmp_path):
    client = federation.create_client()
    for index in range(1, 6):
        model = client.fit(lambda parameters, _: {"weights": parameters["weights"] + 1}, lambda *_: 1.0, 10)
        assert model.cloud_parameters["weights"][0] == index
        if index == 1:
            transfer.back_up_federation(federation.cluster.admin, federation.name, tmp_path / "backup")
        if index == 3:
            restore_backup(federation, tmp_path / "backup")


def test_rotated_token_works_during_a_backfill(tmp_path):
    with LocalCluster(1, archive=None) as lost:
        create_long_history(lost, "chain")
        client = lost.create_client("chain", "rotated")
        client.sync(parameters := client.get_model().parameters)
        transfer.back_up_federation(lost.admin, "chain", tmp_path / "backup")
        with Client(client.credentials, tmp_path / "state") as client:
            client.sync(parameters)
    with LocalCluster(1, archive=None) as cluster:
        restore_until_it_serves(cluster, tmp_path / "backup")
        with Client(cluster.admin.rotate_client("chain", "rotated"), tmp_path / "state") as client:
            assert client.sync(parameters).receipt.sequence == 3


def test_select_shape_uses_a_replaced_credentials_file(federation, tmp_path):
    save_credentials(federation.get_credentials(), path := tmp_path / "credentials.toml")
    with Client.from_credentials(path, tmp_path / "state") as client:
        client.get_model()
        save_credentials(credentials := federation.cluster.admin.rotate_client(federation.name, "a"), path)
        client.select_shape()
        assert client.credentials == credentials


def test_private_model_loads_after_an_extension(single_node, create_federation):
    torch = pytest.importorskip("torch")
    from fedkin.client.pytorch import TorchAdapter, export_parameters

    module, extended = torch.nn.Linear(4, 2, bias=False), torch.nn.Linear(4, 3)
    federation = create_federation(single_node, export_parameters(module))
    adapter = TorchAdapter(client := federation.create_client(), module, keep_module=False)
    adapter.fit(lambda module, _: module.weight.data.add_(1), lambda module, _: -module.weight.sum(), 10)
    single_node.admin.extend_federation(federation.name, initial := export_parameters(extended))
    client.select_shape()
    TorchAdapter(client, extended, keep_module=False).load_private_model()
    assert torch.equal(extended.weight[:2], module.weight)
    np.testing.assert_array_equal(extended.bias.detach(), initial["bias"])
