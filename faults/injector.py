"""The faults. Each is a context manager over a list of nodes: entering injects it and leaving heals it."""

import contextlib
import itertools
import os
import random
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

from faults.disk import LoopDisk, run_command
from faults.launcher import get_clock_offset_path, get_sealing_path
from faults.network import CLIENTS, Link, Network
from faults.next_release import get_release_path, read_release_offset
from fedkin.client.admin.audit import iterate_fragment_reports
from fedkin.client.transfer import back_up_federation, restore_federation
from fedkin.testing.local_cluster import LocalCluster
from fedkin.testing.node_faults import kill_nodes, pause_nodes, start_nodes, throttle_nodes, throttle_resource
from fedkin.testing.node_process import wait_until

DISK_SIZE_BYTES = 4 * 2**30
FLIPPED_BITS_PER_SEGMENT = 15
DISK_THROTTLE_PERIOD_S = 0.1
THROTTLED_LINK_MBIT_PER_S = 400
"""A quarter of the 200 MB/s that the machines of journal/roofline.md send."""
_FAIL_READS_COMMAND = ("strace", "-f", "-o", os.devnull, "--trace=pread64", "--inject=pread64:error=EIO")


class Injector:
    """Faults that need no privileges."""

    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        self.cluster = cluster
        self.federation = ""
        """The one that `restore_backup` restores."""
        self._random = random.Random(seed)

    def find_leader(self) -> int | None:
        """Return the index of the node whose etcd member leads."""
        for config in self.cluster.configs:
            context = None
            if files := config.certificate_files:
                context = ssl.create_default_context(cafile=files.ca_file)
                context.load_cert_chain(files.certificate_file, files.key_file)
            url = f"http{'s' * bool(context)}://{config.member.host}:{config.member.etcd_client_port}/metrics"
            handlers = (urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
            with (
                contextlib.suppress(OSError),
                urllib.request.build_opener(*handlers).open(url, timeout=2) as reply,
            ):
                if b"\netcd_server_is_leader 1" in reply.read():
                    return config.node_index
        return None

    def kill(self, nodes: list[int]) -> AbstractContextManager[None]:
        return kill_nodes(self.cluster, nodes)

    @contextmanager
    def terminate(self, nodes: list[int]) -> Iterator[None]:
        for index in nodes:
            self.cluster.stop_node(index)
        yield
        start_nodes(self.cluster, nodes)

    def pause(self, nodes: list[int]) -> AbstractContextManager[None]:
        return pause_nodes(self.cluster, nodes)

    def throttle_cpu(self, nodes: list[int]) -> AbstractContextManager[None]:
        return throttle_nodes(self.cluster, nodes)

    def pause_server(self, nodes: list[int]) -> AbstractContextManager[None]:
        return _pause_processes([self.cluster.get_node_pid(index) for index in nodes])

    def pause_etcd(self, nodes: list[int]) -> AbstractContextManager[None]:
        return _pause_processes([self._get_etcd_pid(index) for index in nodes])

    @contextmanager
    def kill_etcd(self, nodes: list[int]) -> Iterator[None]:
        """Kill only etcd, which the node must restart."""
        for index in nodes:
            os.kill(self._get_etcd_pid(index), signal.SIGKILL)
        yield

    @contextmanager
    def wipe(self, nodes: list[int]) -> Iterator[None]:
        with self.kill(nodes):
            for index in nodes:
                self.cluster.wipe_node(index)
            yield

    @contextmanager
    def wipe_and_interrupt(self, nodes: list[int]) -> Iterator[None]:
        """Wipe the nodes, and kill them once more while they rejoin."""
        with self.wipe(nodes):
            yield
        time.sleep(self._random.uniform(1, 5))
        with self.kill(nodes):
            pass

    @contextmanager
    def roll_back(self, nodes: list[int]) -> Iterator[None]:
        """Copy the disks, let the nodes acknowledge more uploads, then restore the copies."""
        directories = [self.cluster.get_data_directory(index) for index in nodes]
        with self.pause(nodes):
            for directory in directories:
                _copy_directory(directory, directory.with_suffix(".backup"))
        time.sleep(self._random.uniform(0.5, 3))
        with self.wipe(nodes):
            for directory in directories:
                _copy_directory(directory.with_suffix(".backup"), directory)
                shutil.rmtree(directory.with_suffix(".backup"))
            yield

    @contextmanager
    def restart_from_copies(self, nodes: list[int]) -> Iterator[None]:
        """Kill the nodes at once, and replace every file by a copy."""
        for index in nodes:
            self.cluster.pause_node(index)
        with self.kill(nodes):
            for index in nodes:
                directory = self.cluster.get_data_directory(index)
                _copy_directory(directory, directory.with_suffix(".backup"))
                self.cluster.wipe_node(index)
                _copy_directory(directory.with_suffix(".backup"), directory)
                shutil.rmtree(directory.with_suffix(".backup"))
            yield

    @contextmanager
    def restore_backup(self, nodes: list[int]) -> Iterator[None]:
        """The backup has every upload, but only the archive has the credential changes during the fault."""
        admin, path = self.cluster.admin, self.cluster.directory / "federation.backup"
        federation = admin.get_federation(self.federation)
        admin.suspend_federation(federation.name)
        back_up_federation(admin, federation.name, path)
        yield
        restore_federation(admin, path, replaces=True)
        path.unlink()

    @contextmanager
    def unmount_archive(self, nodes: list[int]) -> Iterator[None]:
        """Make the archive unreachable for all nodes."""
        path = Path(str(self.cluster.archive))
        hidden_path = path.rename(path.with_suffix(".unmounted"))
        yield
        hidden_path.rename(path)

    @contextmanager
    def restart(self, nodes: list[int]) -> Iterator[None]:
        """Kill the nodes, which must become ready again while the episode's earlier faults last."""
        with self.kill(nodes):
            pass
        self.cluster.wait_until_ready(nodes)
        yield

    def upgrade(self, nodes: list[int]) -> AbstractContextManager[None]:
        """Restart the nodes with the next release of `next_release.py`."""
        return self._change_release(nodes, 1)

    def downgrade(self, nodes: list[int]) -> AbstractContextManager[None]:
        return self._change_release(nodes, -1)

    @contextmanager
    def finalize(self, nodes: list[int]) -> Iterator[None]:
        level = self.cluster.admin.get_cluster_status().level
        if (new_level := self.cluster.admin.finalize_upgrade().level) != level + 1:
            raise RuntimeError(f"the level is {new_level} after a finalization at level {level}")
        yield

    @contextmanager
    def flip_bits(self, nodes: list[int]) -> Iterator[None]:
        """Flip bits in the segments of running nodes."""
        for index in nodes:
            for path in self._list_segments(index):
                with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
                    offsets = range(_get_written_size(path))
                    for offset in self._random.sample(offsets, min(len(offsets), FLIPPED_BITS_PER_SEGMENT)):
                        (byte,) = os.pread(file.fileno(), 1, offset)
                        os.pwrite(file.fileno(), bytes([byte ^ 1 << self._random.randrange(8)]), offset)
                    os.fsync(file.fileno())
        yield

    @contextmanager
    def damage_history(self, nodes: list[int]) -> Iterator[None]:
        """Flip a bit in each history file of running nodes, which must replace them all."""
        sealing_paths = [get_sealing_path(config) for config in self.cluster.configs]
        directories = [self.cluster.get_data_directory(index) / "ledger-history" for index in nodes]
        for path in sealing_paths:
            path.touch()
        wait_until(lambda: all(any(each.glob("*.models")) for each in directories), "pieces are sealed", 120)
        paths = [path for each in directories for path in each.glob("[!.]*.*")]
        for path in paths:
            with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
                offset = self._random.randrange(max(1, os.fstat(file.fileno()).st_size))
                os.pwrite(
                    file.fileno(), bytes(byte ^ 1 for byte in os.pread(file.fileno(), 1, offset)), offset
                )
        yield
        wait_until(lambda: not any(map(Path.exists, paths)), "the damaged files are replaced", 120)
        for path in sealing_paths:
            path.unlink()

    @contextmanager
    def tear_tail(self, nodes: list[int]) -> Iterator[None]:
        """Kill the nodes, then replace the synced end of their newest segment with random bytes."""
        with self.kill(nodes):
            for index in nodes:
                path = [path for path in self._list_segments(index) if _get_written_size(path)][-1]
                os.truncate(path, max(0, _get_written_size(path) - self._random.randrange(1, 100_000)))
                with path.open("ab") as file:
                    file.write(self._random.randbytes(self._random.randrange(5000)))
            yield

    @contextmanager
    def skew_clock(self, nodes: list[int]) -> Iterator[None]:
        paths = [get_clock_offset_path(self.cluster.configs[index]) for index in nodes]
        for path in paths:
            path.write_text(str(self._random.choice([-1, 1]) * self._random.randint(2, 72) * 3600))
        yield
        for path in paths:
            path.write_text("0")

    @contextmanager
    def _change_release(self, nodes: list[int], step: int) -> Iterator[None]:
        with self.terminate(nodes):
            for config in (self.cluster.configs[index] for index in nodes):
                get_release_path(config).write_text(str(read_release_offset(config) + step))
            yield

    def _get_etcd_pid(self, node_index: int) -> int:
        return wait_until(lambda: self.cluster.get_etcd_pid(node_index), f"node {node_index} runs etcd")

    def _list_segments(self, node_index: int) -> list[Path]:
        return sorted((self.cluster.get_data_directory(node_index) / "segments").glob("*.segment"))


class IsolatedInjector(Injector):
    """Adds disk and network faults. The process must be root in its own network and mount namespaces."""

    def __init__(self, cluster: LocalCluster, seed: int, disk_size_bytes: int = DISK_SIZE_BYTES) -> None:
        super().__init__(cluster, seed)
        self._nodes = list(range(len(cluster.configs)))
        with self.kill(self._nodes):
            self._network = Network(cluster.configs[0].members)
            self._disks = [
                LoopDisk(config.data_path, config.data_path.with_suffix(".image"), disk_size_bytes)
                for config in cluster.configs
            ]
        cluster.wait_until_ready()

    @contextmanager
    def cut_power(self, nodes: list[int]) -> Iterator[None]:
        for index in nodes:
            self.cluster.pause_node(index)
        for index in nodes:
            self._disks[index].cut_power()
        with self.kill(nodes):
            for index in nodes:
                self._disks[index].unmount()
                self._disks[index].mount()
            yield

    def fill_disk_reserve(self, nodes: list[int]) -> AbstractContextManager[None]:
        """Leave less free space than `disk_reserve_bytes`."""
        return self._fill_disks(nodes, self.cluster.configs[0].disk_reserve_bytes // 2)

    @contextmanager
    def fill_disk(self, nodes: list[int]) -> Iterator[None]:
        """Leave no free space. A node that stops is restarted afterwards, as a service manager would do."""
        with self._fill_disks(nodes, 0):
            yield
        time.sleep(1)
        start_nodes(self.cluster, nodes)

    @contextmanager
    def freeze_disk(self, nodes: list[int]) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for index in nodes:
                self._disks[index].freeze()
                stack.callback(self._disks[index].unfreeze)
            yield

    @contextmanager
    def fail_reads(self, nodes: list[int]) -> Iterator[None]:
        """Fail each read of the existing segments with EIO. An audit causes reads that no cache serves."""
        with contextlib.ExitStack() as stack:
            executor = stack.enter_context(ThreadPoolExecutor(1))
            for index in nodes:
                paths = [f"--trace-path={path}" for path in self._list_segments(index)]
                command = [*_FAIL_READS_COMMAND, *paths, f"--attach={self.cluster.get_node_pid(index)}"]
                tracer = stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
                stack.callback(tracer.terminate)
                if not paths or not tracer.stderr or "attached" not in tracer.stderr.readline():
                    raise RuntimeError(f"cannot fail the reads of {len(paths)} segments of node {index}")
            # The audit's result is of no use during the fault. The runner repeats it afterwards.
            executor.submit(list, iterate_fragment_reports(self.cluster.admin))
            yield

    def slow_disk(self, nodes: list[int]) -> AbstractContextManager[None]:
        """Let the disks write only for 5 ms in every 305."""
        return throttle_resource(lambda: self.freeze_disk(nodes), 0.305, 5 / 305)

    def throttle_disk(self, nodes: list[int]) -> AbstractContextManager[None]:
        """Let the disks write for a quarter of the time."""
        return throttle_resource(lambda: self.freeze_disk(nodes), DISK_THROTTLE_PERIOD_S)

    def throttle_link(self, nodes: list[int]) -> AbstractContextManager[None]:
        return self._network.limit_rates(nodes, THROTTLED_LINK_MBIT_PER_S)

    def delay_links(
        self, nodes: list[int], others: list[int], round_trip_s: float
    ) -> AbstractContextManager[None]:
        """Add `round_trip_s` between `nodes` and `others`, for etcd too."""
        links = list(itertools.product(nodes, others))
        return self._network.delay_packets(links + _reverse_links(links), round_trip_s / 2)

    def partition(self, nodes: list[int]) -> AbstractContextManager[None]:
        """Separate the nodes from the other nodes. Clients reach both sides."""
        links = self._list_outbound_links(nodes)
        return self._network.drop_packets(links + _reverse_links(links))

    def isolate(self, nodes: list[int]) -> AbstractContextManager[None]:
        """Separate each node from all other nodes and from the clients."""
        links = [(index, other) for index in nodes for other in [*self._nodes, CLIENTS] if other != index]
        return self._network.drop_packets(links + _reverse_links(links))

    def split_all(self, nodes: list[int]) -> AbstractContextManager[None]:
        """Separate the nodes from each other only. Any other node still reaches all of them."""
        return self._network.drop_packets(itertools.permutations(nodes, 2))

    def drop_outbound(self, nodes: list[int]) -> AbstractContextManager[None]:
        return self._network.drop_packets(self._list_outbound_links(nodes))

    def drop_inbound(self, nodes: list[int]) -> AbstractContextManager[None]:
        return self._network.drop_packets(_reverse_links(self._list_outbound_links(nodes)))

    def block_outbound_connections(self, nodes: list[int]) -> AbstractContextManager[None]:
        return self._network.drop_packets(self._list_outbound_links(nodes), keep_replies=True)

    def block_inbound_connections(self, nodes: list[int]) -> AbstractContextManager[None]:
        return self._network.drop_packets(_reverse_links(self._list_outbound_links(nodes)), keep_replies=True)

    def cut_one_link(self, nodes: list[int]) -> AbstractContextManager[None]:
        """Separate each node from one other node."""
        others = [index for index in self._nodes if index not in nodes]
        links = [(index, self._random.choice(others)) for index in nodes]
        return self._network.drop_packets(links + _reverse_links(links))

    def _list_outbound_links(self, nodes: list[int]) -> list[Link]:
        return [(index, other) for index in nodes for other in self._nodes if other not in nodes]

    @contextmanager
    def _fill_disks(self, nodes: list[int], free_bytes: int) -> Iterator[None]:
        for index in nodes:
            self._disks[index].fill(free_bytes)
        yield
        for index in nodes:
            self._disks[index].free_space()


def _reverse_links(links: list[Link]) -> list[Link]:
    return [(target, source) for source, target in links]


@contextmanager
def _pause_processes(pids: list[int]) -> Iterator[None]:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    yield
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):  # A node may replace a frozen etcd process.
            os.kill(pid, signal.SIGCONT)


def _copy_directory(source: Path, target: Path) -> None:
    run_command("cp", "--archive", "--sparse=always", "--no-target-directory", source, target)


def _get_written_size(path: Path) -> int:
    """Return the size of a segment without the zeros of its preallocated end."""
    return len(path.read_bytes().rstrip(b"\0"))
