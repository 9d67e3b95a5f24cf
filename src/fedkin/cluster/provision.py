"""Writes a cluster directory: admin.toml, the CA, and one directory per node to copy to its machine."""

import re
import secrets
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from fedkin.cluster.config import (
    ETCD_TLS_FILE_NAME,
    Member,
    NodeConfig,
    is_loopback,
    load_config,
    read_config_file,
    resolve_archive_url,
)
from fedkin.cluster.network.tls import (
    KeyPair,
    create_authority,
    get_cluster_host_name,
    get_host_names,
    issue_certificate,
    verify_issuance,
)
from fedkin.ledger.placement.configuration import describe_slice_change
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import create_directory, write_atomically
from fedkin.protocol.members import Host
from fedkin.protocol.names import generate_token, hash_token
from fedkin.protocol.resize import ResizeStatus

_TLS_FILES = {"ca_file": "ca.pem", "certificate_file": "certificate.pem", "key_file": "key.pem"}


def create_member(host: str, first_port: int, zone: str | None = None) -> Member:
    """Return a member with four consecutive ports."""
    try:
        values = [host, *range(first_port, first_port + 4), zone, 0]
        return msgspec.convert(dict(zip(Member.__struct_fields__, values, strict=True)), Member)
    except msgspec.ValidationError as error:
        raise ConfigurationError(f"invalid address {host!r} with first port {first_port}: {error}") from error


class ClusterDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self.admin_path = self.path / "admin.toml"

    def get_config_path(self, node_index: int) -> Path:
        return self.path / f"node-{node_index}" / "node.toml"

    def load_configs(self) -> list[NodeConfig]:
        node_count = load_config(self.get_config_path(0)).node_count
        return [load_config(self.get_config_path(index)) for index in range(node_count)]

    def load_admin_file(self) -> dict[str, Any]:
        return _read_toml(self.admin_path)

    def load_authority(self) -> KeyPair:
        return KeyPair(_read_text(self.path / "ca.pem"), _read_text(self.path / "ca-key.pem"))

    def create(
        self,
        members: Sequence[Member],
        *,
        tls: bool,
        extra_names: Sequence[str] = (),
        node_settings: Mapping[str, Any] | None = None,
        authority: KeyPair | None = None,
    ) -> None:
        """Generate the secrets and write all files.

        No node can found the cluster until it is bootstrapped.
        """
        if self.admin_path.exists() or self.get_config_path(0).exists():
            raise ConfigurationError(f"{self.path} already holds a cluster: choose another directory")
        _validate_names(extra_names)
        cluster_id, admin_token = secrets.token_hex(8), generate_token()
        has_certificates = tls or len(members) > 1
        common_fields = {
            "format_version": 3,
            "cluster_id": cluster_id,
            "data_directory": "data",
            "admin_token_hash": hash_token(admin_token),
            "peer_secret": secrets.token_urlsafe(32),
            "members": msgspec.to_builtins(members),
            **({"tls" if tls else "etcd_tls": _TLS_FILES} if has_certificates else {}),
            **(node_settings or {}),
        }
        configs = [_convert_config({**common_fields, "node_index": i}) for i in range(max(1, len(members)))]
        admin_fields = {
            "format_version": 1,
            **_get_endpoint_fields(configs[0]),
            "admin_token": admin_token,
        }
        # Without this name, etcd would accept every certificate that an existing CA has issued.
        cluster_names = (
            [get_cluster_host_name(configs[0])] if authority or configs[0].replaces_cluster else []
        )
        if authority:
            verify_issuance(authority, _list_certificate_names(configs[0], [*extra_names, *cluster_names]))
        if has_certificates:
            authority = authority or create_authority(cluster_id)
            admin_fields |= {"ca_certificate": authority.certificate} if tls else {}
            self._write_authority(authority)
        for config in configs:
            self._write_config(config)
            if has_certificates:
                self._write_certificate(config, [*extra_names, *cluster_names])
        write_secret(self.admin_path, msgspec.toml.encode(admin_fields))

    def update_settings(self, node_settings: Mapping[str, Any]) -> None:
        """Change `NodeConfig` fields in every node's file."""
        paths = [self.get_config_path(config.node_index) for config in self.load_configs()]
        stored_fields = [msgspec.to_builtins(read_config_file(path)) for path in paths]
        if "archive" in node_settings:
            node_settings = {**node_settings, "format_version": 3}
        for config in [_convert_config({**fields, **node_settings}) for fields in stored_fields]:
            self._write_config(config)

    def create_archive_directory(self, url: str, members: Sequence[Member]) -> None:
        """Create a directory archive if the nodes run on this machine. Nodes never do: it may be a mount."""
        if "://" not in url and all(is_loopback(member.host) for member in members):
            path = Path(resolve_archive_url(url, self.get_config_path(0).parent))
            try:
                create_directory(path, 0o700)
            except OSError as error:
                raise ConfigurationError(f"cannot create the archive {path}: {error}") from error

    def enable_etcd_tls(self) -> None:
        """Add `etcd_tls` and its files to a stopped cluster. It may be interrupted and repeated."""
        configs = self.load_configs()
        if not (self.path / "ca.pem").exists():
            self._write_authority(create_authority(configs[0].cluster_id))
        for config in configs:
            self._write_certificate(config, ())
        self.update_settings({"etcd_tls": _TLS_FILES})

    def renew_certificates(self, extra_names: Sequence[str] = ()) -> None:
        """Give every node a new key and certificate, for its present names and `extra_names`."""
        _validate_names(extra_names)
        configs = self.load_configs()
        self._verify_issuance(configs[0], [*self._get_host_names(configs[0]), *extra_names])
        for config in configs:
            self._write_certificate(config, [*self._get_host_names(config), *extra_names])

    def move_node(self, node_index: int, member: Member) -> None:
        """Record a new address for one node in all files. A `member` without a zone keeps its zone."""
        configs = self.load_configs()
        if not 0 <= node_index < len(configs):
            raise ConfigurationError(f"node index {node_index} is outside 0 to {len(configs) - 1}")
        old_config, members = configs[node_index], list(configs[0].members)
        members[node_index] = msgspec.structs.replace(
            member,
            zone=member.zone or old_config.member.zone,
            first_generation=old_config.member.first_generation,
        )
        fields = {**msgspec.to_builtins(old_config), "members": msgspec.to_builtins(members)}
        self._verify_issuance(_convert_config(fields))
        slices = [each.configuration.slice_by_node for each in (old_config, _convert_config(fields))]
        if slices[0] != slices[1]:
            raise ConfigurationError(f"cannot move node {node_index}: {describe_slice_change(*slices)}")
        self.update_settings({"members": msgspec.to_builtins(members)})
        new_config = load_config(self.get_config_path(node_index))
        if new_config.certificate_files:
            self._write_certificate(new_config, self._get_host_names(old_config)[1:])
        self._write_endpoints(new_config)

    def validate_members(self, members: Sequence[Member]) -> None:
        """Raises `ConfigurationError` unless this directory can provision `members`."""
        self._verify_issuance(self._create_config(0, members, 0))

    def write_new_nodes(self, status: ResizeStatus) -> dict[int, Path]:
        """Write the files of the machines that a running resize adds, and return each one's node.toml."""
        paths, generation = {}, status.last_generation
        for index, member in enumerate(status.target_members):
            if member.first_generation != generation:
                continue
            is_replacement = index < len(status.members) and status.step != "sealed"
            path = self._get_replacement_path(index, member)
            path = paths[index] = path if is_replacement or path.exists() else self.get_config_path(index)
            stored = read_config_file(path) if path.exists() else None
            if not stored or (stored.generation, stored.members) != (generation, status.target_members):
                self._write_new_node(self._create_config(index, status.target_members, generation), path)
        return paths

    def write_members(self, status: ResizeStatus) -> None:
        """Record the current members in all files. Node 0 is last, since its file names the others."""
        changes = {"format_version": 3, "generation": status.generation, "members": status.members}
        for index, member in reversed(list(enumerate(status.members))):
            path = self.get_config_path(index)
            if (
                path.exists()
                and (config := read_config_file(path)).member.first_generation == member.first_generation
            ):
                has_other_host = config.member.host != member.host
                config = _convert_config(msgspec.to_builtins(replace(config, **changes)))
                if has_other_host:
                    self._write_node_certificate(config, path)
            else:
                config = self._create_config(index, status.members, status.generation)
                # A replacement that runs on this machine keeps its data where it was started.
                directory = self._get_replacement_path(index, member).parent
                if not config.data_path.is_absolute() and (directory / config.data_path).exists():
                    config = replace(config, data_directory=f"../{directory.name}/{config.data_directory}")
                self._write_node_certificate(config, path)
            if index == 0:
                self._write_endpoints(config)
            self._write_config(config)

    def _verify_issuance(self, config: NodeConfig, extra_names: Sequence[str] = ()) -> None:
        if config.certificate_files:
            verify_issuance(self.load_authority(), _list_certificate_names(config, extra_names))

    def _get_replacement_path(self, node_index: int, member: Member) -> Path:
        return self.path / f"replacement-{node_index}-{member.first_generation}" / "node.toml"

    def _create_config(self, node_index: int, members: Sequence[Member], generation: int) -> NodeConfig:
        """A new machine gets the settings of node 0."""
        fields = msgspec.to_builtins(read_config_file(self.get_config_path(0)))
        fields["data_directory"] = re.sub(r"^\.\./replacement-\d+-\d+/", "", fields["data_directory"])
        fields |= {"format_version": 3, "generation": generation, "members": msgspec.to_builtins(members)}
        return _convert_config(fields | {"node_index": node_index})

    def _write_new_node(self, config: NodeConfig, path: Path) -> None:
        self._write_node_certificate(config, path)
        write_secret(path, msgspec.toml.encode(config))

    def _write_node_certificate(self, config: NodeConfig, path: Path) -> None:
        """It has the extra names of node 0."""
        if config.certificate_files:
            first_config = load_config(self.get_config_path(0))
            names = [name for name in self._get_host_names(first_config) if name != first_config.member.host]
            self._write_certificate(config, names, path.parent)

    def _write_endpoints(self, config: NodeConfig) -> None:
        admin_fields = self.load_admin_file()
        admin_fields.pop("node_endpoints", None)
        admin_fields |= _get_endpoint_fields(config)
        write_secret(self.admin_path, msgspec.toml.encode(admin_fields))

    def _write_authority(self, authority: KeyPair) -> None:
        write_secret(self.path / "ca-key.pem", authority.key.encode())
        write_secret(self.path / "ca.pem", authority.certificate.encode())

    def _write_config(self, config: NodeConfig) -> None:
        path = self.get_config_path(config.node_index)
        if config.format_version == 1 and config.etcd_tls:
            write_secret(path.with_name(ETCD_TLS_FILE_NAME), msgspec.toml.encode(config.etcd_tls))
            config = msgspec.structs.replace(config, etcd_tls=None)
        else:
            path.with_name(ETCD_TLS_FILE_NAME).unlink(missing_ok=True)
        write_secret(path, msgspec.toml.encode(config))

    def _get_host_names(self, config: NodeConfig) -> list[str]:
        if config.certificate_files is None:
            raise ConfigurationError(f"the cluster in {self.path} does not use TLS")
        return get_host_names(_read_text(Path(config.certificate_files.certificate_file)))

    def _write_certificate(
        self, config: NodeConfig, extra_names: Sequence[str], directory: Path | None = None
    ) -> None:
        host_names = [config.member.host, *_list_public_names(config), *extra_names]
        authority = self.load_authority()
        key_pair = issue_certificate(authority, config.node_index, host_names)
        directory = directory or self.get_config_path(config.node_index).parent
        contents = (authority.certificate, key_pair.certificate, key_pair.key)
        for name, content in zip(_TLS_FILES.values(), contents, strict=True):
            write_secret(directory / name, content.encode())


