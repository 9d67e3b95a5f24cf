"""A state directory that was rolled back states no version floor until the cluster has confirmed it."""

import errno
import shutil
import subprocess
import sys

import pytest

from fedkin.client.sync import stamp
from fedkin.client.sync.state import StateDirectory

PRINT_CONFIRMATION = """
import asyncio, pathlib, sys
from fedkin.client.sync.state import StateDirectory
async def main():
    async with (directory := StateDirectory(pathlib.Path(sys.argv[1]), "f", "a")).lock(5):
        print(directory.is_confirmed)
asyncio.run(main())
"""


async def create_confirmed_directory(path):
    async with (directory := StateDirectory(path, "f", "a")).lock(5):
        await directory.update(version=1)
        directory.confirm()
    return directory


async def is_confirmed(directory):
    async with directory.lock(5):
        return directory.is_confirmed


@pytest.mark.parametrize("has_table", [True, False])
@pytest.mark.parametrize("is_copy_confirmed", [True, False])
async def test_rolled_back_state_directory_states_no_version_floor(
    tmp_path, monkeypatch, has_table, is_copy_confirmed
):
    """Like the rollback of a file system, renaming a directory keeps its inodes and change times."""
    if not has_table:
        monkeypatch.setattr(stamp, "TABLE_DIRECTORY", tmp_path / "missing")
    directory = await create_confirmed_directory(tmp_path / "state")
    assert await is_confirmed(directory)
    shutil.move(tmp_path / "state", tmp_path / "snapshot")
    shutil.copytree(tmp_path / "snapshot", tmp_path / "state")
    async with directory.lock(5):
        if is_copy_confirmed:
            directory.confirm()
        await directory.update(version=3)
    shutil.rmtree(tmp_path / "state")
    shutil.move(tmp_path / "snapshot", tmp_path / "state")
    assert not await is_confirmed(StateDirectory(tmp_path / "state", "f", "a"))
    assert not await is_confirmed(directory)


async def test_process_with_an_empty_environment_finds_the_stamp_through_a_symbolic_link(tmp_path):
    await create_confirmed_directory(tmp_path / "state")
    (tmp_path / "link").symlink_to(tmp_path / "state")
    command = [sys.executable, "-c", PRINT_CONFIRMATION, tmp_path / "link"]
    assert subprocess.check_output(command, env={}, text=True) == "True\n"


async def test_running_client_stays_confirmed_if_the_table_is_full_or_deleted(tmp_path, monkeypatch):
    """PyTorch's data loaders fill a container's /dev/shm, and systemd empties it at a logout."""

    def raise_no_space(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(stamp, "TABLE_DIRECTORY", tmp_path)
    directory = await create_confirmed_directory(tmp_path / "state")
    next(tmp_path.glob("fedkin-stamps-*")).unlink()
    assert await is_confirmed(directory)
    assert not await is_confirmed(StateDirectory(tmp_path / "state", "f", "a"))
    monkeypatch.setattr("os.pwrite", raise_no_space)
    assert await is_confirmed(await create_confirmed_directory(tmp_path / "other"))
