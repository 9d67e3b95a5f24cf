"""Times the first download and one sync of 200,000 parameters over a link that the kernel shapes.

unshare --net python -m experiments.encoding.slow_link int8 64

It configures the loopback interface, so it refuses to run outside a new network namespace.
"""

import argparse
import subprocess
import time
from urllib.parse import urlsplit

import numpy as np

from fedkin.testing import LocalCluster

NEIGHBOR_COUNT = 32


def create_parameters(seed):
    return {"weights": np.random.default_rng(seed).random(200_000, np.float32)}


def run_command(command):
    subprocess.run(command.split(), check=True)


def shape_link(endpoints, rate_kbit_s):
    """Send each direction of all HTTP traffic through one queue of 32 KB."""
    run_command("tc qdisc add dev lo root handle 1: htb r2q 1")
    for flow, port_field in (("1:1", "dport"), ("1:2", "sport")):
        run_command(f"tc class add dev lo parent 1: classid {flow} htb rate {rate_kbit_s}kbit")
        run_command(f"tc qdisc add dev lo parent {flow} tbf rate {rate_kbit_s}kbit burst 3000 limit 32000")
        for endpoint in endpoints:
            match = f"match ip {port_field} {urlsplit(endpoint).port} 0xffff"
            run_command(f"tc filter add dev lo parent 1: protocol ip u32 {match} flowid {flow}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("encoding")
    parser.add_argument("rate_kbit_s", type=int)
    options = parser.parse_args()
    if subprocess.check_output(["ip", "link", "show", "up"]):
        parser.error("an interface is up: run this under 'unshare --net'")
    run_command("ip link set lo up mtu 1500 gso_max_segs 1")
    with LocalCluster(3, tls=True) as cluster:
        cluster.create_federation("link", create_parameters(0), encoding=options.encoding)
        for index in range(NEIGHBOR_COUNT):
            cluster.create_client("link", f"neighbor-{index}").upload(create_parameters(index + 1))
        client = cluster.create_client("link", "measured")
        shape_link(cluster.endpoints, options.rate_kbit_s)
        calls = [
            ("first download", client.get_model),
            *[("sync", lambda: client.sync(create_parameters(99)))] * 2,
        ]
        for name, call in calls:
            start_s = time.monotonic()
            version = call().version
            duration_s = time.monotonic() - start_s
            print(f"{name}: version {version} in {duration_s:.1f} s", flush=True)


if __name__ == "__main__":
    main()
