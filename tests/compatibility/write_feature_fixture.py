"""Writes the state that release 0.5.0 added: `python -m tests.compatibility.write_feature_fixture VERSION`.

It holds a cluster that grew from three to five nodes and was killed, with its archive, a sealed history and
named tokens. Its federation has a rollback, an extension, a partition, a first model, renewed tokens and a
client of `fit`. The tokens belong to no real cluster. Never write an existing fixture again.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec
import numpy as np

from fedkin import Client
from fedkin.client.credentials import save_credentials
from fedkin.cluster.config import Member
from fedkin.protocol.messages import ModelInfo, Receipt
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.compatibility.fixed_ports import lock_fixed_ports
from tests.compatibility.write_cluster_fixture import create_parameters, wait_for_ready_nodes
from tests.transfer.commands import run_command

FEDERATION = "features"
LOCK_NAME = "features"
NODE_COUNT = 5
ZONES = list("xyzxy")
ROLLED_BACK_ID = "a"
"""It has not seen its rollback."""
EXTENDED_ID = "b"
"""Only its latest upload has the second shape."""
KEYED_ID = "c"
PARTITIONED_ID = "d"
FIT_ID = "fit"
COPIED_ID = "copied"
"""It has the first model of `KEYED_ID`, and no upload."""
REVOKED_ID = "revoked"
"""Its revocation follows the backup file, so only the archive has it."""
SYNCING_IDS = [ROLLED_BACK_ID, EXTENDED_ID, KEYED_ID, PARTITIONED_ID]
SYNC_KEY = "key"
FIT_CALL_COUNT = 3
_SEALING_NODE_COMMAND = [
    sys.executable,
    "-c",
    "from fedkin.ledger.history import maintenance; maintenance.MAX_JOURNAL_ROWS = 16;"
    "from fedkin.cli import main; main()",
]


class ExpectedState(msgspec.Struct):
    receipts: list[Receipt] = []
    models: list[ModelInfo] = []
    """In the order of each client's versions."""
    backup_model_count: int = 0
    """The backup file has the first `models`."""
    tokens: dict[str, str] = {}
    """By name."""
    audit_operations: list[tuple[int, str]] = []
    """The id and the operation of each entry."""
    fit_weights: list[float] = []


class FixedPortCluster(LocalCluster):
    """etcd stores its peer ports, so they are fixed, and below the kernel's range of ephemeral ports."""

    _next_port = 25_400

    def _reserve_member(self):
        self._next_port += 4
        return Member("127.0.0.1", *range(self._next_port - 4, self._next_port))


def get_fixture_path(release):
    return Path(__file__).with_name(f"{release}-features.tar.xz")


def open_client(directory, client_id):
    return Client.from_credentials(directory / f"{client_id}.toml", directory / f"{client_id}.state")


def extend_parameters(parameters, value):
    return parameters | {"added": np.full(3, value, np.float32)}


def fit_client(client, call_index):
    """The new rows always favor a private model, whose weights approach 5."""
    return client.fit(
        lambda parameters, row_indexes: parameters | {"weight": (parameters["weight"] + 5) / 2},
        lambda parameters, row_indexes: float(np.mean((parameters["weight"] - 5) ** 2)),
        100 * (call_index + 1),
        new_row_count=100,
        key=f"call-{call_index}",
    )


def record_model(cluster, expected, client_id, model=None):
    if model:
        expected.receipts.append(model.receipt)
    version = cluster.admin.get_client_status(FEDERATION, client_id).version
    expected.models.append(cluster.admin.get_lineage(FEDERATION, client_id, version))


def sync_clients(cluster, expected, sequences):
    for sequence in sequences:
        for client_id in SYNCING_IDS:
            with open_client(cluster.directory, client_id) as client:
                record_model(
                    cluster, expected, client_id, client.sync(create_parameters(client_id, sequence))
                )


def enroll_clients(cluster, client_ids, **options):
    for credentials in cluster.admin.enroll_clients(FEDERATION, client_ids, **options):
        save_credentials(credentials, cluster.directory / f"{credentials.client_id}.toml")


