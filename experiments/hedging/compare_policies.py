"""Compares hedging policies on five local nodes with TLS. See journal/failover-and-hedging.md.

    python -m experiments.hedging.compare_policies [SCENARIO ...] [POLICY ...]

Every sync is a separate client with its own connections, which knows nothing of earlier failures.
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import time

import numpy as np
import psutil

from fedkin.client.http import call
from fedkin.client.http.transport import Request, Transport
from fedkin.protocol.errors import FedkinError
from fedkin.protocol.schema import Schema
from fedkin.testing import LocalCluster
from tests.client.tcp_proxy import TcpProxy

PARAMETER_COUNT = 200_000
CLIENT_COUNT = 600
SCHEMA = Schema.from_parameters({"w": np.zeros(PARAMETER_COUNT, np.float32)})
SEQUENCES = itertools.count(1)


def create_timer_policy(delay_s):
    async def compare_endpoints(session, attempt, alternatives):
        while (remaining_s := attempt.progressed_at + delay_s - time.monotonic()) > 0:
            await asyncio.sleep(remaining_s)
        return None, alternatives[0]

    return compare_endpoints


POLICIES = {
    "probes": call.compare_endpoints,
    "timer-0.5": create_timer_policy(0.5),
    "timer-10": create_timer_policy(10),
}


async def run_sync(credentials, endpoints, delay_s):
    """Return the latency from the scheduled arrival (infinite on failure) and the number of attempts."""
    arrival = time.monotonic() + delay_s
    await asyncio.sleep(delay_s)
    sequence = next(SEQUENCES)
    payload = np.random.default_rng(sequence).random(PARAMETER_COUNT, np.float32).view(np.uint8)
    transport = Transport(
        endpoints, credentials.token, credentials.ca_certificate, seed=credentials.client_id, keep_alive=False
    )
    path = f"/v1/federations/chain/clients/{credentials.client_id}/uploads/{sequence}?return=model"
    try:
        await transport.send(Request("PUT", path, (SCHEMA.header, payload)), lambda response: None)
    except FedkinError:
        return np.inf, transport.attempt_count
    return time.monotonic() - arrival, transport.attempt_count


async def run_burst(cluster, credentials, sync_count, duration_s, inject_fault=None):
    if inject_fault:
        asyncio.get_running_loop().call_later(2, inject_fault)
    delays = np.linspace(0, duration_s, sync_count)
    results = await asyncio.gather(*map(run_sync, credentials, itertools.repeat(cluster.endpoints), delays))
    latencies, attempt_counts = np.array(results).T
    p50, p99 = np.quantile(latencies, [0.5, 0.99], method="higher")
    return (
        f"p50 {p50:.2f} s, p99 {p99:.2f} s, max {latencies.max():.2f} s, "
        f"{np.isinf(latencies).sum()} of {sync_count} failed, {attempt_counts.mean():.2f} attempts per sync"
    )


async def run_paused_nodes(cluster, credentials, node_indexes):
    try:
        return await run_burst(
            cluster, credentials, 200, 10, lambda: list(map(cluster.pause_node, node_indexes))
        )
    finally:
        for index in node_indexes:
            cluster.resume_node(index)


async def run_killed_node(cluster, credentials):
    try:
        return await run_burst(cluster, credentials, 200, 10, lambda: cluster.kill_node(2))
    finally:
        cluster.start_node(2)


async def run_slow_link(cluster, credentials):
    """One sync through proxies that share 1 Mbit/s each way and accept the whole body at once."""
    with contextlib.ExitStack() as stack:
        proxies = [
            stack.enter_context(TcpProxy(endpoint, bytes_per_s=125_000)) for endpoint in cluster.endpoints
        ]
        for proxy in proxies:
            proxy.link_free_at = proxies[0].link_free_at
        latency_s, attempt_count = await run_sync(credentials[0], [proxy.endpoint for proxy in proxies], 0)
        sent_ratio = sum(proxy.sent_byte_count for proxy in proxies) / SCHEMA.size_bytes
    return f"{latency_s:.1f} s, {attempt_count} attempts, {sent_ratio:.2f} times the body sent"


async def run_overload(cluster, credentials):
    """60 syncs/s against five nodes that share one core."""
    for index in range(cluster.node_count):
        for process_id in (cluster.get_node_pid(index), cluster.get_etcd_pid(index)):
            for thread in psutil.Process(process_id).threads():
                os.sched_setaffinity(thread.id, sorted(os.sched_getaffinity(0))[-1:])
    return await run_burst(cluster, credentials, CLIENT_COUNT, 10)


SCENARIOS = {
    "healthy": lambda cluster, credentials: run_burst(cluster, credentials, 200, 10),
    "pause": lambda cluster, credentials: run_paused_nodes(cluster, credentials, [1]),
    "pause-two": lambda cluster, credentials: run_paused_nodes(cluster, credentials, [3, 4]),
    "kill": run_killed_node,
    "slow-link": run_slow_link,
    "overload": run_overload,
}


def main(selected_names):
    selections = (
        [name for name in names if name in selected_names] or names for names in (SCENARIOS, POLICIES)
    )
    for scenario, policy in itertools.product(*selections):
        call.compare_endpoints = POLICIES[policy]
        with LocalCluster(5, tls=True) as cluster:
            cluster.create_federation("chain", {"w": np.zeros(PARAMETER_COUNT, np.float32)})
            credentials = cluster.create_credentials(
                "chain", [f"store-{index}" for index in range(CLIENT_COUNT)]
            )
            asyncio.run(run_burst(cluster, credentials, 40, 2))
            print(
                f"{scenario}, {policy}: {asyncio.run(SCENARIOS[scenario](cluster, credentials))}", flush=True
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"Default: all of {', '.join([*SCENARIOS, *POLICIES])}.")
    arguments = parser.parse_args()
    main(arguments.names)
