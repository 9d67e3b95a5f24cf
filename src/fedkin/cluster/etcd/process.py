"""The node's etcd child process and the connections to all members."""

import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import ClassVar

import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.member_state import get_etcd_directory
from fedkin.cluster.etcd.version import EtcdProgram
from fedkin.cluster.network.tls import create_client_context, get_cluster_host_name, get_host_names
from fedkin.ledger.etcd.connection import EtcdConnection
from fedkin.ledger.etcd.timeouts import EtcdTimeouts
from fedkin.protocol.members import format_address

# Go's monitor thread polls every 20 microseconds after each wake-up. Timer slack merges those polls.
_SET_TIMER_SLACK = 'echo 4000000 > /proc/self/timerslack_ns; exec "$@"'
_CPUCLOCK_SCHED = 2
"""Linux derives the id of a process's CPU clock from this and the pid. `os` lacks `clock_getcpuclockid`."""
_FROZEN_CHECK_COUNT = 20
_FROZEN_CHECK_INTERVAL_S = 1.0

_logger = structlog.get_logger()


def bind_to_parent(command: list[str]) -> list[str]:
    """Wrap `command` so that the kernel kills it when the thread that starts it ends, even by SIGKILL."""
    return ["setpriv", "--pdeathsig", "KILL", "--", *command]


def get_member_name(node_index: int) -> str:
    return f"node-{node_index}"


def get_member_directory(config: NodeConfig) -> Path:
    return get_etcd_directory(config) / "member"


def connect_to_members(config: NodeConfig) -> list[EtcdConnection]:
    context = create_client_context(config, alpn_protocols=["h2"])
    timeouts = EtcdTimeouts(config.election_timeout_ms / 1000)
    return [EtcdConnection(each.host, each.etcd_client_port, context, timeouts) for each in config.members]


class EtcdProcess:
    """One run of etcd. Its output goes to the node's log."""

    running_pids: ClassVar[set[int]] = set()
    """Of all instances. A node has two during a resize."""

    def __init__(self, command: list[str], directory: Path) -> None:
        # One scheduler thread saves the wake-ups of idle ones. No ETCD_* variable may override a flag.
        environment = {name: value for name, value in os.environ.items() if name in ("PATH", "GOMAXPROCS")}
        self._process = subprocess.Popen(
            bind_to_parent(["sh", "-c", _SET_TIMER_SLACK, "sh", *command]),
            cwd=directory,
            env={"GOMAXPROCS": "1", **environment},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
        )
        self.running_pids.add(self._process.pid)
        self._has_exited = asyncio.Event()
        self._is_paused = False
        loop = asyncio.get_running_loop()
        threading.Thread(target=self._read_output, args=(loop,), name="etcd-output", daemon=True).start()

    @property
    def is_running(self) -> bool:
        return not self._has_exited.is_set()

    async def wait(self) -> int:
        """Return the exit code, or the negated number of the signal that ended the process."""
        await self._has_exited.wait()
        return self._process.returncode

    async def wait_until_frozen(self) -> None:
        """Return once no thread of the process has run for 20 s, in which this process was running.

        Raft's ticks wake etcd several times a second, also while it has no quorum or rewrites its database.
        """
        unchanged_count, last_cpu_time_s = 0, None
        while unchanged_count < _FROZEN_CHECK_COUNT:
            await asyncio.sleep(_FROZEN_CHECK_INTERVAL_S)
            cpu_time_s = None
            with contextlib.suppress(OSError):
                cpu_time_s = time.clock_gettime(~self._process.pid << 3 | _CPUCLOCK_SCHED)
            is_unchanged = cpu_time_s is not None and cpu_time_s == last_cpu_time_s and not self._is_paused
            unchanged_count, last_cpu_time_s = (unchanged_count + 1) * is_unchanged, cpu_time_s

    @contextlib.contextmanager
    def pause(self) -> Iterator[None]:
        self._process.send_signal(signal.SIGSTOP)
        self._is_paused = True
        try:
            yield
        finally:
            self._is_paused = False
            self._process.send_signal(signal.SIGCONT)

    async def kill(self) -> None:
        """etcd syncs everything that it acknowledges.

        Its graceful shutdown would only wait for open watches.
        """
        self._process.kill()
        await self.wait()

    def _read_output(self, loop: asyncio.AbstractEventLoop) -> None:
        with self._process:
            assert self._process.stdout is not None
            for line in self._process.stdout:
                if line.startswith(("{", "panic", "fatal", "flag", "setpriv")):
                    _logger.warning("etcd_output", line=line.rstrip()[:1000])
            self.running_pids.discard(self._process.pid)
        _logger.info("etcd_exited", return_code=self._process.returncode)
        loop.call_soon_threadsafe(self._has_exited.set)


