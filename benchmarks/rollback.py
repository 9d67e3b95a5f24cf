"""Times the rollback of a whole fleet on a local cluster, and checks a sample of the new versions.

    PYTHONPATH=. python benchmarks/rollback.py --node-count 1

Each node stores every upload: 200 KB times the clients and the syncs, with the defaults.
"""

import argparse
import json
import random
import time

import psutil

from fedkin.client.admin.admin_file import load_admin_file
from fedkin.client.admin.audit import audit_model
from fedkin.protocol.messages import FederationSettings
from fedkin.simulation.burst.runner import BurstRunner
from fedkin.simulation.burst.target import enroll_fleet
from fedkin.simulation.burst.workload import Partition, Workload
from fedkin.testing import LocalCluster

SAMPLE_COUNT = 30


def measure_cpu_s(cluster, node_count):
    return sum(
        sum(psutil.Process(cluster.get_node_pid(index)).cpu_times()[:2]) for index in range(node_count)
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node-count", type=int, default=5)
    parser.add_argument("--client-count", type=int, default=12_000)
    parser.add_argument("--parameter-count", type=int, default=200_000)
    parser.add_argument("--earlier-passes", type=int, default=1, help="Beyond the first sync of each client.")
    parser.add_argument("--later-passes", type=int, default=1)
    parser.add_argument("--revoked-count", type=int, default=0, help="Clients to revoke before the rollback.")
    arguments = parser.parse_args()
    workload = Workload(
        client_count=arguments.client_count,
        parameter_count=arguments.parameter_count,
        encoding="int8",
        sync_count=arguments.client_count,
        concurrency=64,
        keep_alive=True,
    )
    with LocalCluster(arguments.node_count) as cluster:
        admin, target, name = (
            cluster.admin,
            load_admin_file(cluster.admin_path),
            workload.list_federations()[0].name,
        )
        enroll_fleet(target, workload, Partition(), FederationSettings())
        with BurstRunner(target, workload, Partition(), 2) as runner:
            runner.preload_clients()
            for _ in range(arguments.earlier_passes):
                runner.run_burst()
            round_id, clients = admin.get_phase(name).round_id, admin.list_clients(name)
            for _ in range(arguments.later_passes):
                runner.run_burst()
        random.Random(0).shuffle(clients)
        for client in clients[SAMPLE_COUNT:][: arguments.revoked_count]:
            admin.revoke_client(name, client.client_id, should_wait=False)
        started_at, start_cpu_s, progress_times = (
            time.monotonic(),
            measure_cpu_s(cluster, arguments.node_count),
            [],
        )
        status = admin.rollback_federation(
            name,
            confirm=name,
            to_round=round_id,
            on_progress=lambda _: progress_times.append(time.monotonic()),
        )
        report = {
            "client_count": status.client_count,
            "inexact_count": status.inexact_count,
            "plan_s": progress_times[0] - started_at,
            "total_s": time.monotonic() - started_at,
            "node_cpu_s": measure_cpu_s(cluster, arguments.node_count) - start_cpu_s,
        }
        for client in clients[:SAMPLE_COUNT]:
            audit = audit_model(admin, name, client.client_id)
            assert not audit.problems and audit.model.replacement.source_version == client.version, audit
    print(json.dumps({key: round(value, 1) for key, value in report.items()}))


if __name__ == "__main__":
    main()
