"""The node's etcd child process and the connections to all members."""

import asyncio
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import structlog

from fedkin.cluster.config import NodeConfig, format_address
from fedkin.cluster.membership_state import get_etcd_directory
from fedkin.cluster.tls import create_peer_contexts
from fedkin.ledger.etcd_connection import EtcdConnection
from fedkin.protocol.errors import ConfigurationError

ExitCause = Literal["environment", "invalid_member", "unknown"]

# The data is intact, and a restart succeeds once the condition has passed.
_ENVIRONMENT_MESSAGES = (
    "no space left on device",
    "disk quota exceeded",
    "read-only file system",
    "permission denied",
    "too many open files",
    "out of memory",
    "cannot allocate memory",
    "address already in use",
    "cannot assign requested address",
    "flag provided but not defined",
)
# The leader knows that the member acknowledged entries that its log lacks.
_LOST_LOG_MESSAGE = "Was the raft log corrupted"

# Go's monitor thread polls every 20 microseconds after each wake-up. Timer slack merges those polls.
_SET_TIMER_SLACK = 'echo 4000000 > /proc/self/timerslack_ns; exec "$@"'

_logger = structlog.get_logger()


def find_etcd() -> str:
    """Return the path of the etcd executable: `FEDKIN_ETCD` if it is set, otherwise `etcd` on `PATH`."""
    name = os.environ.get("FEDKIN_ETCD") or "etcd"
    path = shutil.which(name)
    if path is None:
        raise ConfigurationError(
            f"a cluster of several nodes needs etcd 3.4 or later, but {name!r} is not an executable: "
            "install etcd on PATH, or set FEDKIN_ETCD to its path"
        )
    return os.path.abspath(path)


def bind_to_parent(command: list[str]) -> list[str]:
    """Wrap `command` so that the kernel kills it when the thread that starts it ends, even by SIGKILL."""
    return ["setpriv", "--pdeathsig", "KILL", "--", *command]


def get_member_name(node_index: int) -> str:
    return f"node-{node_index}"


def get_member_directory(config: NodeConfig) -> Path:
    return get_etcd_directory(config) / "member"


def connect_to_members(config: NodeConfig) -> list[EtcdConnection]:
    _, context = create_peer_contexts(config) or (None, None)
    if context:
        context.set_alpn_protocols(["h2"])
    return [EtcdConnection(member.host, member.etcd_client_port, context) for member in config.members]


class EtcdProcess:
    """One run of etcd. Its output goes to the node's log."""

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
        self._cause: ExitCause = "unknown"
        self._has_exited = asyncio.Event()
        loop = asyncio.get_running_loop()
        threading.Thread(target=self._read_output, args=(loop,), name="etcd-output", daemon=True).start()

    async def wait(self) -> ExitCause:
        await self._has_exited.wait()
        return self._cause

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
                if _LOST_LOG_MESSAGE in line:
                    self._cause = "invalid_member"
                elif self._cause == "unknown" and any(message in line for message in _ENVIRONMENT_MESSAGES):
                    self._cause = "environment"
                if line.startswith(("{", "panic", "fatal", "flag", "setpriv")):
                    _logger.warning("etcd_output", line=line.rstrip()[:1000])
        if self._cause == "unknown" and self._process.returncode in (-signal.SIGKILL, -signal.SIGTERM):
            self._cause = "environment"
        _logger.info("etcd_exited", return_code=self._process.returncode, cause=self._cause)
        loop.call_soon_threadsafe(self._has_exited.set)


async def start_etcd(
    config: NodeConfig, peer_urls: Mapping[str, str], *, is_new_cluster: bool
) -> EtcdProcess:
    """Start the local member. etcd reads `peer_urls` (by member name) only if it has no data yet."""
    member, scheme = config.member, config.url_scheme
    # etcd binds only to IP addresses.
    addresses = await asyncio.get_running_loop().getaddrinfo(config.bind_host, None, type=socket.SOCK_STREAM)
    bind_address = str(min(addresses)[4][0])
    flags: dict[str, object] = {
        "name": get_member_name(config.node_index),
        "data-dir": get_etcd_directory(config),
        "listen-client-urls": f"{scheme}://{format_address(bind_address, member.etcd_client_port)}",
        "listen-peer-urls": f"{scheme}://{format_address(bind_address, member.etcd_peer_port)}",
        "advertise-client-urls": f"{scheme}://{member.get_address(member.etcd_client_port)}",
        "initial-advertise-peer-urls": config.get_etcd_peer_url(config.node_index),
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "initial-cluster-state": "new" if is_new_cluster else "existing",
        "initial-cluster-token": config.cluster_id,
        "heartbeat-interval": config.election_timeout_ms // 5,
        "election-timeout": config.election_timeout_ms,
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
    if config.tls:
        for prefix in ("", "peer-"):
            flags[f"{prefix}cert-file"] = config.tls.certificate_file
            flags[f"{prefix}key-file"] = config.tls.key_file
            flags[f"{prefix}trusted-ca-file"] = config.tls.ca_file
            flags[f"{prefix}client-cert-auth"] = "true"
        # The CA signs only this cluster's nodes, and a node's source address may differ from its host.
        # etcd 3.6 renamed this flag, and 3.7 removed the old name.
        version = await asyncio.to_thread(subprocess.run, [find_etcd(), "--version"], capture_output=True)
        prefix = "experimental-" if re.search(rb"etcd Version: 3\.[45]\.", version.stdout) else ""
        flags[f"{prefix}peer-skip-client-san-verification"] = "true"
    command = [find_etcd(), *(f"--{name}={value}" for name, value in flags.items())]
    return EtcdProcess(command, get_etcd_directory(config))
