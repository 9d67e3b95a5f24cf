"""Every later version must open what a release has stored."""

import contextlib
import re
import shutil
from pathlib import Path

import msgspec
import numpy as np
import pytest

from fedkin import Client
from fedkin.protocol.messages import LineageEntry
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import reserve_port
from tests.compatibility.write_fixture import (
    CLIENT_IDS,
    FEDERATION,
    compute_fragment_digests,
    create_parameters,
)

RELEASES = ["0.1.0"]


class Expected(msgspec.Struct):
    models: list[tuple[str, int, str, list[LineageEntry]]]
    fragment_digests: list[list[str]]


@pytest.fixture(params=RELEASES)
def directory(request, tmp_path):
    """The unpacked fixture, with free ports in place of the ones that it was written with."""
    shutil.unpack_archive(Path(__file__).with_name(f"{request.param}.zip"), tmp_path)
    old_ports = re.findall(r"_port = (\d+)", (tmp_path / "node-0" / "node.toml").read_text())
    with contextlib.ExitStack() as stack:
        ports = {port: str(stack.enter_context(reserve_port()).getsockname()[1]) for port in old_ports}
        for path in tmp_path.rglob("*.toml"):
            path.write_text(
                re.sub(r"(?:(?<=_port = )|(?<=:))\d+\b", lambda match: ports[match[0]], path.read_text())
            )
        yield tmp_path


def test_released_cluster_and_client_directories_open_whole(directory):
    expected = msgspec.json.decode((directory / "expected.json").read_bytes(), type=Expected)
    assert compute_fragment_digests() == expected.fragment_digests

    with LocalCluster(1, directory=directory) as cluster, contextlib.ExitStack() as stack:
        clients = {
            client_id: stack.enter_context(
                Client.from_credentials(
                    directory / f"{client_id}.toml", directory / "clients" / FEDERATION / client_id
                )
            )
            for client_id in CLIENT_IDS
        }
        for client_id, version, digest, lineage in expected.models:
            info = cluster.admin.get_lineage(FEDERATION, client_id, version)
            assert (info.digest, info.lineage) == (digest, lineage)
            stored = cluster.admin.get_upload(FEDERATION, client_id, version)
            np.testing.assert_equal(stored, create_parameters(CLIENT_IDS.index(client_id), version))
        assert clients["d"].get_model().digest == expected.models[-1][2]

        # Client a first completes the upload in its outbox. Its neighbors come from the stored profiles.
        model = clients["a"].sync(create_parameters(0, 5))
        assert (model.version, model.receipt.sequence) == (4, 5)
        assert len(model.lineage) > 1
        np.testing.assert_equal(cluster.admin.get_upload(FEDERATION, "a", 4), create_parameters(0, 4))
