"""The clusters of `write_history_fixture`."""

import contextlib
import tarfile

import msgspec
import pytest

from fedkin.testing import LocalCluster
from tests.compatibility.fixed_ports import lock_fixed_ports
from tests.compatibility.write_cluster_fixture import get_fixture_path
from tests.compatibility.write_history_fixture import FederationHistory, get_lock_name


@pytest.fixture
def cluster(release, node_count, tmp_path):
    """The unpacked cluster, with no node started."""
    with tarfile.open(get_fixture_path(release, node_count)) as archive:
        archive.extractall(tmp_path, filter="data")
    # An upgrade keeps the files in place. With the markers, nodes take these copies for a restore.
    for path in tmp_path.glob("node-*/data/disk-marker.1"):
        path.unlink()
    with (
        lock_fixed_ports(get_lock_name(node_count, release.startswith("0.1.0"))),
        contextlib.closing(LocalCluster(node_count, directory=tmp_path)) as cluster,
    ):
        yield cluster
        for index in range(node_count):
            cluster.kill_node(index)


@pytest.fixture
def histories(cluster):
    """By federation."""
    content = (cluster.directory / "expected.json").read_bytes()
    return msgspec.json.decode(content, type=dict[str, FederationHistory])
