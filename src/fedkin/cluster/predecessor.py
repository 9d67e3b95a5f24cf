"""What `cluster init --replaces` takes from the directory of the lost cluster."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec

from fedkin.cluster.config import SECRET_FIELD_NAMES, NodeConfig
from fedkin.cluster.network.tls import get_cluster_host_name, get_host_names
from fedkin.protocol.errors import ConfigurationError

NO_ARCHIVE_FILE_NAME = "no-archive"
"""An empty file in the cluster directory, which records that the operator has chosen `--no-archive`."""

_IDENTITY_FIELD_NAMES = {
    "format_version",
    "cluster_id",
    "node_index",
    "members",
    "generation",
    "data_directory",
    "tls",
    "etcd_tls",
    *SECRET_FIELD_NAMES,
}


def select_inherited_settings(configs: Sequence[NodeConfig]) -> dict[str, Any]:
    """Return the settings that all nodes share, and that describe neither the cluster nor one machine."""
    first, *others = (msgspec.to_builtins(config) for config in configs)
    settings = {
        name: value
        for name, value in first.items()
        if name not in _IDENTITY_FIELD_NAMES and all(each.get(name) == value for each in others)
    }
    if settings.get("listen_host") not in ("0.0.0.0", "::"):
        settings.pop("listen_host", None)
    return settings


def list_extra_names(config: NodeConfig) -> list[str]:
    """Return the names that `--extra-name` has added to the node's certificate."""
    if not config.tls:
        return []
    try:
        names = get_host_names(Path(config.tls.certificate_file).read_text())
    except (OSError, ValueError) as error:
        raise ConfigurationError(f"cannot read {config.tls.certificate_file}: {error}") from error
    derived_names = get_cluster_host_name(config), urlsplit(config.public_endpoint or "").hostname
    return [name for name in names[1:] if name not in derived_names]
