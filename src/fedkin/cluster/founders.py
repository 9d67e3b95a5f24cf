"""A bootstrap that a start script may contain. See journal/kubernetes.md.

A process that finds an empty data directory draws a random id, which exists only in its memory. The cluster
directory records one set of these ids, once. So no later process, on any disk, can be a founder.
"""

import re
import secrets
import time
from collections.abc import Callable
from pathlib import Path

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.member_state import list_data_names, lock_data_directory, write_bootstrap_marker
from fedkin.cluster.provision import ClusterDirectory
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.file_lock import FileLock
from fedkin.protocol.files import write_atomically

_POLL_INTERVAL_S = 0.5


def bootstrap_if_founder(config: NodeConfig, founders_path: Path, report: Callable[[str], None]) -> bool:
    """On an empty data directory, wait until `founders_path` has ids. Return whether one is this call's."""
    lock_data_directory(config)
    if list_data_names(config):
        return False
    founder_id = f"founder-{config.cluster_id}-{config.node_index}-{secrets.token_hex(16)}"
    if not _read_ids(founders_path):
        report(f"Waiting for the founders of this cluster in {founders_path}. This process is {founder_id}")
    while not (founder_ids := _read_ids(founders_path)):
        time.sleep(_POLL_INTERVAL_S)
    if founder_id in founder_ids:
        write_bootstrap_marker(config)
    return founder_id in founder_ids


def read_founders(files: ClusterDirectory) -> list[str]:
    path = files.path / "founders"
    return _read_ids(path) if path.exists() else []


def record_founders(files: ClusterDirectory, log_text: str) -> bool:
    """Record the id of every node from `log_text`. Return False if the cluster has its founders already."""
    if not (lock := FileLock.try_acquire(files.path)):
        raise ConfigurationError(f"{files.path} is in use by another command")
    try:
        if (files.path / "founders").exists():
            return False
        founder_ids: list[str] = []
        for config in files.load_configs():
            pattern = rf"founder-{re.escape(config.cluster_id)}-{config.node_index}-[0-9a-f]{{32}}"
            if len(matches := set(re.findall(pattern, log_text))) != 1:
                raise ConfigurationError(
                    f"the logs have {len(matches)} founder ids of node {config.node_index}, expected 1: "
                    "repeat this command once every pod waits in its container 'bootstrap'"
                )
            founder_ids += matches
        write_atomically(files.path / "founders", "\n".join(founder_ids).encode())
        return True
    finally:
        lock.close()


def _read_ids(path: Path) -> list[str]:
    try:
        return path.read_text().split()
    except (OSError, UnicodeDecodeError) as error:
        raise ConfigurationError(f"cannot read the founders in {path}: {error}") from error
