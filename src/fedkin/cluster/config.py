"""The configuration file of one node."""

import ipaddress
import os
import socket
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedkin.ledger.placement.configuration import Configuration, create_configuration
from fedkin.object_store import normalize_store_url
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.members import Host, Port
from fedkin.protocol.members import Member as Member
from fedkin.protocol.messages import MAX_NODE_COUNT

_MAX_BYTES = 2**62

Text = Annotated[str, msgspec.Meta(min_length=1)]
PositiveBytes = Annotated[int, msgspec.Meta(ge=1, le=_MAX_BYTES)]

ETCD_TLS_FILE_NAME = "etcd-tls.toml"
"""Holds `etcd_tls` beside a file of format 1, which so stays readable for the release that wrote it."""

SECRETS_FILE_NAME = "secrets.toml"
"""Supplies the `SECRET_FIELD_NAMES` if the node.toml beside it has none of them."""
SECRET_FIELD_NAMES = ("admin_token_hash", "peer_secret")


class TlsFiles(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    ca_file: Text
    certificate_file: Text
    key_file: Text


class NodeConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    format_version: Literal[1, 2, 3]
    cluster_id: Text
    node_index: int
    members: list[Member]
    generation: Annotated[int, msgspec.Meta(ge=0)] = 0
    """The generation that `members` describes. In any other, they only serve to reach the first peers."""
    data_directory: Text
    """In a file, this path and those in `tls` and `etcd_tls` are relative to the file's directory."""
    admin_token_hash: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")]
    peer_secret: Text
    listen_host: Host | None = None
    """The address to bind. The default is the member's `host`, or all interfaces if `host` is a name that
    only this machine resolves to a loopback address."""
    public_endpoint: Annotated[str, msgspec.Meta(pattern=r"^https?://[][A-Za-z0-9.:_-]+\Z")] | None = None
    """The URL of a load balancer. Clients are then told this endpoint instead of the nodes' own."""
    # See journal/monitoring.md.
    monitoring_port: Port | None = None
    """A further port for health checks and `/metrics` alone, where an overload declines no TLS handshake.
    It is off because it needs a free port. Set it if many clients do not use the library."""
    tls: TlsFiles | None = None
    etcd_tls: TlsFiles | None = None
    """In a cluster without `tls`, the certificate that keeps other local users out of etcd."""
    replaces_cluster: bool = False
    """Set by `cluster init --replaces`. Clients of a federation that is not restored yet retry."""
    replaced_endpoints: list[Text] = []
    """Set by `cluster init --replaces`. Without an archive, `resume` asks these nodes whether they serve."""
    archive: Text | None = None
    """A directory that all nodes share, or an S3 URL. A relative path starts at the file's directory."""
    archive_interval_s: Annotated[float, msgspec.Meta(ge=0.1, le=60)] = 2.0
    """Time between two writes of the cluster's progress to the archive. A take-over waits for three."""
    cache_bytes: PositiveBytes | None = None
    """Limit of the slices that the node keeps in memory. The default is half of the machine's memory, or of
    the cgroup's limit if that is lower."""
    max_stale_read_s: Annotated[float, msgspec.Meta(ge=0)] = 60.0
    """Time without a quorum after which the node serves no stale model. It may have missed a revocation."""
    disk_reserve_bytes: Annotated[int, msgspec.Meta(ge=0, le=_MAX_BYTES)] = 2**30
    """Free space below which the node stores no new upload."""
    max_fragment_bytes: PositiveBytes | None = None
    """Limit of the segment files' total size, in addition to `disk_reserve_bytes`."""
    scrub_bytes_per_s: PositiveBytes = 8 * 2**20
    client_rate_per_s: Annotated[float, msgspec.Meta(gt=0, le=1e12)] = 50.0
    """Sustained limit of one client's requests to this node."""
    client_upload_bytes_per_day: PositiveBytes = 8 * 2**30
    """Limit of one client's uploads to this node, so that a client in a tight loop cannot fill the disks."""
    client_timeout_s: Annotated[float, msgspec.Meta(ge=1, le=3600)] = 30.0
    """Time after which a client that sends no request or reads nothing of a response is disconnected."""
    max_admitted_bytes: Annotated[int, msgspec.Meta(ge=2**20, le=_MAX_BYTES)] = 2**30
    """Limit of the bodies and responses of the HTTP requests in progress."""
    election_timeout_ms: Annotated[int, msgspec.Meta(ge=100, le=50_000)] = 500
    """Time without a heartbeat after which etcd elects a new leader. Keep it above 3 disk syncs. All
    timeouts towards etcd scale with it. With zones, etcd gets at least 10 measured round trips, up to 1 s."""
    etcd_quota_bytes: Annotated[int, msgspec.Meta(ge=2**20, le=_MAX_BYTES)] = 8 * 2**30
    """Size of etcd's database at which it refuses appends until the log is trimmed."""

    def __post_init__(self) -> None:
        if self.node_count % 2 == 0 or self.node_count > MAX_NODE_COUNT:
            raise ValueError(
                f"members has {self.node_count} entries, expected an odd number up to {MAX_NODE_COUNT}"
            )
        if not 0 <= self.node_index < self.node_count:
            raise ValueError(f"node_index {self.node_index} is outside 0 to {self.node_count - 1}")
        create_configuration(self.members)
        addresses = [member.get_address(port) for member in self.members for port in member.ports]
        if duplicates := [address for address in addresses if addresses.count(address) > 1]:
            raise ValueError(f"members uses the address {duplicates[0]} more than once")
        if self.monitoring_port in self.member.ports:
            raise ValueError(f"monitoring_port {self.monitoring_port} is one of the node's ports in members")
        if self.tls and self.public_endpoint and not self.public_endpoint.startswith("https:"):
            raise ValueError(f"public_endpoint {self.public_endpoint!r} must use https in a cluster with TLS")
        if self.tls is None:
            for host in [self.bind_host, *(member.host for member in self.members)]:
                if not is_loopback(host):
                    raise ValueError(f"host {host!r} is not a loopback address, so the tls table is required")

    @property
    def node_count(self) -> int:
        return len(self.members)

    @property
    def configuration(self) -> Configuration:
        return create_configuration(self.members)

    @property
    def member(self) -> Member:
        return self.members[self.node_index]

    @property
    def bind_host(self) -> str:
        return self.listen_host or self.member.host

    @property
    def url_scheme(self) -> str:
        return "https" if self.tls else "http"

    @property
    def certificate_files(self) -> TlsFiles | None:
        """The files that etcd uses. A node derives its own if a cluster of format 1 has none."""
        return self.tls or self.etcd_tls

    @property
    def etcd_url_scheme(self) -> str:
        return "https" if self.certificate_files else "http"

    @property
    def data_path(self) -> Path:
        return Path(self.data_directory)

    def get_endpoint(self, node_index: int) -> str:
        member = self.members[node_index]
        return f"{self.url_scheme}://{member.get_address(member.http_port)}"

    def get_etcd_peer_url(self, node_index: int) -> str:
        member = self.members[node_index]
        return f"{self.etcd_url_scheme}://{member.get_address(member.etcd_peer_port)}"


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def choose_listen_host(config: NodeConfig) -> str:
    """Return the address to bind, on the node's own machine.

    Debian and Ubuntu map a machine's own name to 127.0.1.1 in /etc/hosts, where no other machine reaches it.
    If another member's host is a loopback address too, the nodes share this machine and may share ports.
    """
    host = config.member.host
    if config.listen_host or is_loopback(host) or not _resolves_to_loopback(host):
        return config.bind_host
    if any(_resolves_to_loopback(member.host) for member in config.members if member.host != host):
        return host
    return "::" if socket.has_dualstack_ipv6() else "0.0.0.0"


def _resolves_to_loopback(host: str) -> bool:
    try:
        return any(is_loopback(str(address[0])) for *_, address in socket.getaddrinfo(host, None))
    except (socket.gaierror, UnicodeError):
        return False


def read_config_file(path: Path) -> NodeConfig:
    """Read a node's configuration as it is stored, with relative paths."""
    try:
        fields = msgspec.toml.decode(path.read_text("utf-8-sig"))
        secrets_path = path.with_name(SECRETS_FILE_NAME)
        if fields.keys().isdisjoint(SECRET_FIELD_NAMES) and secrets_path.exists():
            fields = msgspec.toml.decode(secrets_path.read_text("utf-8-sig")) | fields
        if fields.get("format_version") == 1:
            fields.pop("worker_count", None)  # Release 0.1.0 wrote it for local clusters.
            if (etcd_tls_path := path.with_name(ETCD_TLS_FILE_NAME)).exists():
                fields["etcd_tls"] = msgspec.toml.decode(etcd_tls_path.read_text("utf-8-sig"))
        return msgspec.convert(fields, NodeConfig)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise ConfigurationError(
            f"cannot load the node configuration {path} (expected a node.toml from 'fedkin cluster'): {error}"
        ) from error


def load_config(path: Path) -> NodeConfig:
    """Read a node's configuration and make its paths absolute."""
    config, directory = read_config_file(path), path.absolute().parent
    tls, etcd_tls = (
        files and TlsFiles(*(str(directory / name) for name in msgspec.structs.astuple(files)))
        for files in (config.tls, config.etcd_tls)
    )
    data_directory = str(directory / config.data_directory)
    archive = config.archive and resolve_archive_url(config.archive, directory)
    return msgspec.structs.replace(
        config, data_directory=data_directory, tls=tls, etcd_tls=etcd_tls, archive=archive
    )


def resolve_archive_url(url: str, directory: Path) -> str:
    return normalize_store_url(url if "://" in url else directory / os.path.expanduser(url))
