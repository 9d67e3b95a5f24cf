"""A cluster with TLS on loopback, operated only through the `fedkin` command and signals."""

import contextlib
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import time
import tomllib
import urllib.request

from faults.disk import LoopDisk

READY_TIMEOUT_S = 300
LOOP_DISK_BYTES = 2 * 2**30


def run_fedkin(*arguments, environment=None, check=True):
    command = [sys.executable, "-m", "fedkin", *map(str, arguments)]
    return subprocess.run(command, env=environment, check=check, stdout=subprocess.DEVNULL).returncode


class Cluster:
    """`environment` selects the release, and `command` the program that stands for `fedkin`."""

    def __init__(self, directory, node_count, first_port, *init_options, environment=None):
        self.directory, self.environment, self.command = directory, environment, ["fedkin"]
        self.nodes, self.fault_tolerance = range(node_count), (node_count - 1) // 2
        self.admin_path, self._processes, self._disks = directory / "admin.toml", {}, {}
        hosts = [f"127.0.0.1:{first_port + 4 * index}" for index in self.nodes]
        arguments = ("--directory", directory, "--tls", *init_options)
        if not (environment or {"--archive", "--replaces"}.intersection(init_options)):
            arguments += ("--no-archive",)  # An earlier release has no such option.
        run_fedkin("cluster", "init", *hosts, *arguments, environment=environment)
        self.endpoints = tomllib.loads(self.admin_path.read_text())["endpoints"]
        for index in self.nodes:
            run_fedkin("cluster", "bootstrap", "--config", self._get_path(index), environment=environment)

    def close(self):
        self.kill_nodes(list(self._processes))
        for index in self.nodes:
            if index in self._disks:
                self._disks[index].unmount()
                self._get_path(index, "disk.img").unlink()
            shutil.rmtree(self._get_path(index, "data"), ignore_errors=True)

    def create_loop_disks(self):
        """From now on, killing a node also drops its unsynced writes. This needs root."""
        for index in self.nodes:
            paths = self._get_path(index, "data"), self._get_path(index, "disk.img")
            self._disks[index] = LoopDisk(*paths, LOOP_DISK_BYTES)
        os.sync()

    def start_nodes(self, indexes):
        for index in indexes:
            with self._get_path(index, "node.log").open("ab") as log:
                command = [sys.executable, "-m", *self.command, "serve", "--config", self._get_path(index)]
                self._processes[index] = subprocess.Popen(
                    command, env=self.environment, stdout=log, stderr=log, start_new_session=True
                )

    def stop_nodes(self, indexes):
        for index in indexes:
            self._processes[index].terminate()
        for index in indexes:
            self._processes.pop(index).wait()

    def signal_nodes(self, indexes, signal_number):
        for index in indexes:
            os.killpg(self._processes[index].pid, signal_number)

    def kill_nodes(self, indexes):
        self.signal_nodes(indexes, signal.SIGSTOP)
        disks = [self._disks[index] for index in indexes if index in self._disks]
        for disk in disks:
            disk.cut_power()
        self.signal_nodes(indexes, signal.SIGKILL)
        for index in indexes:
            self._processes.pop(index).wait()
        time.sleep(1)  # etcd is not a child of this process, and holds its files and ports until it exits.
        for disk in disks:
            disk.unmount()
            disk.mount()

    def wipe_nodes(self, indexes):
        self.kill_nodes(indexes)
        for path in (path for index in indexes for path in self._get_path(index, "data").iterdir()):
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    def wait_until_ready(self, timeout_s=READY_TIMEOUT_S):
        context, deadline = (
            ssl.create_default_context(cafile=self.directory / "ca.pem"),
            time.time() + timeout_s,
        )
        for endpoint in self.endpoints:
            while True:
                with (
                    contextlib.suppress(OSError),
                    urllib.request.urlopen(f"{endpoint}/readyz", None, 2, context=context),
                ):
                    break
                if time.time() > deadline:
                    raise TimeoutError(f"{endpoint} was not ready within {timeout_s} s")
                time.sleep(0.2)
        time.sleep(3)  # The recorders poll /readyz too, and must see the recovery before the next fault.

    @contextlib.contextmanager
    def record_fault(self, name, indexes, inject_fault, **fields):
        """Call `inject_fault(indexes)`. The fault is written when the context closes, before it is healed."""
        fault = {"name": name, "cluster": self.endpoints, "start_s": time.time()}
        fault["failed_nodes"] = [self.endpoints[index] for index in indexes]
        if len(indexes) > self.fault_tolerance:
            running_nodes = [self.endpoints[index] for index in self.nodes if index not in indexes]
            fault |= {"has_quorum": False, "isolated_nodes": running_nodes}
        inject_fault(indexes)
        fault["injected_s"] = time.time()
        yield fault
        with (self.directory.parent / "faults.jsonl").open("a") as file:
            print(json.dumps(fault | {"healing_s": time.time()} | fields), file=file)

    def _get_path(self, index, name="node.toml"):
        return self.directory / f"node-{index}" / name
