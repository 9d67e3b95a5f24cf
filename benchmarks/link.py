"""The Store load: a sync from a new process over 1 Mbit/s and 60 ms, with TLS and 33 inputs.

python -m experiments.link.payloads agent int8 agent-int8.npz
PYTHONPATH=. python benchmarks/link.py agent agent-int8.npz [--nodes 5] [--baseline-python PATH]

The neighbors repeat their recorded uploads, one round before each sync. The measured client trains on what
the cluster returns. The time runs from the construction of `Client` to the verified model. Bytes include TLS.
"""

import argparse
import json
import subprocess
import sys

import msgspec
import numpy as np

from experiments.link.payloads import TASKS, load_recording
from faults.shaped_link import ShapedLink
from fedkin.client.credentials import save_credentials
from fedkin.testing import LocalCluster

CLIENT_PROGRAM = """
import json, sys, time, numpy
from fedkin import Client

parameters = dict(numpy.load("upload.npz"))
start_s = time.monotonic()
with Client.from_credentials("store.toml", "state") as client:
    model = client.sync(parameters)
    print(json.dumps([time.monotonic() - start_s, len(model.lineage)]))
numpy.savez("model.npz", **model.cloud_parameters)
"""
UNIFORM_WEIGHTS = {"weighting_rule": "fedamp", "rule_parameters": {"sigma": 1e9, "alpha": 1e9 / 33}}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("task", choices=TASKS)
    parser.add_argument("recording_path")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--mbit-per-s", type=float, default=1)
    parser.add_argument("--round-trip-ms", type=float, default=60)
    parser.add_argument("--baseline-python", help="Also measure the client of this interpreter.")
    parser.add_argument("--uniform-weights", action="store_true", help="Blend 33 inputs, whatever they are.")
    options = parser.parse_args()
    schema, initial_parameters, uploads, _ = load_recording(options.recording_path)
    _, train = TASKS[options.task](len(uploads))
    interpreters = {"current": sys.executable, "baseline": options.baseline_python}
    with (
        LocalCluster(options.nodes, tls=True) as cluster,
        ShapedLink(cluster.endpoints, options.mbit_per_s * 125_000, options.round_trip_ms / 1000) as link,
    ):
        for name in filter(interpreters.get, interpreters):
            settings = UNIFORM_WEIGHTS if options.uniform_weights else {}
            cluster.create_federation(name, initial_parameters, encoding=schema.encoding, **settings)
            neighbors = [
                cluster.create_client(name, f"neighbor-{index}") for index in range(1, len(uploads[0]))
            ]
            (directory := cluster.directory / name).mkdir()
            (credentials,) = cluster.create_credentials(name, ["store"])
            save_credentials(
                msgspec.structs.replace(credentials, endpoints=link.endpoints), directory / "store.toml"
            )
            for round_index, payloads in enumerate(uploads):
                for neighbor, payload in zip(neighbors, payloads[1:], strict=True):
                    neighbor.upload(schema.decode(payload))
                if round_index:
                    parameters = train(0, dict(np.load(directory / "model.npz")), round_index)
                else:
                    parameters = schema.decode(payloads[0])
                np.savez(directory / "upload.npz", **parameters)
                link.reset_counts()
                output = subprocess.check_output([interpreters[name], "-c", CLIENT_PROGRAM], cwd=directory)
                duration_s, input_count = json.loads(output)
                print(
                    f"{name}, sync {round_index + 1}: {duration_s:.2f} s, "
                    f"{link.byte_counts[0]} bytes up, {link.byte_counts[1]} down, "
                    f"{link.connection_count} connections, {input_count} inputs",
                    flush=True,
                )


if __name__ == "__main__":
    main()