async def resolve_bind_address(config: NodeConfig) -> str:
    """etcd binds only to IP addresses."""
    addresses = await asyncio.get_running_loop().getaddrinfo(config.bind_host, None, type=socket.SOCK_STREAM)
    return str(min(addresses)[4][0])


async def start_etcd(
    config: NodeConfig,
    program: EtcdProgram,
    peer_urls: Mapping[str, Sequence[str]],
    *,
    is_new_cluster: bool,
    timeline_id: str = "",
    min_election_timeout_ms: int = 0,
) -> EtcdProcess:
    """Start the local member. etcd reads `peer_urls` (by member name) and `timeline_id` only without data."""
    member, scheme = config.member, config.etcd_url_scheme
    bind_address = await resolve_bind_address(config)
    flags: dict[str, object] = {
        "name": get_member_name(config.node_index),
        "data-dir": get_etcd_directory(config),
        "listen-client-urls": f"{scheme}://{format_address(bind_address, member.etcd_client_port)}",
        "listen-peer-urls": f"{scheme}://{format_address(bind_address, member.etcd_peer_port)}",
        "advertise-client-urls": f"{scheme}://{member.get_address(member.etcd_client_port)}",
        "initial-advertise-peer-urls": ",".join(peer_urls.get(get_member_name(config.node_index), ())),
        "initial-cluster": ",".join(f"{name}={url}" for name, urls in peer_urls.items() for url in urls),
        "initial-cluster-state": "new" if is_new_cluster else "existing",
        # Members with different tokens reject each other's messages.
        "initial-cluster-token": config.cluster_id + timeline_id,
        # Members can have different minimums, so each leader must keep the shortest timeout's heartbeats.
        "heartbeat-interval": config.election_timeout_ms // 5,
        "election-timeout": max(config.election_timeout_ms, min_election_timeout_ms),
        "pre-vote": "true",
        # The check refuses to add a learner while any voter is down. membership_replacement keeps the quorum.
        "strict-reconfig-check": "false",
        "quota-backend-bytes": config.etcd_quota_bytes,
        # The write-ahead log makes appends durable, so the database can be committed rarely.
        "backend-batch-interval": "1s",
        # Raft keeps this many entries, plus 5,000, in memory.
        "snapshot-count": 2000,
        "max-wals": 2,
        "max-snapshots": 2,
        "enable-grpc-gateway": "false",
        "logger": "zap",
        "log-outputs": "stderr",
        "log-level": "error",
    }
    if files := config.certificate_files:
        for prefix in ("", "peer-"):
            flags[f"{prefix}cert-file"] = files.certificate_file
            flags[f"{prefix}key-file"] = files.key_file
            flags[f"{prefix}trusted-ca-file"] = files.ca_file
            flags[f"{prefix}client-cert-auth"] = "true"
        cluster_name = get_cluster_host_name(config)
        try:
            host_names = get_host_names(Path(files.certificate_file).read_text())
        except ValueError as error:  # The file may be partly copied, so the supervisor tries again.
            raise OSError(f"cannot parse the certificate {files.certificate_file}: {error}") from error
        if cluster_name in host_names:
            flags["client-cert-allowed-hostname"] = flags["peer-cert-allowed-hostname"] = cluster_name
        # A node's source address may differ from its host.
        # etcd 3.6 renamed this flag, and 3.7 removed the old name.
        prefix = "experimental-" if program.version < (3, 6) else ""
        flags[f"{prefix}peer-skip-client-san-verification"] = "true"
    command = [program.path, *(f"--{name}={value}" for name, value in flags.items())]
    return EtcdProcess(command, get_etcd_directory(config))
