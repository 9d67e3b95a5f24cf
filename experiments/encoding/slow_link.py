"""Times the first download and one sync of 200,000 parameters over a throttled loopback proxy.

python -m experiments.encoding.slow_link 256 64
"""

import argparse
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np

from fedkin import Client, FedkinError
from fedkin.testing import LocalCluster
from tests.client.tcp_proxy import TcpProxy

NEIGHBOR_COUNT = 32


def create_parameters(seed):
    return {"weights": np.random.default_rng(seed).random(200_000, np.float32)}


def measure_link(cluster, encoding, rate_kbit_s):
    (credentials,) = cluster.create_credentials(encoding, [f"link-{rate_kbit_s}"])
    proxies = [TcpProxy(endpoint, rate_kbit_s * 125) for endpoint in cluster.endpoints]
    for proxy in proxies:
        proxy.link_free_at = proxies[0].link_free_at  # All endpoints are behind one link.
        proxy.__enter__()
    credentials = msgspec.structs.replace(credentials, endpoints=[proxy.endpoint for proxy in proxies])
    with Client(credentials, cluster.directory / f"{encoding}-{rate_kbit_s}") as client:
        for name, call in {
            "first download": client.get_model,
            "sync": lambda: client.sync(create_parameters(99)),
        }.items():
            start_s = time.monotonic()
            try:
                outcome = f"version {call().version}"
            except FedkinError as error:
                outcome = repr(error)
            sent_bytes = sum(proxy.sent_byte_count for proxy in proxies)
            print(
                f"{encoding}, {rate_kbit_s} kbit/s, {name}: {time.monotonic() - start_s:.1f} s, "
                f"{sent_bytes} bytes sent so far, {outcome}",
                flush=True,
            )
    for proxy in proxies:
        proxy.__exit__()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rates_kbit_s", type=int, nargs="+")
    jobs = list(itertools.product(("float32", "int8"), parser.parse_args().rates_kbit_s))
    with LocalCluster(3, tls=True) as cluster, ThreadPoolExecutor(len(jobs)) as executor:
        for encoding in ("float32", "int8"):
            cluster.create_federation(encoding, create_parameters(0), encoding=encoding)
            for index in range(NEIGHBOR_COUNT):
                cluster.create_client(encoding, f"neighbor-{index}").upload(create_parameters(index + 1))
        list(executor.map(lambda job: measure_link(cluster, *job), jobs))


if __name__ == "__main__":
    main()
