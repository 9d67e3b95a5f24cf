"""Disks and node.toml files are saved during seeded resizes, and then started in pairs beside the cluster."""

import contextlib
import itertools
import random
import shutil
import signal
import time
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple

import pytest

from faults.resize import LAUNCHER
from fedkin.cluster.config import NodeConfig, load_config
from fedkin.cluster.resize_targets import get_http_address
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.cluster.test_cluster_commands import run_command
from tests.cluster.test_disk_identity import read_files
from tests.cluster.test_resize_command import reserve_first_port, start_node
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.server.test_grid import TIMEOUT_S
from tests.server.test_resize import hold_step

PAIRS_PER_KIND = 2
DECISION_TIMEOUT_S = 15
"""An invalid pair may also wait forever. Every outcome is checked, so a slow start only checks less."""
SIZE = 100


class SavedNode(NamedTuple):
    directory: Path
    config: NodeConfig

    @property
    def address(self):
        return get_http_address(self.config.member)


class Machines:
    """Each has a directory of its own, to which the cluster directory's files are copied."""

    def __init__(self, resources, directory, seed):
        self.resources, self.directory, self.generator = resources, directory, random.Random(seed)
        port = reserve_first_port(resources, 8)
        self.unused_addresses = [f"127.0.0.1:{port + 4 * index}" for index in range(3, 8)]
        self.cluster = LocalCluster(3, directory=directory, first_port=port)
        resources.callback(self.cluster.close)
        self.running, self.saved, self.numbers = {}, [], itertools.count()
        for index in range(3):
            self.add_machine(directory / f"node-{index}")
        self.wait_until_ready(300)
        self.cluster.create_federation("f", create_parameters(size=SIZE))
        self.clients = [RawClient.enroll(self.cluster, "f") for _ in range(3)]
        self.uploads, self.models = {}, {}
        self.sync_clients(self.list_configs()[0])

    def list_configs(self):
        return [load_config(directory / "node.toml") for directory, _ in self.running.values()]

    def add_machine(self, source):
        directory = shutil.copytree(source, self.directory / f"machine-{next(self.numbers)}")
        self.start_machine(directory)

    def start_machine(self, directory):
        address = get_http_address(load_config(directory / "node.toml").member)
        self.running[address] = directory, start_node(self.resources, directory / "node.toml", LAUNCHER)

    def wait_until_ready(self, timeout_s=TIMEOUT_S):
        for config in self.list_configs():
            wait_until(lambda config=config: answers_probe(config, "/readyz"), "it is ready", timeout_s)

    def save_nodes(self):
        for directory, process in self.running.values():
            process.pause()
            copy = self.directory / f"saved-{next(self.numbers)}"
            shutil.copytree(directory, copy, ignore=shutil.ignore_patterns("*.sock", "node.log"))
            process.send_signal(signal.SIGCONT)
            if self.generator.random() < 0.5:  # As in a snapshot of the whole machine.
                (copy / "data/disk-marker.1").unlink(missing_ok=True)
            if (copy / "data/segments").exists():
                self.saved.append(SavedNode(copy, load_config(copy / "node.toml")))

    def resize(self, action):
        addresses = list(map(get_http_address, load_config(self.directory / "node-0/node.toml").members))
        if action == "replace":
            addresses[self.generator.randrange(len(addresses))] = self.unused_addresses.pop()
        elif action == "grow":
            addresses += [self.unused_addresses.pop() for _ in range(2)]
        else:
            del addresses[-2:]
        arguments = ["resize", "--directory", self.directory, *addresses]
        with hold_step(self.cluster, self.generator.choice(["joining", "converting"])) as wait_for_step:
            run_command(*arguments, "--no-wait")
            for path in [*self.directory.glob("node-*/node.toml"), *self.directory.glob("repl*/node.toml")]:
                if get_http_address(load_config(path).member) in set(addresses) - self.running.keys():
                    self.add_machine(path.parent)
            wait_for_step()
            self.save_nodes()
        run_command(*arguments)
        for address in self.running.keys() - addresses:
            process = self.running.pop(address)[1]
            wait_until(lambda process=process: process.return_code is not None, "it exits", TIMEOUT_S)
        for config, (directory, _) in zip(self.list_configs(), self.running.values(), strict=True):
            shutil.copy(self.directory / f"node-{config.node_index}/node.toml", directory)
        self.wait_until_ready()
        self.sync_clients(self.list_configs()[0])

    def sync_clients(self, config):
        for client in self.clients:
            sequence = 1 + sum(client_id == client.client_id for client_id, _ in self.uploads)
            body = create_body(self.generator.gauss(1, 0.01), SIZE)
            send_request(client, config, "PUT", f"/uploads/{sequence}?return=model", body)
            self.uploads[client.client_id, sequence] = self.read_upload(config, client.client_id, sequence)
            self.models[client.client_id] = send_request(client, config, "GET", "/model")

    def read_upload(self, config, client_id, sequence):
        admin = RawClient(self.cluster, self.cluster.admin_token, f"/v1/federations/f/clients/{client_id}")
        return send_request(admin, config, "GET", f"/uploads/{sequence}")

    def check_answers(self, config):
        assert {key: self.read_upload(config, *key) for key in self.uploads} == self.uploads
        for client in self.clients:
            assert send_request(client, config, "GET", "/model") == self.models[client.client_id]

    def check_pair(self, disk, files):
        """Return the outcome. The machine at the address of `files` is stopped."""
        directory = self.directory / f"pair-{next(self.numbers)}"
        shutil.copytree(files.directory, directory, ignore=shutil.ignore_patterns("data"))
        expected_files = read_files(data_path := shutil.copytree(disk.directory / "data", directory / "data"))
        process = start_node(self.resources, directory / "node.toml")
        is_member = files.config.member.first_generation in [
            member.first_generation
            for member in self.list_configs()[0].members[files.config.node_index :][:1]
        ]
        is_valid = is_member and is_own_disk(disk, files)
        deadline = time.monotonic() + (TIMEOUT_S if is_valid else DECISION_TIMEOUT_S)
        while not (is_serving := answers_probe(files.config, "/servingz")) and process.return_code is None:
            if time.monotonic() > deadline:
                break
            time.sleep(0.1)
        assert is_serving or not is_valid, f"{disk.directory} with {files.directory} does not serve"
        if is_serving:
            self.check_answers(files.config)
            self.sync_clients(files.config)
            for config in self.list_configs():
                self.check_answers(config)
        return_code = process.return_code
        process.kill()
        if not is_serving and not is_own_disk(disk, files):
            assert read_files(data_path) == expected_files
        elif is_member:
            assert list(data_path.glob("segments/*")) or not list(disk.directory.glob("data/segments/*"))
        shutil.rmtree(data_path)
        return "serves" if is_serving else return_code


