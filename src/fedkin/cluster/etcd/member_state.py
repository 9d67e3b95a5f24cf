"""What a node's disk says about its etcd member, and about the disks of its peers."""

import asyncio
import errno
import os
import zlib
from pathlib import Path
from typing import Literal, NamedTuple, TypeVar

import msgspec
import structlog

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.version import EtcdVersion
from fedkin.cluster.network.frames import PROTOCOL_VERSION
from fedkin.cluster.quorum_check import is_ledger_served_by_peers
from fedkin.ledger.placement.configuration import describe_slice_change
from fedkin.ledger.placement.grid import assign_slices_by_index
from fedkin.protocol.concurrency import ThreadPool
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.file_lock import FileLock
from fedkin.protocol.files import create_directory, remove_temporary_files, write_atomically

DiskVersion = tuple[int, int]
"""(generation, counter). The generation is the Raft index at which the member was added. The counter
rises at every start and every second. A disk whose version is below what a peer saw was rolled back."""

Phase = Literal["bootstrap", "member", "replace"]
ValueT = TypeVar("ValueT")

_logger = structlog.get_logger()


class Founder(NamedTuple):
    """A copied disk with which a timeline began."""

    copy_id: str
    disk_version: DiskVersion


class Timeline(msgspec.Struct, frozen=True):
    """A run of the cluster that begins with a bootstrap, or with a quorum of copied disks."""

    id: str
    """Empty if the timeline began before release 0.4.0."""
    parent_id: str | None = None
    """The timeline in which the copies were taken. None after a bootstrap."""
    founders: dict[int, Founder] = {}
    """By node index."""
    min_term: int = 0
    """A Raft term that no member of the parent timeline can have reached: the Unix time in milliseconds."""
    last_raft_entry: tuple[int, int] | None = None
    """(term, index). The log of any leader that the founders elect is at least this current. None if fewer
    than a quorum of them have a log."""


class MembershipState(msgspec.Struct, kw_only=True):
    format_version: Literal[1, 2, 3] = 3
    """Version 1 has no `protocol_version`, and no patch numbers in `etcd_versions`. Version 2 has no
    `timeline`, whose key in the file is `history`."""
    cluster_id: str
    node_index: int
    phase: Phase
    """`bootstrap`: may found the cluster.

    `member`: etcd's data is in use. `replace`: it must never be used.
    """
    incarnation: int = 0
    """The generation that followed the last empty or old disk, or 0 until there is one."""
    etcd_peer_url: str = ""
    disk_versions: list[DiskVersion]
    """The highest version seen of each node's disk, including this one."""
    etcd_versions: dict[int, EtcdVersion] = {}
    """By node index, the release that was last started on that version of the node's disk, if it is known."""
    protocol_version: int = 0
    """That of the node that wrote this file, or 0 for a release before 0.3.0."""
    timeline: Timeline | None = msgspec.field(default=None, name="history")
    """None until an empty disk has founded or adopted one."""
    may_resume_member: bool = False
    """Whether the phase is `replace` by the decision of a release that needed no quorum for it, or only
    because the disk was late for a timeline of copies."""
    slice_by_node: tuple[int, ...] = ()
    """With which the log in this directory is applied. The default is that of a cluster without zones."""

    def abandon_member(self) -> None:
        if self.phase == "bootstrap":
            self.etcd_peer_url = ""  # The marker's URL need not be one that the node's member has had.
        self.phase = "replace"


_data_directory_locks: list[FileLock] = []
"""A lock ends with its last reference."""


def get_etcd_directory(config: NodeConfig) -> Path:
    """The state file is stored beside etcd's data, so that losing or restoring one affects the other."""
    return config.data_path / (f"etcd-{config.generation}" if config.generation else "etcd")


def lock_data_directory(config: NodeConfig) -> None:
    """Create the data directory if it is missing, and keep other processes out of it until this one exits."""
    try:
        create_directory(config.data_path, 0o700)
        if not (lock := FileLock.try_acquire(config.data_path)):
            raise ConfigurationError(f"data_directory {config.data_path} is in use by another node")
        _data_directory_locks.append(lock)
    except OSError as error:
        raise ConfigurationError(f"cannot open data_directory {config.data_path}: {error}") from error
    if not os.access(config.data_path, os.W_OK, effective_ids=True):
        raise ConfigurationError(f"data_directory {config.data_path} is not writable by user {os.geteuid()}")


def list_data_names(config: NodeConfig) -> list[str]:
    return sorted(path.name for path in config.data_path.iterdir() if path.name != "lost+found")


