"""A node's files of each generation: its logs, its members, and the marker of a removed node."""

import os
import re
import secrets
import shutil
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.member_state import get_etcd_directory, lock_data_directory, write_bootstrap_state
from fedkin.cluster.etcd.version import find_etcd
from fedkin.cluster.membership.disk_identity import (
    IDENTITY_FILE_NAME,
    MEMBERS_FILE_NAME,
    read_first_generation,
    read_saved_members,
)
from fedkin.ledger.placement.configuration import Configuration
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import can_allocate, create_directory, list_paths, sync_directory, write_atomically

_FOUNDER_FILE_NAME = "founder-id.1"
_ERASURE_FILE_NAME = "erasing.1"
"""Exists during an erasure. It is empty, so it needs no space."""
_REMOVAL_FILE_NAME = "removed.1"
"""Holds the `Member.first_generation` of the removed machine. Each 1 is a format version."""
_BALLAST_FILE_NAME = "ballast"
_BALLAST_BYTES = 12 * 2**20
"""Enough for the write-ahead logs of the ledger and the embedded log."""
_DATA_PREFIXES = ("ledger", "segments", "fragments")
_ERASED_NAME = re.compile(
    r"etcd(-\d+)?|ledger(\.sqlite(-\w+)*|-history)|segments|fragments|snapshots|damaged|ballast"
    r"|(trim-bound|retired-leases|scrub-(position|end)|purged-(count|segments))\.\d+|upload-quota\.json"
)


def apply_saved_members(config: NodeConfig) -> NodeConfig:
    """Return `config` with the members of the last resize that the data directory knows."""
    generation, members = read_saved_members(config.data_path)
    if generation <= config.generation:
        return config
    try:
        saved = replace(config, generation=generation, members=members)
        saved.__post_init__()
    except ValueError:
        return config
    return saved if saved.member.first_generation == config.member.first_generation else config


def save_members(config: NodeConfig, configuration: Configuration) -> None:
    """Call it once the checkpoint has `configuration`."""
    with suppress(OSError):
        content = msgspec.json.encode((configuration.generation, configuration.members))
        write_atomically(config.data_path / MEMBERS_FILE_NAME, content)


def prepare_data_directory(config: NodeConfig) -> None:
    """Lock the directory. Raises `ConfigurationError` if a resize has removed the node."""
    if config.node_count > 1:
        find_etcd()  # Before any file is written, since bootstrap needs an empty data directory.
    lock_data_directory(config)
    if (config.data_path / _ERASURE_FILE_NAME).exists():
        _complete_erasure(config, read_first_generation(config))
    if (path := config.data_path / _REMOVAL_FILE_NAME).exists():
        if any(each.name.startswith(_DATA_PREFIXES) for each in _list_erased_paths(config)):
            raise ConfigurationError(
                f"data_directory {config.data_path} has both data and {path.name}, the marker of a removed "
                "node. If the data is a restored copy, delete the marker. Otherwise empty the directory"
            )
        _complete_erasure(config, 0)  # A thread may have written a file while the node exited.
        if path.read_bytes() == b"%d" % config.member.first_generation:
            raise ConfigurationError(
                f"a resize has removed node {config.node_index} and erased its data: disable its service. "
                f"If this node.toml is that of a new resize or cluster, delete {path}"
            )
        path.unlink()
        sync_directory(config.data_path)
    if config.node_count == 1:
        _update_ballast(config.data_path / _BALLAST_FILE_NAME)


def _update_ballast(path: Path) -> None:
    """A start must write, and no peer serves a single node's reads. So it keeps space for a full disk."""
    with suppress(OSError):
        if not can_allocate(path.parent, _BALLAST_BYTES):
            path.unlink()
            sync_directory(path.parent)  # ext4 reuses the blocks only after the commit.
        else:
            create_ballast(path.parent)


def create_ballast(data_path: Path) -> None:
    with suppress(OSError):
        path = data_path / _BALLAST_FILE_NAME
        if not path.exists() and can_allocate(path.parent, 2 * _BALLAST_BYTES):
            with path.open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, _BALLAST_BYTES)


def erase_data_directory(config: NodeConfig) -> None:
    """The next start completes an interrupted erasure."""
    # On a full disk, even an empty file may not fit. A node without segments learns of its removal again.
    if (segments_path := config.data_path / "segments").exists():
        _remove_directory(segments_path)
    (config.data_path / _ERASURE_FILE_NAME).touch()
    sync_directory(config.data_path)
    _complete_erasure(config, config.member.first_generation)


def _complete_erasure(config: NodeConfig, first_generation: int) -> None:
    for path in _list_erased_paths(config):
        _remove_directory(path) if path.is_dir() else path.unlink(missing_ok=True)
    if not (path := config.data_path / _REMOVAL_FILE_NAME).exists():
        write_atomically(path, b"%d" % first_generation)
    for name in (MEMBERS_FILE_NAME, IDENTITY_FILE_NAME, _ERASURE_FILE_NAME):
        (config.data_path / name).unlink(missing_ok=True)
        sync_directory(config.data_path)


def _list_erased_paths(config: NodeConfig) -> list[Path]:
    """The directory may also hold the operator's files. An emptied link or mount point is not listed."""
    return [
        path
        for path in config.data_path.iterdir()
        if _ERASED_NAME.fullmatch(path.name) and not _is_emptied_volume(path)
    ]


def _is_emptied_volume(path: Path) -> bool:
    is_volume = path.is_dir() and (path.is_symlink() or path.is_mount())
    return is_volume and all(each.name == "lost+found" for each in path.iterdir())


def _remove_directory(directory: Path) -> None:
    """A symbolic link or a mount point is only emptied."""
    if not (directory.is_symlink() or directory.is_mount()):
        shutil.rmtree(directory)
        return
    for path in directory.iterdir():
        if path.name != "lost+found":
            _remove_directory(path) if path.is_dir() else path.unlink(missing_ok=True)
    sync_directory(directory)


def create_founder(config: NodeConfig) -> str:
    """Prepare a bootstrap, and return its id. The member may start only once the ledger has that id."""
    directory = get_etcd_directory(config)
    if not (path := directory / _FOUNDER_FILE_NAME).exists():
        create_directory(directory, 0o700)
        write_atomically(path, secrets.token_hex(8).encode())
    write_bootstrap_state(config)
    return path.read_text()


def verify_founder(config: NodeConfig, founder_id: str) -> None:
    """Discard a bootstrap unless the ledger has its id: an earlier disk of this node may have voted."""
    directory = get_etcd_directory(config)
    with suppress(FileNotFoundError):
        if (directory / _FOUNDER_FILE_NAME).read_text() != founder_id:
            (directory / "membership").unlink(missing_ok=True)
            shutil.rmtree(directory)
    if config.node_count == 1 and not (directory / "membership").exists():
        write_bootstrap_state(config)  # An embedded log has no votes, and is empty until the seal.


def remove_unused_logs(config: NodeConfig, last_generation: int, used_generations: Collection[int]) -> None:
    for path in list_paths(config.data_path, "etcd*"):
        number = "0" if path.name == "etcd" else path.name.removeprefix("etcd-")
        if number.isdecimal() and int(number) <= last_generation and int(number) not in used_generations:
            _remove_directory(path)
            sync_directory(config.data_path)
