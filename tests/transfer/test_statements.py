"""What the operator must state, because no cluster can know it: the command and plain HTTP refuse alike."""

import os
import pty
import subprocess
import sys
from dataclasses import dataclass

import pytest

from fedkin.client import transfer
from fedkin.cluster.network.tls import get_host_names
from fedkin.cluster.provision import ClusterDirectory
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.archive.clusters import (
    create_federation,
    get_phase,
    get_read_status,
    kill_nodes,
    restore_backup,
    revoke_client,
    send_admin_request,
    start_nodes,
    sync_client,
)
from tests.transfer.commands import run_command

RESUME = "federation", "resume", "chain", "--confirm", "chain"


@dataclass
class Site:
    cluster: LocalCluster
    clients: list
    backup_path: object


def create_site(cluster, tmp_path):
    site = Site(cluster, create_federation(cluster), tmp_path / "chain.backup")
    transfer.back_up_federation(cluster.admin, "chain", site.backup_path)
    return site


def send_take_over(cluster, **fields):
    body = {"expected_generation": get_phase(cluster)["generation"], **fields}
    return send_admin_request(cluster, "POST", "/take-over", body)


def initialize_cluster(directory, *options, exit_code=0):
    arguments = "cluster", "init", "node.example", "--directory", directory, *options
    return run_command(None, *arguments, exit_code=exit_code)


def test_init_requires_a_choice_of_archive_which_only_a_recorded_one_replaces(tmp_path):
    output = initialize_cluster(tmp_path / "old", exit_code=2)
    assert all(each in output for each in ("--archive", "--no-archive", "continuous backup", "rollback"))
    initialize_cluster(tmp_path / "old", "--no-archive", "--archive", tmp_path / "archive", exit_code=2)
    assert not list(tmp_path.iterdir())
    initialize_cluster(tmp_path / "old", "--no-archive")
    initialize_cluster(tmp_path / "second", "--replaces", tmp_path / "old")
    initialize_cluster(tmp_path / "third", "--replaces", tmp_path / "second")
    (tmp_path / "old" / "no-archive").unlink()  # As in a directory of release 0.5.0.
    assert "--no-archive" in initialize_cluster(tmp_path / "new", "--replaces", tmp_path / "old", exit_code=2)


def test_replacement_keeps_the_load_balancer_the_extra_names_and_edited_settings(tmp_path):
    options = "--load-balancer=https://fleet.example", "--extra-name=alias.example", "--listen-host=0.0.0.0"
    initialize_cluster(tmp_path / "old", "--no-archive", *options)
    ClusterDirectory(tmp_path / "old").update_settings({"monitoring_port": 9100})
    initialize_cluster(tmp_path / "second", "--replaces", tmp_path / "old")
    for name, options, endpoint in [
        ("third", [], "https://fleet.example"),
        ("rehearsal", ["--load-balancer=none"], None),
    ]:
        initialize_cluster(tmp_path / name, "--replaces", tmp_path / "second", *options)
        (config,) = ClusterDirectory(tmp_path / name).load_configs()
        assert (config.public_endpoint, config.listen_host, config.monitoring_port) == (
            endpoint,
            "0.0.0.0",
            9100,
        )
        assert get_host_names((tmp_path / name / "node-0" / "certificate.pem").read_text()) == [
            "node.example",
            *["fleet.example"] * bool(endpoint),
            "alias.example",
            f"cluster-{config.cluster_id}.invalid",
        ]


@pytest.mark.parametrize("has_archive", [True, False])
def test_copy_needs_a_statement_to_take_over_from_a_stopped_owner(has_archive, tmp_path):
    archive = tmp_path / "archive" if has_archive else None
    with LocalCluster(1, archive=archive) as owner:
        site = create_site(owner, tmp_path)
        kill_nodes(owner)
        with LocalCluster(1, archive=archive) as copy:
            output = run_command(copy, "federation", "restore", site.backup_path)
            assert "resume chain --take-over" in output and "resume chain --rehearsal" in output
            output = run_command(copy, *RESUME, "--trust-credentials", exit_code=1)
            assert "--take-over" in output and "--rehearsal" in output
            run_command(copy, *RESUME[:3], "--trust-credentials", input_text="chain\n", exit_code=1)
            run_command(copy, *RESUME, "--take-over", "--rehearsal", exit_code=1)
            send_take_over(copy, trusts_credentials=True).assert_error(409, "conflict", "--take-over")
            change = {"expected_generation": get_phase(copy)["generation"], "phase": "active"}
            send_admin_request(copy, "PUT", "/phase", change).assert_error(409, "conflict", "--take-over")
            start_nodes(owner)
            assert sync_client(site.clients[0], 2).status == 200
            kill_nodes(owner)

            controller, terminal = pty.openpty()
            os.write(controller, b"chain\n")
            command = [sys.executable, "-m", "fedkin", *RESUME[:3], "--admin-file", copy.admin_path]
            command += ["--trust-credentials"] * (not has_archive)
            result = subprocess.run(command, stdin=terminal, capture_output=True, text=True, timeout=120)
            os.close(controller), os.close(terminal)
            assert "TAKE OVER" in result.stdout and result.returncode == 0, result.stderr
            assert get_read_status(copy, site.clients[0]) == 200


