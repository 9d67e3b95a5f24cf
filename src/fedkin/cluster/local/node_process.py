"""The process of one local node, and the ports that it listens on."""

import contextlib
import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import psutil

from fedkin.cluster.config import Member
from fedkin.cluster.etcd.process import bind_to_parent
from fedkin.protocol.errors import ConfigurationError

LOOPBACK_HOST = "127.0.0.1"
_POLL_INTERVAL_S = 0.02
_EXIT_TIMEOUT_S = 60.0

# A child is killed when the thread that started it ends. This thread lives as long as the interpreter.
_spawner = ThreadPoolExecutor(max_workers=1, thread_name_prefix="node-spawner")

T = TypeVar("T")


def wait_until(get_value: Callable[[], T | None], description: str, timeout_s: float = 60.0) -> T:
    """Poll until `get_value` returns a true value, and return it. Raises `TimeoutError`."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout_s} s while waiting until {description}")
        time.sleep(_POLL_INTERVAL_S)
    return value


def reserve_port() -> socket.socket:
    """Return a socket that keeps the kernel from assigning its port but lets a server listen on it."""
    reservation = socket.socket()
    reservation.bind((LOOPBACK_HOST, 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return reservation


def reserve_member_ports(members: Iterable[Member], resources: contextlib.ExitStack) -> None:
    """As `reserve_port`. It fails if a server listens on a port, since that could pass for a ready node."""
    for member in members:
        for port in member.ports:
            reservation = resources.enter_context(socket.socket())
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            try:
                reservation.bind((member.host, port))
            except OSError as error:
                raise ConfigurationError(f"cannot listen on {member.get_address(port)}: {error}") from error


def extend_reservations(members: Iterable[Member]) -> None:
    """Leave a connection in TIME_WAIT on each port, which the kernel then assigns to no one for 60 s."""
    for address in ((member.host, port) for member in members for port in member.ports):
        with (
            contextlib.suppress(OSError),
            socket.create_server(address) as listener,
            socket.create_connection(address, _EXIT_TIMEOUT_S),
        ):
            listener.accept()[0].close()


class NodeProcess:
    """A node and its etcd, in one process group. All die with their starting process."""

    def __init__(self, command: list[str], log_path: Path) -> None:
        with log_path.open("ab") as log_file:
            self._process = _spawner.submit(
                subprocess.Popen,
                bind_to_parent(command),
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=subprocess.STDOUT,
                start_new_session=True,
            ).result()
        self.pid = self._process.pid

    @property
    def return_code(self) -> int | None:
        return self._process.poll()

    def get_etcd_pid(self) -> int | None:
        return next((child.pid for child in self._get_children() if _is_running(child, "etcd")), None)

    def send_signal(self, signal_number: int) -> None:
        """Signal all processes of the node."""
        if self.return_code is None:
            os.killpg(self.pid, signal_number)

    def pause(self) -> None:
        """Return once all processes have stopped. Until a main thread is scheduled, the other threads run."""
        self.send_signal(signal.SIGSTOP)
        if self.return_code is None:
            processes = [psutil.Process(self.pid), *self._get_children()]
            wait_until(lambda: not any(map(_is_schedulable, processes)), "the node's processes stop")

    def request_stop(self) -> None:
        """Send SIGTERM to the node alone, which stops etcd after handing over its leadership."""
        self.send_signal(signal.SIGCONT)
        self._process.terminate()

    def wait(self, timeout_s: float) -> None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(timeout_s)

    def kill(self) -> None:
        """Return once all processes have released their files and ports."""
        self.send_signal(signal.SIGSTOP)
        children = self._get_children()
        self.send_signal(signal.SIGKILL)
        self._process.wait()
        wait_until(lambda: not any(map(_is_running, children)), "the node's children exit", _EXIT_TIMEOUT_S)

    def _get_children(self) -> list[psutil.Process]:
        with contextlib.suppress(psutil.NoSuchProcess):
            if self.return_code is None:
                return psutil.Process(self.pid).children(recursive=True)
        return []


def _is_schedulable(process: psutil.Process) -> bool:
    try:
        return process.status() in (psutil.STATUS_RUNNING, psutil.STATUS_SLEEPING)
    except psutil.NoSuchProcess:
        return False


def _is_running(process: psutil.Process, name_prefix: str = "") -> bool:
    try:
        # The main thread is reported as a zombie while other threads still hold the files.
        has_exited = process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
        return not has_exited and process.name().startswith(name_prefix)
    except psutil.NoSuchProcess:
        return False