def _list_public_names(config: NodeConfig) -> list[str]:
    return [urlsplit(config.public_endpoint).hostname or ""] if config.public_endpoint else []


def _list_certificate_names(config: NodeConfig, extra_names: Sequence[str]) -> list[str]:
    """Return those of all nodes."""
    hosts = [member.host for member in config.members]
    return list(dict.fromkeys([*hosts, *_list_public_names(config), *extra_names]))


def _validate_names(extra_names: Sequence[str]) -> None:
    for name in extra_names:
        try:
            msgspec.convert(name, Host)
        except msgspec.ValidationError:
            raise ConfigurationError(f"extra name {name!r} is not an ASCII host name or IP address") from None


def _get_endpoint_fields(config: NodeConfig) -> dict[str, Any]:
    endpoints = [config.get_endpoint(index) for index in range(config.node_count)]
    if config.public_endpoint:
        return {"endpoints": [config.public_endpoint], "node_endpoints": endpoints}
    return {"endpoints": endpoints}


def _convert_config(fields: Mapping[str, Any]) -> NodeConfig:
    try:
        return msgspec.convert(fields, NodeConfig)
    except msgspec.ValidationError as error:
        raise ConfigurationError(f"invalid node configuration: {error}") from error


def _read_text(path: Path) -> str:
    try:
        return path.read_text()
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error}") from error


def _read_toml(path: Path) -> dict[str, Any]:
    try:
        return msgspec.toml.decode(_read_text(path), type=dict[str, Any])
    except msgspec.DecodeError as error:
        raise ConfigurationError(f"cannot parse {path}: {error}") from error


def write_secret(path: Path, content: bytes) -> None:
    try:
        create_directory(path.parent, 0o700)
        write_atomically(path, content, mode=0o600)
    except OSError as error:
        raise ConfigurationError(f"cannot write {path}: {error}") from error
