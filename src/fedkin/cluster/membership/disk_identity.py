"""A data directory belongs to one cluster, one node index and one machine. See journal/bugs/disk-identity.md.

A machine is identified by `Member.first_generation`. A later machine of the same node may take over the
directory: its fragments are that node's, and it replaces the ledger by a peer's before it uses them.
"""

from contextlib import suppress
from pathlib import Path

import msgspec

from fedkin.cluster.config import Member, NodeConfig
from fedkin.cluster.etcd.member_state import encode_checked_json, read_checked_json
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import list_paths, write_atomically

MEMBERS_FILE_NAME = "members.1"
"""Holds the generation and the members of the checkpoint, which replace those of an older node.toml."""
IDENTITY_FILE_NAME = "members.identity.1"
"""Only on a machine that a resize has added. Release 0.5.0 erases it by its prefix, with the other files."""


class DiskIdentity(msgspec.Struct, frozen=True):
    """A log's `MembershipState` decodes as one too."""

    cluster_id: str
    node_index: int
    first_generation: int = 0


def verify_disk_identity(config: NodeConfig) -> None:
    """Raise `ConfigurationError` if the data directory is not that of `config`. It changes no file."""
    for stored in _read_identities(config):
        if stored.cluster_id != config.cluster_id:
            cause = f"its cluster_id is {stored.cluster_id}, not {config.cluster_id}"
        elif stored.node_index != config.node_index:
            cause = f"its node_index is {stored.node_index}, not {config.node_index}"
        elif stored.first_generation > config.member.first_generation:
            cause = (
                f"its machine has joined in generation {stored.first_generation}, but this node.toml "
                f"describes an earlier machine, with first_generation {config.member.first_generation}"
            )
        else:
            continue
        raise ConfigurationError(
            f"data_directory {config.data_path} belongs to another node: {cause}. It is unchanged. Use its "
            "present node.toml, or give this node an empty data_directory"
        )


def save_disk_identity(config: NodeConfig) -> None:
    """Call it once the ledger knows this machine, before it stores fragments. Raises `OSError`."""
    identity = DiskIdentity(config.cluster_id, config.node_index, config.member.first_generation)
    path = config.data_path / IDENTITY_FILE_NAME
    if identity.first_generation and _read_identity(path) != identity:
        write_atomically(path, encode_checked_json(identity))


def read_first_generation(config: NodeConfig) -> int:
    return max((each.first_generation for each in _read_identities(config)), default=0)


def read_saved_members(data_path: Path) -> tuple[int, list[Member]]:
    """Return no members if the file is unusable. The ledger has them too, and rewrites it."""
    try:
        return msgspec.json.decode(
            (data_path / MEMBERS_FILE_NAME).read_bytes(), type=tuple[int, list[Member]]
        )
    except (OSError, msgspec.DecodeError):
        return 0, []


def _read_identities(config: NodeConfig) -> list[DiskIdentity]:
    """Earlier releases write no identity file, but the logs and the saved members have the same values."""
    try:
        log_paths = list_paths(config.data_path, "etcd*")
    except OSError as error:
        raise ConfigurationError(f"cannot open data_directory {config.data_path}: {error}") from error
    paths = [config.data_path / IDENTITY_FILE_NAME, *(each / "membership" for each in log_paths)]
    identities = list(filter(None, map(_read_identity, paths)))
    for member in read_saved_members(config.data_path)[1][config.node_index :][:1]:
        identities.append(DiskIdentity(config.cluster_id, config.node_index, member.first_generation))
    return identities


def _read_identity(path: Path) -> DiskIdentity | None:
    """A damaged file states nothing."""
    with suppress(OSError, msgspec.DecodeError):
        return read_checked_json(path, DiskIdentity)
    return None
