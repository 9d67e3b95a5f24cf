"""The cluster's level, which selects the formats that nodes write. See journal/rolling-upgrades.md.

A release that changes a format, a rule or a peer call adds one level. It behaves as the previous release
until `ClusterState.level` has reached that level, so until then each node can return to that release.
"""

import importlib.metadata
from typing import NamedTuple

from fedkin.protocol.errors import ConfigurationError


class Formats(NamedTuple):
    """Each level raises both versions, so that an earlier release refuses its log and its data directory."""

    log_entry: int
    ledger_file: int
    """Of `ledger.sqlite` and snapshots."""


RELEASE = importlib.metadata.version("fedkin")
FORMATS_BY_LEVEL = {1: Formats(log_entry=7, ledger_file=8), 2: Formats(log_entry=8, ledger_file=9)}
MAX_LEVEL = max(FORMATS_BY_LEVEL)
MIN_LEVEL = max(1, MAX_LEVEL - 1)


def check_level(level: int) -> None:
    """Raises `ConfigurationError` if this release cannot run at `level`."""
    if level > MAX_LEVEL:
        raise ConfigurationError(
            f"the cluster is finalized at level {level}, and release {RELEASE} runs at most at level "
            f"{MAX_LEVEL}: install the release of the other nodes"
        )
    if level < MIN_LEVEL:
        raise ConfigurationError(
            f"this node's ledger is at level {level}, and release {RELEASE} needs at least level "
            f"{MIN_LEVEL}: upgrade to the release of level {level + 1} first, and run "
            "'fedkin cluster finalize'"
        )


def get_formats(level: int) -> Formats:
    check_level(level)
    return FORMATS_BY_LEVEL[level]


def find_entry_level(format_version: int) -> int:
    """Return the level that writes log entries of this version, or 1 for those from before the levels."""
    return min(level for level, formats in FORMATS_BY_LEVEL.items() if formats.log_entry >= format_version)