def wait_for_backup(cluster):
    def is_current():
        cluster.admin.get_phase(FEDERATION)  # A linearizable read.
        archive = cluster.admin.get_cluster_status().archive
        return archive.backup_lags_s.get(FEDERATION) == 0 and not archive.incomplete_backups

    wait_until(is_current, "the continuous backup has every change", 180)


def write_fixture(cluster):
    expected, directory = ExpectedState(), cluster.directory
    # The lifetime is 300 years, and a client renews its token at the first use.
    cluster.create_federation(FEDERATION, create_parameters("", 0), encoding="int8", token_lifetime_s=1e10)
    enroll_clients(cluster, [*SYNCING_IDS, FIT_ID, REVOKED_ID])
    for name, role, federation in ("viewer", "viewer", None), ("owner", "owner", FEDERATION):
        expected.tokens[name], _ = cluster.admin.create_token(
            name, role, federation=federation, lifetime_s=None
        )
    expected.tokens["revoked"], _ = cluster.admin.create_token("revoked", "owner", lifetime_s=None)
    cluster.admin.revoke_token("revoked")
    sync_clients(cluster, expected, [1, 2, 3])
    rollback_round_id = expected.receipts[-1].round_id

    cluster.resize(NODE_COUNT, zones=ZONES)
    admin = cluster.admin
    admin.set_partition(FEDERATION, [PARTITIONED_ID], "canary")
    sync_clients(cluster, expected, [4, 5])
    admin.rollback_federation(
        FEDERATION, confirm=FEDERATION, to_round=rollback_round_id, client_ids=[ROLLED_BACK_ID]
    )
    record_model(cluster, expected, ROLLED_BACK_ID)
    with open_client(directory, FIT_ID) as client:
        for call_index in range(FIT_CALL_COUNT):
            record_model(cluster, expected, FIT_ID, fit_client(client, call_index))
        expected.fit_weights = client.load_fit_parameters()["weight"].tolist()
    enroll_clients(cluster, [COPIED_ID], like=KEYED_ID)
    record_model(cluster, expected, COPIED_ID)

    admin.extend_federation(FEDERATION, extend_parameters(create_parameters("", 0), 0))
    with open_client(directory, EXTENDED_ID) as client:
        model = client.sync(extend_parameters(create_parameters(EXTENDED_ID, 6), 1))
        record_model(cluster, expected, EXTENDED_ID, model)
    run_command(cluster, "federation", "backup", FEDERATION, directory / f"{FEDERATION}.backup")
    expected.backup_model_count = len(expected.models)
    admin.revoke_client(FEDERATION, REVOKED_ID)
    with open_client(directory, KEYED_ID) as client:
        record_model(cluster, expected, KEYED_ID, client.sync(create_parameters(KEYED_ID, 6), key=SYNC_KEY))

    expected.audit_operations = [(entry.entry_id, entry.operation) for entry in admin.iterate_audit_log()]
    wait_for_backup(cluster)
    wait_for_ready_nodes(cluster, NODE_COUNT)
    for index in range(NODE_COUNT):
        cluster.kill_node(index)
        assert list(cluster.get_data_directory(index).glob("ledger-history/*.models"))
    (directory / "expected.json").write_bytes(msgspec.json.encode(expected))


def write_archive(release):
    with tempfile.TemporaryDirectory() as name, lock_fixed_ports(LOCK_NAME):
        with FixedPortCluster(zones=ZONES[:3], directory=name, node_command=_SEALING_NODE_COMMAND) as cluster:
            write_fixture(cluster)
        # etcd preallocates its log files, and the next one as *.tmp.
        options = ["--sparse", "--hole-detection=raw", "--exclude=node.log", "--exclude=*.tmp"]
        with get_fixture_path(release).open("xb") as archive:
            command = ["tar", "-cJ", *options, "-C", name, "."]
            subprocess.run(command, stdout=archive, check=True, env={**os.environ, "XZ_OPT": "-9e"})


if __name__ == "__main__":
    write_archive(sys.argv[1])
