"""The command line for each etcd release, against a stub etcd script."""

import pytest

from fedkin.cluster.etcd.member_state import get_etcd_directory
from fedkin.cluster.etcd.process import start_etcd
from fedkin.cluster.etcd.version import find_etcd
from fedkin.testing import LocalCluster


@pytest.mark.parametrize(
    ("version", "prefix"),
    [("3.4.23", "experimental-"), ("3.5.16", "experimental-"), ("3.6.0", ""), ("3.7.5", "")],
)
async def test_flag_has_the_name_that_the_release_accepts(tmp_path, monkeypatch, version, prefix):
    """3.6 renamed the flag, and 3.7 removed every experimental flag."""
    script_path = tmp_path / "etcd"
    script_path.write_text(
        f'#!/bin/sh\n[ "$1" = --version ] && echo "etcd Version: {version}" || echo "$@" > flags\n'
    )
    script_path.chmod(0o700)
    monkeypatch.setenv("FEDKIN_ETCD", str(script_path))
    cluster = LocalCluster(3, tls=True)
    try:
        process = await start_etcd(cluster.configs[0], find_etcd(), {}, is_new_cluster=True)
        await process.wait()
        flags = (get_etcd_directory(cluster.configs[0]) / "flags").read_text()
    finally:
        cluster.close()
    assert f" --{prefix}peer-skip-client-san-verification=true" in flags
    assert flags.count("experimental-") == bool(prefix)
