"""Adds clients with an upload, a profile and a model to the files of a stopped three-node cluster."""

import contextlib
import shutil
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from fedkin.attention.profiles import LINK_COUNT, PROFILE_VERSION, create_profile
from fedkin.compiled.memory import copy_ranges, get_address
from fedkin.ledger.database import create_checkpoint
from fedkin.ledger.outcomes import Changes
from fedkin.ledger.records import Blend, CredentialChange, CredentialRecord, UploadRecord, create_attempt_id
from fedkin.ledger.replica import Replica, open_replica
from fedkin.protocol.completeness import COUNT_MASK
from fedkin.protocol.names import hash_token
from fedkin.protocol.schema import compute_digest
from fedkin.storage.fragments import FragmentStore
from fedkin.storage.key_table import KEY_DTYPE
from fedkin.storage.records import RecordBatch

PARAMETERS = {"weights": np.ones(192, np.float32)}
"""The payload fills its three symbols, so its fragment needs no padding."""
NEIGHBOR_COUNT = 32
_PAYLOAD = PARAMETERS["weights"].view(np.uint8)
_CLIENTS_PER_CHECKPOINT = 5000


def get_client_id(index: int) -> str:
    return f"store-{index:07}"


def add_clients(directories: Sequence[Path], client_counts: dict[str, int]) -> None:
    """The federations must have `PARAMETERS`, and no clients. All records get the last log position."""
    replica, attempt_ids = open_replica(directories[0] / "ledger.sqlite", len(directories)), []
    with contextlib.closing(replica.database):
        for name, count in client_counts.items():
            for start in range(0, count, _CLIENTS_PER_CHECKPOINT):
                attempt_ids += _apply_syncs(replica, name, range(start, count)[:_CLIENTS_PER_CHECKPOINT])
                replica.database.write_checkpoint(create_checkpoint(replica.state, replica.machine.changes))
                replica.machine.changes = Changes()
    for directory in directories:
        _write_fragments(directory, attempt_ids)
    for directory in directories[1:]:
        # In place, so that the node does not take its disk for a copy.
        shutil.copyfile(directories[0] / "ledger.sqlite", directory / "ledger.sqlite")
        (directory / "ledger.sqlite-wal").unlink(missing_ok=True)
        if (history := directories[0] / "ledger-history").exists():
            shutil.copytree(history, directory / history.name, dirs_exist_ok=True)


def _apply_syncs(replica: Replica, name: str, indexes: range) -> list[bytes]:
    """Return the attempt ids. Each model has random earlier clients of its federation as neighbors."""
    cluster, generator = replica.state.cluster, np.random.default_rng(indexes.start)
    position, first_upload_id = cluster.position, cluster.last_upload_id + 1 - indexes.start
    changes = [CredentialChange(get_client_id(index), 0, hash_token(str(index))) for index in indexes]
    replica.machine.apply(position, CredentialRecord(name, changes))
    holders = {index: node.incarnation for index, node in enumerate(cluster.nodes)}
    digest, profile, attempt_ids = compute_digest(_PAYLOAD), create_profile(), []
    profile["version"], profile["noise"] = PROFILE_VERSION, 1.0
    for index in indexes:
        count = min(index, NEIGHBOR_COUNT)
        neighbors = generator.choice(index, count, replace=False).astype(np.int64)
        profile["sketch"] = generator.standard_normal(len(profile["sketch"]), np.float32)
        profile["link_count"] = min(count, LINK_COUNT)
        profile["links"][:count] = neighbors[:LINK_COUNT]
        weights = np.full(count + 1, 1 / (count + 1)).view(np.int64) & ~COUNT_MASK | count
        blend = Blend(digest, (first_upload_id + neighbors).tobytes(), weights.tobytes())
        attempt_ids.append(attempt_id := create_attempt_id(position))
        fields = 1, 1, digest, attempt_id, 0, holders, 1.8e9, profile.tobytes(), blend
        assert replica.machine.apply(position, UploadRecord(name, get_client_id(index), *fields)).model
    return attempt_ids


def _write_fragments(directory: Path, attempt_ids: list[bytes]) -> None:
    """Each of three nodes has a full copy."""
    store = FragmentStore(directory / "segments", reserve_bytes=0, on_fatal_error=print)
    with contextlib.closing(store):
        for start in range(0, len(attempt_ids), _CLIENTS_PER_CHECKPOINT):
            keys = np.frombuffer(b"".join(attempt_ids[start : start + _CLIENTS_PER_CHECKPOINT]), KEY_DTYPE)
            batch = RecordBatch(keys, np.full(len(keys), len(_PAYLOAD)))
            copy_ranges(batch.addresses, np.full(len(keys), get_address(_PAYLOAD)), batch.sizes)
            store.write_batch(batch)
