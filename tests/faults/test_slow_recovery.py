"""On slow disks and on slow links, a wiped node is repaired and a lost slice is served before a deadline."""

import contextlib
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

from faults.disk import run_command
from faults.suite import ISOLATION_COMMAND
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import RawClient, create_parameters
from tests.server.test_slow_blends import create_patched_command
from tests.server.test_slow_reads import SLOW_READS

READS_PER_S = 60
LINK_MBIT_PER_S = 4
FLEETS = {"reads": (768, 16), "links": (96, 30_000)}
"""The client count and the parameter count. Either takes a node about 20 s at its limit."""
UNIFORM_RULE = {"weighting_rule": "fedamp", "rule_parameters": {"sigma": 1e9, "alpha": 1e7}}
"""It gives every model all of its neighbors."""
DEADLINE_S = 420
"""A livelock exceeds any deadline, so this one can leave room for a busy machine."""
NEEDS_NAMESPACE = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("tc"), reason="needs root and iproute2"
)


@pytest.mark.parametrize("failure", ["wiped_node", "lost_slice"])
@pytest.mark.parametrize("resource", ["reads", pytest.param("links", marks=NEEDS_NAMESPACE)])
def test_recovery_ends_on_slow_resources(resource, failure):
    if resource == "reads":
        check_recovery(resource, failure)
    else:
        command = [*ISOLATION_COMMAND, sys.executable, "-m", __name__, resource, failure]
        subprocess.run(command, check=True, cwd=Path(__file__).parents[2])


def limit_peer_links(cluster):
    """Limit each direction of each node's `peer_port`. It needs a private network namespace."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    ports = [(field, each.peer_port) for each in cluster.configs[0].members for field in ("sport", "dport")]
    for number, (field, port) in enumerate(ports, 1):
        commands += [
            f"class add dev lo parent 1: classid 1:{number} htb rate {LINK_MBIT_PER_S}mbit quantum 1500",
            f"filter add dev lo parent 1: protocol ip u32 match ip {field} {port} 0xffff flowid 1:{number}",
        ]
    run_command("ip", "link", "set", "lo", "mtu", "1500")
    run_command("tc", "-batch", "-", input_text="\n".join([*commands, ""]))


def fetch_body(client, deadline, *request):
    while True:
        with contextlib.suppress(OSError):
            if (response := client.send(*request)).status == 200:
                return response.body
        assert time.monotonic() < deadline, f"{request[:2]} of {client.client_id} has exceeded the deadline"
        time.sleep(0.5)


def check_recovery(resource, failure):
    client_count, size = FLEETS[resource]
    command = create_patched_command(SLOW_READS.format(reads_per_s=READS_PER_S))
    with (
        LocalCluster(3 if failure == "wiped_node" else 7, node_command=command, archive=None) as cluster,
        ThreadPoolExecutor(32) as executor,
    ):
        cluster.create_federation("f", create_parameters(size=size), **UNIFORM_RULE)
        client_ids = [f"store-{index}" for index in range(client_count)]
        cluster.create_credentials("f", client_ids)
        clients = [RawClient.enroll(cluster, "f", client_id) for client_id in client_ids]

        def sync_client(index):
            """Distinct parameters give the models distinct neighbors."""
            weight = np.random.default_rng(index).standard_normal(size, np.float32)
            body = safetensors.numpy.save(create_parameters(size=size) | {"weight": weight})
            fetch_body(clients[index], time.monotonic() + DEADLINE_S, "PUT", "/uploads/1?return=model", body)

        def read_models():
            deadline = time.monotonic() + DEADLINE_S
            return list(executor.map(lambda client: fetch_body(client, deadline, "GET", "/model"), clients))

        list(executor.map(sync_client, range(client_count)))
        models = read_models()
        if resource == "reads":
            (cluster.directory / "slow").touch()
        else:
            limit_peer_links(cluster)
        started_at = time.monotonic()
        if failure == "wiped_node":
            cluster.wipe_node(1)
            cluster.start_node(1, wait=False)
            wait_until(lambda: cluster.is_node_ready(1), "node 1 is repaired", DEADLINE_S)
        else:
            for index, slice_index in enumerate(cluster.configs[0].configuration.slice_by_node):
                if slice_index == 1:
                    cluster.kill_node(index)
            assert read_models() == models
        print(f"{failure} on slow {resource}: {time.monotonic() - started_at:.0f} s")


if __name__ == "__main__":
    check_recovery(*sys.argv[1:])