def write_bootstrap_marker(config: NodeConfig) -> None:
    """Permit the node to found the cluster, once."""
    if config.generation:
        raise ConfigurationError(
            f"node {config.node_index} belongs to a resized cluster: start it without bootstrapping it"
        )
    try:
        create_directory(config.data_path, 0o700)
        if names := list_data_names(config):
            raise ConfigurationError(
                f"data_directory {config.data_path} is not empty (it holds {names[0]!r}): "
                "only a node of a new cluster is bootstrapped. If the cluster has never had a quorum, "
                "stop the node, empty that directory and repeat this command"
            )
        write_bootstrap_state(config)
    except OSError as error:
        raise ConfigurationError(f"cannot prepare data_directory {config.data_path}: {error}") from error


def write_bootstrap_state(config: NodeConfig) -> None:
    """A second use for one node and generation could make its member vote twice. Raises `OSError`."""
    state = _create_empty_state(config)
    state.phase, state.incarnation = "bootstrap", 1
    state.etcd_peer_url = config.get_etcd_peer_url(config.node_index)
    state.disk_versions[config.node_index] = (1, 0)
    _write_state(_get_state_path(config), _encode_state(state))


def read_protocol_version(config: NodeConfig) -> int:
    """Return the protocol version of the release that last ran on the data directory, or 0 if unknown."""
    state = _read_state(config)
    return state.protocol_version if state else 0


class StateFile:
    """The node's `MembershipState`. A missing or corrupt file gives the state of an empty disk."""

    def __init__(self, config: NodeConfig) -> None:
        self._path = _get_state_path(config)
        self._lock = asyncio.Lock()
        # One thread, so that the write of a cancelled `save` cannot overtake a later one.
        self._writer = ThreadPool(1, "membership-state")
        self._saved_content = b""
        remove_temporary_files(self._path.parent)
        self.state = _read_state(config) or _create_empty_state(config)
        found = (self.state.cluster_id, self.state.node_index, len(self.state.disk_versions))
        expected = (config.cluster_id, config.node_index, config.node_count)
        if found != expected:
            raise ConfigurationError(
                f"data_directory {config.data_path} belongs to another node: its "
                f"(cluster_id, node_index, node count) is {found}, expected {expected}"
            )
        stored_slices = self.state.slice_by_node or assign_slices_by_index(config.node_count)
        if stored_slices != (slices := config.configuration.slice_by_node):
            raise ConfigurationError(
                f"data_directory {config.data_path}: {describe_slice_change(stored_slices, slices)}"
            )
        has_run = self.state.phase == "member" or self.state.disk_versions[config.node_index] > (1, 0)
        if self.state.format_version < 3 and has_run:
            self.state.timeline = Timeline("")
            self.state.may_resume_member = self.state.phase == "replace"

    async def save(self) -> None:
        """Sync the current state to disk. Raises `OSError`."""
        async with self._lock:
            content = _encode_state(self.state)
            if content != self._saved_content:
                self._saved_content = b""
                await asyncio.get_running_loop().run_in_executor(
                    self._writer, _write_state, self._path, content
                )
                self._saved_content = content


def _get_state_path(config: NodeConfig) -> Path:
    return get_etcd_directory(config) / "membership"


def _create_empty_state(config: NodeConfig) -> MembershipState:
    return MembershipState(
        cluster_id=config.cluster_id,
        node_index=config.node_index,
        phase="replace",
        disk_versions=[(0, 0)] * config.node_count,
        slice_by_node=config.configuration.slice_by_node,
    )


def encode_checked_json(value: object) -> bytes:
    body = msgspec.json.encode(value)
    return b"%08x %s" % (zlib.crc32(body), body)


def read_checked_json(path: Path, value_type: type[ValueT]) -> ValueT | None:
    """Return None if the file differs from its checksum. Raises `OSError` and `msgspec.DecodeError`."""
    checksum, _, body = path.read_bytes().partition(b" ")
    return msgspec.json.decode(body, type=value_type) if checksum == b"%08x" % zlib.crc32(body) else None


def _encode_state(state: MembershipState) -> bytes:
    return encode_checked_json(
        msgspec.structs.replace(state, format_version=3, protocol_version=PROTOCOL_VERSION)
    )


def _write_state(path: Path, content: bytes) -> None:
    create_directory(path.parent, 0o700)
    write_atomically(path, content)


def _read_state(config: NodeConfig) -> MembershipState | None:
    path = _get_state_path(config)
    try:
        if state := read_checked_json(path, MembershipState):
            return state
        _logger.error("membership_state_corrupt", path=str(path))
    except FileNotFoundError:
        pass
    except (OSError, msgspec.DecodeError) as error:
        # A bad sector is handled as a wrong checksum is. The error may be temporary, so that needs a quorum.
        if not (isinstance(error, OSError) and error.errno == errno.EIO and config.node_count > 1):
            raise ConfigurationError(f"cannot read {path}: {error}") from error
        if not is_ledger_served_by_peers(config):
            raise ConfigurationError(
                f"cannot read {path}: {error}. Start this node again once the file is readable, or the other "
                "nodes have a quorum"
            ) from error
        _logger.error("membership_state_corrupt", path=str(path), error=str(error))
    return None
