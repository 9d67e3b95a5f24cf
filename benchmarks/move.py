"""Moves a federation under load, checks the clients' history, and times a backup and its restore.

    PYTHONPATH=. python benchmarks/move.py --source-admin-file old.toml --destination-admin-file new.toml

Without admin files it starts one node and five nodes on this machine. The federation stays in both clusters.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import multiprocessing
import secrets
import tempfile
import time
import timeit
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from faults.checker import check_history
from faults.fleet import RecordingFleet
from faults.history import History
from faults.workload import Workload
from fedkin.client.admin import AdminClient
from fedkin.client.admin.audit import audit_uploads
from fedkin.client.transfer import back_up_federation, move_federation, restore_federation, verify_backup
from fedkin.protocol.errors import FedkinError
from fedkin.testing import LocalCluster

CONCURRENT_CLIENT_COUNT = 16
LOAD_MARGIN_S = 10


async def run_for_all(function, client_count):
    indexes = iter(range(client_count))

    async def run_next():
        for index in indexes:
            await function(index)

    await asyncio.gather(*(run_next() for _ in range(CONCURRENT_CLIENT_COUNT)))


async def generate_load(arguments, credentials, directory, barrier, stop_event):
    """Give each client one upload, sync at a fixed rate whatever the latency, and read all back."""
    fleet = RecordingFleet(credentials, directory, Workload(arguments.parameter_count), keep_alive=False)
    await run_for_all(fleet.sync, len(credentials))
    barrier.wait()
    syncs, start_time = {}, time.monotonic()
    for count in itertools.count():
        await asyncio.sleep(start_time + count * arguments.process_count / arguments.rate - time.monotonic())
        if stop_event.is_set():
            break
        if previous := syncs.get(index := count % len(credentials)):
            await previous
        syncs[index] = asyncio.create_task(fleet.sync(index))
    await asyncio.gather(*syncs.values())
    await run_for_all(fleet.read_back, len(credentials))
    return fleet.create_history(0), fleet.failed_call_count


def run_load_process(*arguments):
    return asyncio.run(generate_load(*arguments))


def move_until_finished(source, destination, name, clusters_to_kill):
    """Return the times of the steps. At the first occurrence of each, `clusters_to_kill` are restarted."""
    steps, seen_steps = [], set()

    def handle_progress(text):
        steps.append((time.time(), text))
        if (step := text.split()[0]) not in seen_steps:
            seen_steps.add(step)
            for cluster in clusters_to_kill:
                for index in range(cluster.node_count):
                    cluster.kill_node(index)
                for index in range(cluster.node_count):
                    cluster.start_node(index, wait=False)

    while True:
        try:
            move_federation(
                source, destination, name, destination.endpoints, destination.ca_certificate, handle_progress
            )
            return steps
        except FedkinError as error:
            if not error.is_retryable:
                raise
            steps.append((time.time(), f"Repeating the move after: {error}"))


def time_backup(admin, name, path):
    """Return the seconds of each step. The restore replaces the federation."""
    steps = {
        "backup": lambda: back_up_federation(admin, name, path),
        "verify": lambda: verify_backup(path),
        "restore": lambda: restore_federation(admin, path, replaces=True),
        "resume": lambda: admin.resume_federation(name, confirm=name, keep_training=True),
        "revoke": lambda: admin.revoke_client(name, "store-0"),
    }
    return {step: round(timeit.timeit(run_step, number=1), 3) for step, run_step in steps.items()}


def run_benchmark(arguments, source, destination, clusters_to_kill, directory):
    name = f"bench-move-{secrets.token_hex(4)}"
    source.create_federation(name, Workload(arguments.parameter_count).initial_parameters)
    credentials = source.enroll_clients(name, [f"store-{index}" for index in range(arguments.client_count)])
    context, count = multiprocessing.get_context("spawn"), arguments.process_count
    with context.Manager() as manager, ProcessPoolExecutor(count, context) as executor:
        barrier, stop_event = manager.Barrier(count + 1), manager.Event()
        loads = [
            executor.submit(
                run_load_process, arguments, credentials[index::count], directory, barrier, stop_event
            )
            for index in range(count)
        ]
        barrier.wait()
        load_start_s = time.time()
        try:
            time.sleep(LOAD_MARGIN_S)
            start_s = time.time()
            steps = move_until_finished(source, destination, name, clusters_to_kill)
            end_s = time.time()
            time.sleep(LOAD_MARGIN_S)
        finally:
            stop_event.set()
        histories, failed_call_counts = zip(*(load.result() for load in loads), strict=True)
    operations = [operation for history in histories for operation in history.events]
    violations = check_history(History(histories[0].header, operations))
    syncs = [each for each in operations if each.kind == "sync" and each.start_s >= load_start_s]
    audit = audit_uploads(destination)
    paused_s = next(time_s for time_s, text in steps if text.startswith("Pausing"))
    activated_s = next(time_s for time_s, text in steps if text.startswith("Confirming"))
    periods = {"before": (0, start_s), "copy": (start_s, paused_s), "from_pause": (paused_s, float("inf"))}
    latencies_s = {
        period: [each.end_s - each.start_s for each in syncs if start <= each.start_s < end]
        for period, (start, end) in periods.items()
    }
    return {
        "steps": [f"{time_s - start_s:.1f} s: {text}" for time_s, text in steps],
        "move_s": end_s - start_s,
        "pause_s": activated_s - paused_s,
        "longest_time_without_a_sync_s": np.diff(sorted(each.end_s for each in syncs)).max(),
        "latency_p50_p99_max_s": {
            period: np.quantile(values, [0.5, 0.99, 1]).round(3).tolist()
            for period, values in latencies_s.items()
        },
        "sync_count": sum(each.kind == "sync" for each in operations),
        "failed_call_count": sum(failed_call_counts),
        "destination_upload_count": audit.upload_count,
        "not_durable_count": audit.not_durable_count,
        "violation_count": len(violations),
        "violations": [f"{each.promise}: {each.message}"[:300] for each in violations[:5]],
        "backup_steps_s": time_backup(destination, name, directory / "backup"),
        "backup_bytes": (directory / "backup").stat().st_size,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--source-admin-file", type=Path)
    parser.add_argument("--destination-admin-file", type=Path)
    parser.add_argument("--client-count", type=int, default=12_000)
    parser.add_argument("--parameter-count", type=int, default=20_000)
    parser.add_argument("--rate", type=float, default=67, help="Syncs per second during the move.")
    parser.add_argument("--process-count", type=int, default=4)
    parser.add_argument(
        "--kill", choices=["source", "destination"], help="Kill and restart this local cluster at each step."
    )
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        admins, clusters = {}, {}
        for side, node_count in (("source", 1), ("destination", 5)):
            if path := getattr(arguments, f"{side}_admin_file"):
                admins[side] = stack.enter_context(AdminClient.from_file(path))
            else:
                clusters[side] = stack.enter_context(LocalCluster(node_count, tls=True))
                admins[side] = clusters[side].admin
        if arguments.kill and arguments.kill not in clusters:
            parser.error("--kill needs a cluster that this script starts")
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        clusters_to_kill = [clusters[arguments.kill]] if arguments.kill else []
        result = run_benchmark(
            arguments, admins["source"], admins["destination"], clusters_to_kill, directory
        )
    print(json.dumps(result, indent=2))
    raise SystemExit(bool(result["violation_count"] or result["not_durable_count"]))


if __name__ == "__main__":
    main()
