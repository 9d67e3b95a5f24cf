"""etcd stores its peer ports, so a fixture of several nodes has fixed ports, and one user at a time."""

import contextlib
import socket
import time


@contextlib.contextmanager
def lock_fixed_ports(fixture_name):
    """An abstract socket has the scope of the ports: all processes of the network namespace."""
    with socket.socket(socket.AF_UNIX) as lock:
        while True:
            with contextlib.suppress(OSError):
                lock.bind(f"\0fedkin-fixture-{fixture_name}")
                break
            time.sleep(0.1)
        yield
