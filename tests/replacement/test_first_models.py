"""`client enroll --like`."""

import pytest

from fedkin import Client, ConflictError, NotFoundError
from tests.http.raw_client import RawClient
from tests.replacement.fleet import Fleet, list_contents, list_input_ids
from tests.transfer.commands import run_command


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_new_client_starts_from_another_model(cluster, name, tmp_path, encoding):
    fleet = Fleet(cluster, name, 5, encoding=encoding)
    cluster.admin.set_partition(name, [f"store-{each}" for each in range(5)], "de")
    fleet.run_rounds(8)
    source, error = fleet.models[2], fleet.compute_error()
    arguments = "client", "enroll", name, "new", "--like", "store-2", "--output-directory", tmp_path

    run_command(cluster, *arguments)
    fleet.run_rounds(1)
    run_command(cluster, *arguments)

    fleet.clients = [Client.from_credentials(tmp_path / "new.toml", tmp_path / "state")]
    (model,) = fleet.read_models()
    assert list_contents([model]) == list_contents([source])
    assert (model.version, model.get_upload_sequence(), model.replacement.kind) == (1, 0, "like")
    for path in ("fleet", "fleet/clients", "signals", "clients/new/neighbors", "clients/new/history"):
        response = RawClient(cluster, cluster.admin_token).send("GET", f"/v1/federations/{name}/{path}")
        assert response.status == 200
    assert response.json["models"][0]["model"]["replacement"]["source_client_id"] == "store-2"
    assert "copy of version 8 of store-2" in run_command(cluster, "client", "show", name, "new")
    cluster.admin.erase_client(name, "store-2", confirm="store-2")
    (model,) = fleet.read_models()
    assert (model.version, list_input_ids(model)) == (2, list_input_ids(source) - {"store-2"})
    fleet.run_rounds(1)
    assert (fleet.models[0].lineage[0].client_id, fleet.models[0].replacement) == ("new", None)
    assert fleet.compute_error() < 2 * error and len(fleet.models[0].lineage) > 1


def test_unusable_source_enrolls_nobody(cluster, name):
    fleet = Fleet(cluster, name, 3)
    fleet.run_rounds(1, indexes=[0, 1])
    with pytest.raises(NotFoundError, match="absent"):
        cluster.admin.enroll_clients(name, ["new"], like="absent")
    with pytest.raises(ConflictError, match="no model"):
        cluster.admin.enroll_clients(name, ["new"], like="store-2")
    with pytest.raises(ConflictError, match="partition"):
        cluster.admin.enroll_clients(name, ["new"], like="store-0", partition="de")
    assert not cluster.admin.find_client(name, "new")
    with pytest.raises(ConflictError, match="has uploaded"):
        cluster.admin.set_first_model(name, "store-1", like="store-0")
    cluster.admin.set_partition(name, ["store-2"], "de")
    with pytest.raises(ConflictError, match="partition"):
        cluster.admin.set_first_model(name, "store-2", like="store-0")
