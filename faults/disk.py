"""A private ext4 file system for one node, on a loop device. Needs root, e2fsprogs and util-linux."""

import errno
import fcntl
import os
import shutil
import struct
import subprocess
from pathlib import Path

# From the kernel's include/uapi/linux/ext4.h.
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2
_FILLER_NAME = "filler"


def run_command(*arguments: str | Path, input_text: str | None = None) -> None:
    subprocess.run(arguments, check=True, input=input_text, text=True)


class LoopDisk:
    """Replaces `directory` with a file system of the same contents, stored in `image_path`."""

    def __init__(self, directory: Path, image_path: Path, size_bytes: int) -> None:
        self.directory = directory
        self._image_path = image_path
        image_path.touch()
        os.truncate(image_path, size_bytes)
        run_command("mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-d", directory, image_path)
        shutil.rmtree(directory)
        directory.mkdir()
        self.mount()

    def mount(self) -> None:
        # A long commit interval and no auto_da_alloc keep ext4 from saving unsynced data.
        options = "loop,discard,commit=600,noauto_da_alloc"
        run_command("mount", "-o", options, self._image_path, self.directory)

    def unmount(self) -> None:
        run_command("umount", self.directory)

    def cut_power(self) -> None:
        """Fail all further I/O and drop all that was not synced. `unmount` and `mount` restore the disk."""
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, struct.pack("I", _EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)

    def replace_image(self) -> None:
        """Copy the unmounted image. A new mount namespace of another program may keep the old one mounted."""
        copy_path = self._image_path.with_suffix(".copy")
        run_command("cp", "--sparse=always", self._image_path, copy_path)
        copy_path.replace(self._image_path)

    def freeze(self) -> None:
        """Block every write until `unfreeze`."""
        run_command("fsfreeze", "--freeze", self.directory)

    def unfreeze(self) -> None:
        run_command("fsfreeze", "--unfreeze", self.directory)

    def fill(self, free_bytes: int) -> None:
        """Allocate all space but `free_bytes`."""
        with (self.directory / _FILLER_NAME).open("wb") as file:
            try:
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(self.directory).free - free_bytes)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise

    def free_space(self) -> None:
        (self.directory / _FILLER_NAME).unlink()
