"""Two ways to change the size of an etcd cluster under a writer: membership calls, and a second cluster."""

import argparse
import base64
import contextlib
import http.client
import itertools
import json
import statistics
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from fedkin.cluster.etcd.version import find_etcd

VALUE = base64.b64encode(bytes(2000)).decode()
WRITE_INTERVAL_S = 0.01


class Members:
    """etcd processes on loopback, with the product's timeouts. Member `index` has two ports."""

    def __init__(self, stack: contextlib.ExitStack, first_port: int) -> None:
        self.call_count = self.rejection_count = 0
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self._stack, self._first_port = stack, first_port
        self._directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))

    def get_peer_url(self, index: int) -> str:
        return f"http://127.0.0.1:{self._first_port + 2 * index + 1}"

    def start_member(self, index: int, indexes: range, state: str) -> None:
        client_url = f"http://127.0.0.1:{self._first_port + 2 * index}"
        flags = {
            "name": index,
            "data-dir": self._directory / str(index),
            "listen-client-urls": client_url,
            "advertise-client-urls": client_url,
            "listen-peer-urls": self.get_peer_url(index),
            "initial-advertise-peer-urls": self.get_peer_url(index),
            "initial-cluster": ",".join(f"{each}={self.get_peer_url(each)}" for each in indexes),
            "initial-cluster-state": state,
            "election-timeout": 500,
            "pre-vote": "true",
            "strict-reconfig-check": "false",
        }
        command = [find_etcd().path, *(f"--{name}={value}" for name, value in flags.items())]
        process = subprocess.Popen(command, env={"GOMAXPROCS": "1"}, stderr=subprocess.DEVNULL)
        self.processes[index] = self._stack.enter_context(process)
        self._stack.callback(process.kill)

    def found_cluster(self, indexes: range) -> None:
        for index in indexes:
            self.start_member(index, indexes, "new")
        for index in indexes:
            while not self.write_value(index):
                time.sleep(WRITE_INTERVAL_S)

    def send_request(self, index: int, path: str, body: dict) -> dict | None:
        connection = http.client.HTTPConnection("127.0.0.1", self._first_port + 2 * index, timeout=0.5)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("POST", f"/v3/{path}", json.dumps(body))
            response = connection.getresponse()
            return json.load(response) if response.status == 200 else None
        return None

    def write_value(self, index: int) -> bool:
        return self.send_request(index, "kv/put", {"key": "bG9n", "value": VALUE}) is not None

    def find_member(self, index: int) -> dict | None:
        while not (reply := self.send_request(0, "cluster/member/list", {})):
            time.sleep(WRITE_INTERVAL_S)
        return next(
            (each for each in reply["members"] if each["peerURLs"] == [self.get_peer_url(index)]), None
        )

    def change_membership(self, method: str, body: dict) -> None:
        self.call_count += 1
        if self.send_request(0, f"cluster/member/{method}", body) is None:
            self.rejection_count += 1
            time.sleep(0.05)

    def add_member(self, index: int) -> None:
        while not (member := self.find_member(index)):
            self.change_membership("add", {"peerURLs": [self.get_peer_url(index)], "isLearner": True})
        self.start_member(index, range(index + 1), "existing")
        while (self.find_member(index) or {}).get("isLearner"):
            self.change_membership("promote", {"ID": member["ID"]})

    def remove_member(self, index: int) -> None:
        while member := self.find_member(index):
            self.change_membership("remove", {"ID": member["ID"]})
        self.processes[index].kill()


def measure_change(design: str, source_count: int, target_count: int, first_port: int) -> tuple[float, ...]:
    """Return the duration, the longest time between two writes, and the numbers of calls and rejections."""
    with contextlib.ExitStack() as stack:
        members = Members(stack, first_port)
        members.found_cluster(range(source_count))
        write_times_s, writer_indexes, stop_event = [time.monotonic()], [0], threading.Event()

        def write_values() -> None:
            while not stop_event.wait(WRITE_INTERVAL_S):
                if members.write_value(writer_indexes[-1]):
                    write_times_s.append(time.monotonic())

        (writer := threading.Thread(target=write_values)).start()
        started_at = time.monotonic()
        if design == "seal":
            members.found_cluster(range(source_count, source_count + target_count))
            writer_indexes.append(source_count)
        else:
            for index in range(source_count, target_count):
                members.add_member(index)
            for index in reversed(range(target_count, source_count)):
                members.remove_member(index)
        duration_s = time.monotonic() - started_at
        time.sleep(1)
        stop_event.set()
        writer.join()
    gap_s = max(later - earlier for earlier, later in itertools.pairwise(write_times_s))
    return duration_s, gap_s, members.call_count, members.rejection_count


def can_write_after_failure_at_two_voters(first_port: int) -> bool:
    """Growing from one node passes through two voters. The added one fails there, and is removed."""
    with contextlib.ExitStack() as stack:
        members = Members(stack, first_port)
        members.found_cluster(range(1))
        members.add_member(1)
        member = members.find_member(1)
        members.processes[1].kill()
        for _ in range(10):
            members.change_membership("remove", {"ID": member["ID"]})
        return members.write_value(0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-port", type=int, default=22000)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    print(f"etcd {find_etcd().version}; medians and maxima of duration_s, write_gap_s, calls, rejections")
    for counts in [(1, 3), (3, 5), (3, 15), (15, 5)]:
        results = {"calls": [], "seal": []}
        for _, design in itertools.product(range(arguments.repeats), results):
            results[design].append(measure_change(design, *counts, arguments.first_port))
        for design, rows in results.items():
            figures = [f"{statistics.median(each):.2f} / {max(each):.2f}" for each in zip(*rows, strict=True)]
            print(counts, design, *figures, sep="\t", flush=True)
    print(
        "writes after a failure at two voters:", can_write_after_failure_at_two_voters(arguments.first_port)
    )


if __name__ == "__main__":
    main()
