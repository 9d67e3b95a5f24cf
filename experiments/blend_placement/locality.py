"""Counts how many other nodes need each upload under similarity placement, at full fleet size.

It runs the product's attention without processes or sockets, on small models.
Usage: python experiments/blend_placement/locality.py
"""

import argparse

import numpy as np
from similarity import assign_homes

from fedkin.attention import Attention, Sketcher
from fedkin.protocol.messages import FederationSettings
from fedkin.simulation.burst.fleet import SyntheticFleet
from fedkin.simulation.burst.workload import Workload

NODE_COUNTS = (5, 15)
PASS_COUNT = 4
MEASURED_PASS = 2


def list_readers(workload: Workload) -> list[set[int]]:
    """Return, for each client's upload of `MEASURED_PASS`, the clients whose models include it."""
    fleet = SyntheticFleet(workload)
    sketcher = Sketcher(fleet.schema, bytes(fleet.schema.size_bytes))
    attention = Attention(FederationSettings(), sketcher)
    generator = np.random.default_rng(0)
    sequences = [-1] * workload.client_count
    readers = [{client} for client in range(workload.client_count)]
    for sequence in range(PASS_COUNT):
        for count, client in enumerate(generator.permutation(workload.client_count).tolist(), 1):
            selection = attention.select_neighbors(
                client, sketcher.compute_sketch(fleet.generate_payload(client, sequence))
            )
            attention.set_profile(client, selection.profile, sequence * workload.client_count + count)
            sequences[client] = sequence
            for neighbor in selection.neighbors:
                if sequences[neighbor] == MEASURED_PASS:
                    readers[neighbor].add(client)
    return readers


if __name__ == "__main__":
    argparse.ArgumentParser(description=__doc__).parse_args()
    print(f"Fetches per upload with {NODE_COUNTS} nodes")
    for name in ("clustered", "continuous", "alike"):
        workload = Workload(parameter_count=20_000, fleet=name)
        readers = list_readers(workload)
        means = []
        for node_count in NODE_COUNTS:
            homes = assign_homes(workload, node_count)
            means.append(np.mean([len({homes[client] for client in clients}) - 1 for clients in readers]))
        print(name, np.round(means, 2), flush=True)
