"""Uploads of several shapes through restarts, lost disks and slices, a resize, backups and moves."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import safetensors.numpy

from fedkin import ConflictError
from fedkin.client.admin.audit import audit_uploads
from fedkin.client.transfer.backup import back_up_federation
from fedkin.client.transfer.move import move_federation
from fedkin.client.transfer.page_streams import ExportStream, ImportStream
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.client.fixtures import create_federation
from tests.extension.fleet import EQUAL_WEIGHTS, check_model, create_parameters
from tests.http.raw_client import RawClient
from tests.transfer.commands import run_command

__all__ = ["create_federation"]


class Fleet:
    """One client of each shape, and a second one of the first."""

    def __init__(self, federation):
        self.name, self.models = federation.name, {}
        self.shape_indexes = {"a": 0, "b": 1, "c": 2, "d": 0}
        self.clients = {key: federation.create_client(key, timeout_s=60) for key in self.shape_indexes}
        self.clients["d"].sync(create_parameters(0, 0))
        for index in (1, 2):
            federation.cluster.admin.extend_federation(self.name, create_parameters(index))
        self._seed = 0
        self.sync_all(federation.cluster)

    def sync_all(self, cluster):
        for client_id, index in self.shape_indexes.items():
            self._seed += 1
            self.models[client_id] = self.clients[client_id].sync(create_parameters(index, self._seed))
        assert self.check_all(cluster) == {0, 1, 2}

    def check_all(self, cluster):
        """Have `cluster` blend each current model again. Return the shapes of the inputs."""
        shape_indexes = set()
        for client_id, model in self.models.items():
            cluster.admin.rebuild_models(self.name, [client_id])
            index = self.shape_indexes[client_id]
            shape_indexes |= check_model(cluster.admin, self.name, client_id, model, index)
        return shape_indexes


def check_durability(cluster):
    cluster.wait_until_ready()
    audit = audit_uploads(cluster.admin)
    assert audit.upload_count and not audit.failures


def test_seven_nodes_lose_a_slice_and_repair_every_shape(create_federation):
    with LocalCluster(7, node_settings={"client_rate_per_s": 10_000}) as cluster:
        fleet = Fleet(create_federation(cluster, create_parameters(0), encoding="int8", **EQUAL_WEIGHTS))
        uniform = create_federation(cluster, create_parameters(0), encoding="int8", **EQUAL_WEIGHTS)
        cluster.admin.extend_federation(uniform.name, create_parameters(2))
        holders = [1, 3, 5]
        for index in holders:
            cluster.wipe_node(index)
        fleet.sync_all(cluster)
        for seed, client_id in enumerate("ab"):  # Stand-ins blend a later shape.
            model = uniform.create_client(client_id, timeout_s=60).sync(create_parameters(2, seed))
        assert check_model(cluster.admin, uniform.name, "b", model, 2) == {2} and len(model.lineage) == 2
        for index in holders:
            cluster.start_node(index)
        check_durability(cluster)


def test_small_caches_and_a_restart_of_all_nodes_change_no_model(create_federation):
    with LocalCluster(3, node_settings={"client_rate_per_s": 10_000, "cache_bytes": 100_000}) as cluster:
        fleet = Fleet(create_federation(cluster, create_parameters(0), **EQUAL_WEIGHTS))
        cluster.stop_node(0)
        for index in (1, 2):
            cluster.kill_node(index)
        for index in range(3):
            cluster.start_node(index, wait=False)
        cluster.wait_until_ready()
        fleet.check_all(cluster)
        fleet.sync_all(cluster)
        assert sorted(cluster.admin.erase_client(fleet.name, "b", confirm="b")) == ["a", "c", "d"]
        for client_id in "ac":
            model = fleet.clients[client_id].get_model()
            assert check_model(
                cluster.admin, fleet.name, client_id, model, fleet.shape_indexes[client_id]
            ) == {0, 2}


def test_backup_file_archive_and_move_keep_every_shape(create_federation, tmp_path):
    settings = {"client_rate_per_s": 10_000, "archive_interval_s": 0.1}
    archive, path = tmp_path / "archive", tmp_path / "backup"
    with LocalCluster(1, archive=archive, node_settings=settings) as source:
        federation = create_federation(source, create_parameters(0), encoding="int8", **EQUAL_WEIGHTS)
        name = federation.name

        def is_backed_up():
            return source.admin.get_cluster_status().archive.backup_lags_s.get(name) == 0

        wait_until(is_backed_up, "the backup has the first definition")
        fleet = Fleet(federation)
        initial = federation.create_client("late").get_model()
        info = source.admin.get_federation(name)
        wait_until(is_backed_up, "the backup has everything")
        back_up_federation(source.admin, name, path)
        for arguments in (["--from-archive", name], [str(path)]):
            with LocalCluster(1, archive=archive, node_settings=settings) as restored:
                run_command(restored, "federation", "restore", *arguments)
                wait_until(lambda: not restored.admin.get_phase(name).backfill, "the backfill ends")
                assert restored.admin.get_federation(name).list_shapes() == info.list_shapes()
                assert restored.admin.get_lineage(name, "late", 0).digest == initial.digest
                assert fleet.check_all(restored) == {0, 1, 2}
        with LocalCluster(1, archive=archive, node_settings=settings) as destination:
            move_federation(source.admin, destination.admin, name, destination.endpoints, None)
            fleet.sync_all(destination)


def test_extension_during_a_move_fails_it_and_its_repetition_starts_again(create_federation):
    with LocalCluster(1) as source, LocalCluster(1) as destination:
        federation = create_federation(source, create_parameters(0))
        (client := federation.create_client()).sync(create_parameters(0, 1))
        export = ExportStream(source.admin, federation.name, print)
        ImportStream(destination.admin, export.definition)
        source.admin.extend_federation(federation.name, create_parameters(2))
        client.sync(create_parameters(2, 2))
        with pytest.raises(ConflictError, match="was extended meanwhile"):
            list(export.read_page())
        move_federation(source.admin, destination.admin, federation.name, destination.endpoints, None)
        check_model(destination.admin, federation.name, "a", client.get_model(), 2)


def test_node_that_has_missed_the_extension_calls_no_upload_invalid(create_federation):
    with LocalCluster(3) as cluster, ThreadPoolExecutor() as executor:
        federation = create_federation(cluster, create_parameters(0))
        client = RawClient.enroll(cluster, federation.name)
        assert client.send("GET", "").status == 200
        cluster.pause_node(0)
        for index in (1, 2):
            cluster.admin.extend_federation(federation.name, create_parameters(index))
        bodies = {index: safetensors.numpy.save(create_parameters(index)) for index in (1, 2)}
        responses = [
            executor.submit(client.send, "PUT", f"/uploads/{key}", body) for key, body in bodies.items()
        ]
        for index in (1, 2):
            cluster.kill_node(index)
        cluster.resume_node(0)
        assert [each.result().status for each in responses] == [503, 503]


def test_resize_converts_every_shape_and_admits_an_extension(create_federation):
    with LocalCluster(1, node_settings={"client_rate_per_s": 10_000}) as cluster:
        fleet = Fleet(create_federation(cluster, create_parameters(0), encoding="int8", **EQUAL_WEIGHTS))
        cluster.begin_resize(3)
        cluster.admin.extend_federation(fleet.name, {**create_parameters(2), "late": np.ones(5, np.float32)})
        fleet.sync_all(cluster)
        cluster.finish_resize()
        check_durability(cluster)
        cluster.kill_node(0)
        cluster.wait_until_ready()
        assert fleet.check_all(cluster) == {0, 1, 2}
