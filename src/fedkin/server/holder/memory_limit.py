"""The memory that this process may use."""

from contextlib import suppress
from pathlib import Path, PurePosixPath

import psutil


def read_memory_limit(root: Path = Path("/")) -> int:
    """Return the bytes of the machine's memory, or the lowest limit of this cgroup and its ancestors."""
    limits = [psutil.virtual_memory().total]
    with suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controllers, cgroup = line.split(":", 2)
            if controllers and "memory" not in controllers.split(","):
                continue
            mount, name = ("memory", "memory.limit_in_bytes") if controllers else ("", "memory.max")
            path = PurePosixPath(cgroup.lstrip("/"))
            # A container may have its own cgroup mounted as the root, so that the other paths are missing.
            for directory in (path, *path.parents):
                with suppress(OSError, ValueError):  # Version 2 writes "max" for no limit.
                    limits.append(int((root / "sys/fs/cgroup" / mount / directory / name).read_text()))
    return min(limits)