def test_plain_http_needs_the_statement_that_changes_are_unknown(tmp_path):
    with LocalCluster(1, archive=None) as cluster:
        site = create_site(cluster, tmp_path)
        assert revoke_client(cluster, "a").status == 204
        transfer.restore_federation(cluster.admin, site.backup_path, replaces=True)
        send_take_over(cluster).assert_error(409, "conflict", "no archive", "--trust-credentials")
        assert get_read_status(cluster, site.clients[0]) == 503
        assert send_take_over(cluster, trusts_credentials=True, discards_training=False).status == 200


def test_take_over_without_an_archive_is_refused_while_the_replaced_cluster_serves(tmp_path):
    with LocalCluster(1, archive=None) as owner:
        site = create_site(owner, tmp_path)
        settings = {"replaced_endpoints": owner.endpoints}
        with restore_backup(site.backup_path, None, node_settings=settings) as copy:
            fields = {"takes_over": True, "trusts_credentials": True}
            send_take_over(copy, **fields).assert_error(409, "conflict", "still serves", owner.endpoints[0])
            owner.admin.delete_federation("chain", confirm="chain")
            assert send_take_over(copy, **fields).status == 200


def test_owner_without_its_archive_is_not_taken_over_and_keeps_its_uploads_if_it_is(tmp_path):
    archive, mount = tmp_path / "archive", tmp_path / "mount"
    archive.mkdir()
    mount.symlink_to(archive)
    with LocalCluster(1, archive=mount, tls=True) as owner:
        site = create_site(owner, tmp_path)
        mount.unlink()
        with restore_backup(site.backup_path, archive, tls=True) as copy:
            assert "still serves it" in run_command(copy, *RESUME, "--take-over", exit_code=1)
            send_take_over(copy, takes_over=True).assert_error(409, "conflict", "still serves it")
            assert sync_client(site.clients[0], 2).status == 200
            owner.pause_node(0)  # No cluster can tell this from a loss.
            run_command(copy, *RESUME, "--take-over")
            copy.admin.erase_client("chain", "a", confirm="a")
            copy.admin.erase_client("chain", "b", confirm="b")
        owner.resume_node(0)
        mount.symlink_to(archive)
        wait_until(lambda: get_phase(owner).get("phase") == "suspended", "the owner is fenced")
        owner.wait_until_ready()
        assert "a up to sequence 2" in run_command(owner, "cluster", "status", exit_code=5)
        assert "--confirm a --confirm b" in run_command(owner, *RESUME, "--take-over", exit_code=1)
        fields = {"takes_over": True, "confirmed_erasure_ids": ["b"]}
        send_take_over(owner, **fields).assert_error(409, "conflict", "has erased a,")
        run_command(owner, *RESUME, "--take-over", "--skip-erasure=a", "--confirm=b")
        assert send_admin_request(owner, "GET", "/clients/a/uploads/2").status == 200
        assert send_admin_request(owner, "GET", "/clients/b/uploads/1").status != 200


def test_replacement_on_one_machine_does_not_inherit_the_monitoring_port(tmp_path):
    initialize_cluster(tmp_path / "old", "--no-archive")
    ClusterDirectory(tmp_path / "old").update_settings({"monitoring_port": 9100})
    addresses = [f"localhost:{port}" for port in (7400, 7410, 7420)]
    run_command(
        None, "cluster", "init", *addresses, "--directory", tmp_path / "new", "--replaces", tmp_path / "old"
    )
    assert [each.monitoring_port for each in ClusterDirectory(tmp_path / "new").load_configs()] == [None] * 3
