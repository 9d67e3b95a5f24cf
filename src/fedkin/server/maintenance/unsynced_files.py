"""Makes a data directory durable before a node builds on it. `cp`, `tar` and `rsync` sync nothing."""

import os
from contextlib import suppress
from pathlib import Path

from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import sync_path


def sync_data_directory(data_path: Path) -> None:
    """`syncfs` would also wait for the writes of every other process on the file system."""
    for directory, _, names in os.walk(data_path, followlinks=True):
        paths = [Path(directory, name) for name in names]
        for path in (*filter(os.path.isfile, paths), Path(directory)):
            try:
                sync_path(path)
            except OSError as error:
                # Only an error of `open` has a file name. The file's reader handles that damage.
                if error.filename is None:
                    raise ConfigurationError(f"cannot sync {path}: {error}") from error
    with suppress(OSError):  # The parent of a mount point can be on a file system without `fsync`.
        sync_path(data_path.parent)
