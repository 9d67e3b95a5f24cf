"""Converts a cluster directory into the values of the Helm chart, and the Secret that its pods mount."""

import base64
import re
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec

from fedkin.cluster.config import SECRET_FIELD_NAMES, SECRETS_FILE_NAME, NodeConfig, read_config_file
from fedkin.cluster.founders import read_founders
from fedkin.cluster.provision import ClusterDirectory, write_secret
from fedkin.protocol.errors import ConfigurationError

_FIRST_HOST = re.compile(r"(?P<release>[a-z0-9-]+)-0\.(?P=release)-nodes\.(?P<namespace>[a-z0-9-]+)\.svc\..+")
_DATA_DIRECTORY = "/var/lib/fedkin/data"
"""Below the volume's root, whose owner and mode belong to the kubelet."""


def export_cluster(files: ClusterDirectory) -> Path:
    """Write `values.json` and `secret.json`, and return their directory."""
    configs = files.load_configs()
    release, namespace = _parse_release(configs[0])
    http_port, url = configs[0].member.http_port, urlsplit(configs[0].public_endpoint or "")
    monitoring_port = configs[0].monitoring_port or http_port + 4
    settings = []
    contents: dict[str, bytes] = {}
    for config in configs:
        path = files.get_config_path(config.node_index)
        fields = msgspec.to_builtins(read_config_file(path))
        node_files = {SECRETS_FILE_NAME: msgspec.toml.encode({k: fields.pop(k) for k in SECRET_FIELD_NAMES})}
        for key, name in (
            ("ca_file", "ca.pem"),
            ("certificate_file", "certificate.pem"),
            ("key_file", "key.pem"),
        ):
            try:
                node_files[name] = (path.parent / fields["tls"][key]).read_bytes()
            except OSError as error:
                raise ConfigurationError(f"cannot read the {key} of {path}: {error}") from error
            fields["tls"][key] = name
        contents |= {f"{config.node_index}-{name}": content for name, content in node_files.items()}
        fields |= {"data_directory": _DATA_DIRECTORY, "monitoring_port": monitoring_port}
        settings.append(msgspec.toml.encode({"listen_host": "0.0.0.0"} | fields).decode())
    cluster = {
        "release": release,
        "namespace": namespace,
        "publicHost": url.hostname,
        "publicPort": url.port or 443,
        "httpPort": http_port,
        "monitoringPort": monitoring_port,
        "founders": read_founders(files),
        "nodes": settings,
    }
    secret = {
        "apiVersion": "v1",
        "kind": "Secret",
        "metadata": {"name": release, "namespace": namespace},
        "data": {name: base64.b64encode(content).decode() for name, content in contents.items()},
    }
    output_directory = files.path / "kubernetes"
    _write_json(output_directory / "secret.json", secret)
    _write_json(output_directory / "values.json", {"cluster": cluster})
    return output_directory


def _parse_release(config: NodeConfig) -> tuple[str, str]:
    """Return the release's name and namespace. Raises `ConfigurationError` if the chart cannot run it."""
    first_member = config.members[0]
    match = _FIRST_HOST.fullmatch(first_member.host)
    for index, member in enumerate(config.members):
        if member.zone:
            raise ConfigurationError(
                f"node {index} has a zone, but Kubernetes chooses each pod's: omit @ZONE"
            )
        host = first_member.host.replace("-0.", f"-{index}.", 1)
        if not match or (member.host, member.ports) != (host, first_member.ports):
            raise ConfigurationError(
                f"node {index} is at {member.get_address(member.http_port)}, expected "
                f"RELEASE-{index}.RELEASE-nodes.NAMESPACE.svc.cluster.local with the same port for all nodes"
            )
    assert match
    if config.generation:
        raise ConfigurationError("the chart cannot run a resized cluster")
    if not config.public_endpoint:
        raise ConfigurationError("the chart needs a cluster from 'fedkin cluster init --load-balancer URL'")
    if config.archive and not config.archive.startswith("s3://"):
        raise ConfigurationError(f"the archive is {config.archive}, but pods can only use an S3 URL")
    return match["release"], match["namespace"]


def _write_json(path: Path, value: dict[str, Any]) -> None:
    write_secret(path, msgspec.json.format(msgspec.json.encode(value)))
