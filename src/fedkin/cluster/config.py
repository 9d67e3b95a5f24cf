"""The configuration file of one node."""

from pathlib import Path
from typing import Literal

import msgspec

from fedkin.protocol.errors import ConfigurationError

MAX_NODE_COUNT = 31


class Member(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The addresses of one node."""

    host: str
    http_port: int
    peer_port: int
    etcd_client_port: int
    etcd_peer_port: int


class TlsFiles(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    ca_file: str
    certificate_file: str
    key_file: str


class NodeConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    format_version: Literal[1]
    cluster_id: str
    node_index: int
    members: list[Member]
    data_directory: str
    admin_token_hash: str
    peer_secret: str
    listen_host: str | None = None
    """The address to bind. The default is the member's `host`."""
    tls: TlsFiles | None = None
    cache_bytes: int | None = None
    """Limit of the slice cache. The default is half of the machine's memory."""
    disk_reserve_bytes: int = 2**30
    """Free space below which the node stores no new upload."""
    max_fragment_bytes: int | None = None
    """Limit of the segment files' total size, in addition to `disk_reserve_bytes`."""
    scrub_bytes_per_s: int = 8 * 2**20

    def __post_init__(self) -> None:
        if self.node_count % 2 == 0 or self.node_count > MAX_NODE_COUNT:
            raise ValueError(f"members has {self.node_count} entries, expected an odd number up to 31")
        if not 0 <= self.node_index < self.node_count:
            raise ValueError(f"node_index {self.node_index} is outside 0 to {self.node_count - 1}")

    @property
    def node_count(self) -> int:
        return len(self.members)

    @property
    def member(self) -> Member:
        return self.members[self.node_index]

    @property
    def data_path(self) -> Path:
        return Path(self.data_directory)

    def get_endpoint(self, node_index: int) -> str:
        member = self.members[node_index]
        return f"{'https' if self.tls else 'http'}://{member.host}:{member.http_port}"


def load_config(path: Path) -> NodeConfig:
    try:
        return msgspec.toml.decode(path.read_bytes(), type=NodeConfig)
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigurationError(f"cannot load the node configuration {path}: {error}") from error
