"""etcd stores its peer ports, so a fixture of several nodes has fixed ports, and one user at a time."""

import contextlib
import fcntl
import tempfile
from pathlib import Path


@contextlib.contextmanager
def lock_fixed_ports(fixture_name):
    with Path(tempfile.gettempdir(), f"fedkin-fixture-{fixture_name}.lock").open("a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        yield