def is_own_disk(disk, files):
    """A later machine of a node may take over its directory."""
    generations = [each.config.member.first_generation for each in (disk, files)]
    return disk.config.node_index == files.config.node_index and generations == sorted(generations)


def select_node(client, config):
    return RawClient(SimpleNamespace(configs=[config], ca_certificate=None), client.token, client.prefix)


def answers_probe(config, path):
    with contextlib.suppress(OSError):
        return select_node(RawClient(None), config).send("GET", path).status == 200


def send_request(client, config, method, path, body=b""):
    def read_body():
        response = select_node(client, config).send(method, path, body)
        assert response.status in (200, 307, 503, 504), response.body
        return response.status == 200 and response.body

    return wait_until(read_body, "the node answers", TIMEOUT_S)


def choose_pairs(machines):
    """Each kind of disk with each kind of file: the same or another node and machine, current or not."""
    groups = {}
    for disk, files in itertools.product(machines.saved, repeat=2):
        is_same_node = disk.config.node_index == files.config.node_index
        kind = is_same_node, is_own_disk(disk, files), files.address in machines.running
        groups.setdefault(kind, []).append((disk, files))
    pairs = [
        pair
        for group in groups.values()
        for pair in machines.generator.sample(group, min(len(group), PAIRS_PER_KIND))
    ]
    return sorted(pairs, key=lambda pair: pair[1].address)


@pytest.mark.parametrize(
    ("seed", "actions"), [(0, ("replace", "replace")), (1, ("grow", "replace")), (2, ("grow", "shrink"))]
)
def test_saved_disk_with_a_saved_file_gives_right_answers_or_stays_unchanged(tmp_path, seed, actions):
    with contextlib.ExitStack() as resources:
        machines, outcomes = Machines(resources, tmp_path, seed), []
        for action in actions:
            machines.resize(action)
        machines.save_nodes()
        for address, pairs in itertools.groupby(choose_pairs(machines), lambda pair: pair[1].address):
            if stopped := machines.running.pop(address, None):
                stopped[1].kill()
            outcomes += itertools.starmap(machines.check_pair, pairs)
            if stopped:
                machines.start_machine(stopped[0])
            machines.wait_until_ready()
        for config in machines.list_configs():
            machines.check_answers(config)
        assert {"serves", 1} <= set(outcomes)
