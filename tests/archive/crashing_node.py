"""A node that is killed at the write that the file `crash` beside the archive names: `before|after TEXT`."""

import os
import signal
from contextlib import suppress
from pathlib import Path

from fedkin.cli import main
from fedkin.object_store.directory import DirectoryStore

create_object = DirectoryStore.create_object


def crash_if_requested(store, moment, key):
    path = Path(store.url).with_name("crash")
    with suppress(FileNotFoundError, ValueError):
        requested_moment, text = path.read_text().split()
        if requested_moment == moment and text in key:
            path.unlink()
            os.kill(os.getpid(), signal.SIGKILL)


async def create_object_or_crash(store, key, content):
    crash_if_requested(store, "before", key)
    is_created = await create_object(store, key, content)
    crash_if_requested(store, "after", key)
    return is_created


if __name__ == "__main__":
    DirectoryStore.create_object = create_object_or_crash
    main()
