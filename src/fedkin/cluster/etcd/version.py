"""Which etcd release a node may start. journal/etcd-supervision.md has the reasons."""

import os
import re
import shutil
import subprocess
from collections.abc import Collection, Mapping
from typing import NamedTuple

from fedkin.protocol.errors import ConfigurationError

_VERSION_TIMEOUT_S = 30.0


class EtcdVersion(NamedTuple):
    major: int
    minor: int
    patch: int = 0
    """Also 0 if it is unknown, as in the state files of fedkin 0.2.0."""

    def __str__(self) -> str:
        return f"{self.major}.{self.minor}" + f".{self.patch}" * bool(self.patch)

    @property
    def series(self) -> "EtcdVersion":
        return self.add_minor(0)

    def add_minor(self, count: int) -> "EtcdVersion":
        return EtcdVersion(self.major, self.minor + count)


MIN_VERSION = EtcdVersion(3, 4)
MAX_TESTED_SERIES = EtcdVersion(3, 6)
"""A node edits etcd's write-ahead log and reads its snapshots, whose formats a later series may change."""
_MAX_STORED_SERIES = EtcdVersion(3, 7)
"""Data of this series can exist, and etcd cannot be downgraded. So its clusters keep running."""
_FIRST_SAFE_3_5_VERSION = EtcdVersion(3, 5, 3)
"""Earlier releases of 3.5 can lose committed writes when they are killed (etcd-io/etcd#13766)."""
UPGRADE_PREREQUISITES = {EtcdVersion(3, 6): EtcdVersion(3, 5, 26)}
"""From etcd's upgrade guides: the release that every member of the previous series must have run.

Earlier releases of 3.5 leave a promoted learner marked as one where 3.6 reads it, and each replaced disk
promotes a learner.
"""
_INSTALL_HINT = "on PATH, or set FEDKIN_ETCD to its path"


class EtcdProgram(NamedTuple):
    path: str
    version: EtcdVersion


def find_etcd() -> EtcdProgram:
    """Return the etcd executable: `FEDKIN_ETCD` if it is set, otherwise `etcd` on `PATH`."""
    name = os.environ.get("FEDKIN_ETCD") or "etcd"
    if (path := shutil.which(name)) is None:
        raise _create_program_error(f"{name!r} is not an executable")
    try:
        # etcd refuses a flag that an ETCD_* variable also sets.
        environment = {"PATH": os.environ.get("PATH", "")}
        output = subprocess.check_output([path, "--version"], env=environment, timeout=_VERSION_TIMEOUT_S)
    except (OSError, subprocess.SubprocessError) as error:
        raise _create_program_error(f"'{path} --version' failed ({error})") from error
    if not (match := re.search(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", output)):
        raise _create_program_error(f"'{path} --version' prints no etcd version")
    version = EtcdVersion(*map(int, match.groups()))
    if not MIN_VERSION <= version.series <= _MAX_STORED_SERIES:
        raise _create_program_error(f"{path} is etcd {version}, which is untested")
    if _FIRST_SAFE_3_5_VERSION.series <= version < _FIRST_SAFE_3_5_VERSION:
        raise ConfigurationError(
            f"{path} is etcd {version}, which can lose committed writes in a crash: "
            f"install etcd {_FIRST_SAFE_3_5_VERSION} or later {_INSTALL_HINT}"
        )
    return EtcdProgram(os.path.abspath(path), version)


def check_version(
    version: EtcdVersion,
    started_versions: Mapping[int, EtcdVersion],
    *,
    is_complete: bool,
    waiting_versions: Collection[EtcdVersion] = (),
) -> None:
    """Raise `ConfigurationError` unless a member with `version` can run in the cluster.

    etcd's cluster version is the lowest of its members', and never falls. A member must have that version or
    the next. `started_versions` holds, by node index, the version that each node last started, and
    `is_complete` says that no other node is missing from it. `waiting_versions` are installed on nodes that
    have started none yet: of two such nodes, the one with the newer release refuses.
    """
    started = [item.series for item in started_versions.values()]
    if version.series > max([MAX_TESTED_SERIES, *started]):
        raise _create_program_error(f"etcd {version} is untested")
    description = ", ".join(f"node {index}: {item}" for index, item in sorted(started_versions.items()))
    description = description or "installed on another node"
    lowest = min([*started, *waiting_versions], default=version).series
    if version.series > (next_version := lowest.add_minor(1)):
        raise ConfigurationError(
            f"etcd {version} cannot run in a cluster that has etcd {lowest} ({description}): "
            f"install etcd {lowest} or {next_version} {_INSTALL_HINT}. Upgrade by one minor version at a "
            "time, on all nodes before the next. The data is unchanged"
        )
    if started and version < (required := min(started) if is_complete else max(started).add_minor(-1)):
        raise ConfigurationError(
            f"etcd {version} is older than the cluster's ({description}), and etcd cannot be downgraded: "
            f"install etcd {required} {_INSTALL_HINT}. The data is unchanged"
        )
    prerequisite = UPGRADE_PREREQUISITES.get(version.series)
    if prerequisite and min([version, *started_versions.values(), *waiting_versions]) < prerequisite:
        raise ConfigurationError(
            f"etcd {version} needs every member to have run etcd {prerequisite} or later ({description}): "
            f"install that release of {prerequisite.series} {_INSTALL_HINT}, and restart each node in turn. "
            "The data is unchanged"
        )


def _create_program_error(cause: str) -> ConfigurationError:
    return ConfigurationError(
        f"a cluster of several nodes needs etcd {MIN_VERSION} or later, "
        f"but {cause}: install etcd {_INSTALL_HINT}. The latest tested series is {MAX_TESTED_SERIES}"
    )
