"""Restores of a backup that precedes an extension."""

import numpy as np
import pytest

from fedkin import ExpiredError, save_parameters
from fedkin.client.transfer.backup import back_up_federation
from fedkin.protocol.archive import TakeOverRequest
from fedkin.protocol.errors import ConflictError
from fedkin.testing import LocalCluster
from tests.client.fixtures import create_federation, single_node
from tests.extension.fleet import EQUAL_WEIGHTS, check_model, create_parameters
from tests.transfer.commands import run_command

__all__ = ["create_federation", "single_node"]


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_replacing_restore_keeps_later_shapes_and_changes_no_version_0(
    single_node, create_federation, tmp_path, encoding
):
    federation = create_federation(single_node, create_parameters(0), encoding=encoding, **EQUAL_WEIGHTS)
    admin, name, path = single_node.admin, federation.name, tmp_path / "backup"
    clients = {client_id: federation.create_client(client_id) for client_id in ("a", "unused")}
    clients["a"].sync(create_parameters(0, 1))
    back_up_federation(admin, name, path)
    shape_indexes = {"a": 2, "unused": 0}
    # `resume` enrolls the later clients again, in the order of their ids.
    for shape_index, client_id in enumerate("zyx"):
        admin.extend_federation(name, create_parameters(shape_index))
        clients[client_id], shape_indexes[client_id] = federation.create_client(client_id), shape_index
    initial_digests = {key: client.get_model(version=0).digest for key, client in clients.items()}
    clients["a"].sync(create_parameters(2, 2))
    shapes = admin.get_federation(name).list_shapes()
    for _ in range(2):  # The second backup has the clients that the first one lacks.
        assert "extend" not in run_command(single_node, "federation", "restore", str(path), "--replace")
        run_command(
            single_node, "federation", "resume", name, "--keep-training", "--take-over", "--confirm", name
        )
        assert admin.get_federation(name).list_shapes() == shapes
        for client_id, shape_index in shape_indexes.items():
            if client_id in "xyz":
                with pytest.raises(ExpiredError, match="version 0"):
                    clients[client_id].get_model(version=0)
            else:
                assert clients[client_id].get_model(version=0).digest == initial_digests[client_id]
            clients[client_id].get_model()
            model = clients[client_id].sync(create_parameters(shape_index, 3))
            check_model(admin, name, client_id, model, shape_index)
        back_up_federation(admin, name, path := tmp_path / "second-backup")


@pytest.mark.parametrize("has_archive", [False, True])
def test_restore_without_the_federation_names_the_lost_extensions(create_federation, tmp_path, has_archive):
    with LocalCluster(1, archive=tmp_path / "archive" if has_archive else None) as cluster:
        federation = create_federation(cluster, create_parameters(0), encoding="int8", **EQUAL_WEIGHTS)
        admin, name, path = cluster.admin, federation.name, tmp_path / "backup"
        client = federation.create_client()
        back_up_federation(admin, name, path)
        for shape_index in (1, 2):
            admin.extend_federation(name, create_parameters(shape_index))
        client.sync(create_parameters(2, 1))
        admin.delete_federation(name, confirm=name)
        assert "lacks 2 extensions" in run_command(cluster, "federation", "restore", str(path))
        arguments = "resume", name, "--take-over", "--confirm", name, "--undelete", "--trust-credentials"
        for shape_index in (1, 2):
            output = run_command(cluster, "federation", *arguments, exit_code=1)
            assert f"because it lacks {3 - shape_index} extensions" in output
            if has_archive:
                request = TakeOverRequest(admin.get_phase(name).generation, undeletes=True)
                with pytest.raises(ConflictError, match="extensions"):
                    admin.take_over_federation(name, request)
            admin.extend_federation(name, create_parameters(shape_index))
        assert "extension" not in run_command(cluster, "federation", *arguments)
        check_model(admin, name, "a", client.sync(create_parameters(2, 2)), 2)


@pytest.mark.parametrize("has_archive", [False, True])
def test_lost_extension_is_repeated_only_with_its_tensors_and_values(
    create_federation, tmp_path, has_archive
):
    with LocalCluster(1, archive=tmp_path / "archive" if has_archive else None) as cluster:
        admin, name = cluster.admin, create_federation(cluster, {"rows": np.zeros((4, 2), np.float32)}).name
        back_up_federation(admin, name, path := tmp_path / "backup")
        earlier = cluster.create_client(name, "earlier")
        admin.extend_federation(name, {"rows": np.zeros((6, 2), np.float32)})
        later = cluster.create_client(name, "a-later")
        admin.delete_federation(name, confirm=name)
        assert "extended to: rows [6, 2]" in run_command(cluster, "federation", "restore", str(path))
        with pytest.raises(ConflictError, match=r"extension to rows \[6, 2\]"):
            admin.extend_federation(name, {"rows": np.zeros((7, 2), np.float32)})
        with pytest.raises(ConflictError, match="other initial values"):
            admin.extend_federation(name, other := {"rows": np.ones((6, 2), np.float32)})
        save_parameters(other, other_path := tmp_path / "other.safetensors")
        run_command(
            cluster, "federation", "extend", name, "--parameters", str(other_path), "--accept-missing"
        )
        options = {"confirm": name, "undelete": True, "trust_credentials": True, "keep_training": True}
        with pytest.raises(ConflictError, match="lacks 1 extensions"):
            admin.resume_federation(name, **options)
        admin.resume_federation(name, **options, accept_missing=True)
        assert [len(each.get_model().parameters["rows"]) for each in (earlier, later)] == [4, 6]


@pytest.mark.parametrize("has_archive", [False, True])
def test_extension_can_be_repeated_after_one_whose_values_are_lost(create_federation, tmp_path, has_archive):
    with LocalCluster(1, archive=tmp_path / "archive" if has_archive else None) as cluster:
        admin, name = cluster.admin, create_federation(cluster, {"rows": np.zeros(4, np.float32)}).name
        back_up_federation(admin, name, path := tmp_path / "backup")
        clients = []
        for size in 6, 8:
            admin.extend_federation(name, {"rows": np.zeros(size, np.float32)})
            clients.append(cluster.create_client(name, f"size-{size}"))
        admin.delete_federation(name, confirm=name)
        run_command(cluster, "federation", "restore", str(path))
        admin.extend_federation(name, {"rows": np.ones(6, np.float32)}, accept_missing=True)
        with pytest.raises(ConflictError, match=r"extension to rows \[8\]"):
            admin.extend_federation(name, {"rows": np.zeros(7, np.float32)}, accept_missing=True)
        admin.extend_federation(name, {"rows": np.zeros(8, np.float32)}, accept_missing=True)
        options = {"undelete": True, "trust_credentials": True, "keep_training": True, "accept_missing": True}
        admin.resume_federation(name, confirm=name, **options)
        assert [len(each.get_model().parameters["rows"]) for each in clients] == [6, 8]
