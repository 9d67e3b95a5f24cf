"""Generates receipts and lineages with the entropy of real ones, and gives them to a stopped cluster."""

import asyncio
import contextlib
import secrets
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from fedkin.cluster.config import NodeConfig
from fedkin.cluster.etcd.process import connect_to_members
from fedkin.ledger.database import Database, create_checkpoint
from fedkin.ledger.etcd.log import EtcdLog
from fedkin.ledger.history.maintenance import HistoryMaintenance
from fedkin.ledger.history.piece import Piece
from fedkin.ledger.history.policy import Policy
from fedkin.ledger.history.rows import MODELS, UPLOADS, Batch
from fedkin.ledger.history.store import HistoryStore
from fedkin.ledger.history.update import HistoryUpdate
from fedkin.ledger.log.interface import LogTimeoutError
from fedkin.ledger.outcomes import Changes
from fedkin.ledger.records import ATTEMPT_ID_DTYPE, BackupRecord, encode_entry, encode_record
from fedkin.ledger.rules.retention import add_time_mark
from fedkin.ledger.state import Retention, TimeMark, compute_federation_id
from fedkin.protocol.completeness import COUNT_MASK

CLIENT_COUNT = 12_000
NEIGHBOR_COUNT = 32
SYNCS_PER_POSITION = 600
"""A real cluster has fewer, but the log must be advanced past every position."""
SYNCS_PER_S = 806_000 / 86_400
CLIENT_IDS = np.array([f"other-{index}" for index in range(CLIENT_COUNT)], "S64")
_CHECKPOINTS_PER_MAINTENANCE = 5
_APPEND_STREAM_COUNT = 64


def generate_syncs(sync_count: int, federation_ids: Sequence[int]) -> Iterator[tuple[Batch, Batch]]:
    """Yield each position's uploads and models. The clients sync in turn, each time in another order."""
    generator, count = np.random.default_rng(0), SYNCS_PER_POSITION
    shares = 1 / np.arange(1, len(federation_ids) + 1)
    owners = generator.choice(federation_ids, CLIENT_COUNT, p=shares / shares.sum())
    for start in range(0, sync_count, count):
        if start % CLIENT_COUNT == 0:
            order = generator.permutation(CLIENT_COUNT)
        clients, upload_ids = order[start % CLIENT_COUNT :][:count], np.arange(start + 1, start + count + 1)
        uploads, models = np.zeros(count, UPLOADS.dtype), np.zeros(count, MODELS.dtype)
        for rows in uploads, models:
            rows["federation_id"], rows["client_id"] = owners[clients], CLIENT_IDS[clients]
            rows["round_id"] = 1 + start // count
            rows["digest"] = np.frombuffer(generator.bytes(32 * count), "V32")
        uploads["upload_id"] = uploads["ordinal"] = models["own_upload_id"] = upload_ids
        uploads["sequence"] = models["version"] = 1 + start // CLIENT_COUNT
        attempt_ids = uploads["attempt_id"].view(ATTEMPT_ID_DTYPE)
        attempt_ids["start_position"] = upload_ids // 8
        attempt_ids["nonce"] = np.frombuffer(generator.bytes(8 * count), np.uint64)
        uploads["attempt_id"].view("16u1")[:, 8] = 0  # The index of the federation's shape.
        uploads["received_at_s"] = 1.7e9 + (upload_ids + generator.random(count)) / SYNCS_PER_S
        uploads["expiry_key"], uploads["holder_mask"] = uploads["round_id"], generator.integers(5, 8, count)
        models["neighbor_count"], models["node_index"] = NEIGHBOR_COUNT, -1
        ages = generator.exponential(CLIENT_COUNT / NEIGHBOR_COUNT, (count, NEIGHBOR_COUNT)) + 1
        neighbor_ids = upload_ids[:, None] - 2 * ages.astype(np.int64).cumsum(axis=1)
        neighbor_ids = np.where(neighbor_ids > 0, neighbor_ids, 2 * upload_ids[:, None] - neighbor_ids)
        weights = generator.dirichlet(np.full(NEIGHBOR_COUNT + 1, 2.0), count).reshape(-1).view(np.int64)
        weights = (weights & ~COUNT_MASK | NEIGHBOR_COUNT).view(np.float64)
        yield Batch(uploads), Batch(models, neighbor_ids.reshape(-1), weights)


def write_history(directory: Path, names: Sequence[str], sync_count: int) -> None:
    """Write pieces through a node's own journal and maintenance. The bytes of all uploads have expired."""
    store = HistoryStore(directory, threading.Lock(), lambda edit: None)
    ids = {name: compute_federation_id(name, 0) for name in names}
    policies = {ids[name]: Policy(name, 0, Retention(upload_horizon=sync_count), {}) for name in names}
    maintenance, empty = HistoryMaintenance(store), Batch(np.empty(0))
    store.load_policies(HistoryUpdate(0, 0, ids, policies, empty, empty), has_gap=False)
    for position, batches in enumerate(generate_syncs(sync_count, list(ids.values())), 1):
        with store.append_update(HistoryUpdate(position, position * SYNCS_PER_POSITION, ids, {}, *batches)):
            pass
        while position % _CHECKPOINTS_PER_MAINTENANCE == 0 and maintenance.run_step():
            pass


def list_pieces(directory: Path, sync_count: int) -> list[Piece]:
    """Return those that end within the first `sync_count` syncs."""
    last_keys = {UPLOADS.name: sync_count, MODELS.name: sync_count // SYNCS_PER_POSITION}
    pieces = [Piece(path) for path in directory.iterdir() if path.suffix[1:] in last_keys]
    return [each for each in pieces if each.last_key <= last_keys[each.table.name]]


async def advance_log(config: NodeConfig, sync_count: int) -> None:
    """Append an entry without an effect for each position of the history."""
    connections, record = connect_to_members(config), encode_record(BackupRecord("absent", 0.0))
    log = EtcdLog(connections, 0, lambda *arguments, **options: asyncio.sleep(0))

    async def append_entries() -> None:
        for _ in range(_APPEND_STREAM_COUNT):
            with contextlib.suppress(LogTimeoutError):
                await log.append(encode_entry(secrets.token_bytes(16), [record]), 60)

    while await log.get_committed_position(60) <= sync_count // SYNCS_PER_POSITION:
        await asyncio.gather(*(append_entries() for _ in range(_APPEND_STREAM_COUNT)))
    await log.close()


def adopt_history(database: Database, pieces: Sequence[Piece], sync_count: int) -> None:
    """Link the pieces into a ledger without uploads, and set its clock to their age."""
    state = database.load_state()
    cluster, age_s = state.cluster, sync_count / SYNCS_PER_S
    cluster.last_upload_id, cluster.clock_s, cluster.time_marks = sync_count, age_s, []
    for count in np.linspace(0, sync_count, 2048, dtype=np.int64).tolist():
        mark = TimeMark(count / SYNCS_PER_S, count // SYNCS_PER_POSITION, count)
        cluster.time_marks = add_time_mark(cluster.time_marks, mark, mark.clock_s)
    for federation in state.federations.values():
        federation.retention = Retention(upload_horizon=sync_count)
        own_pieces = (each for each in pieces if each.info.federation_id == federation.federation_id)
        federation.table.upload_count = sum(
            each.info.row_count for each in own_pieces if each.table is UPLOADS
        )
    database.write_checkpoint(create_checkpoint(state, Changes(federation_names=set(state.federations))))
    with database.history.store.open_change() as change:
        for piece in pieces:
            with contextlib.suppress(FileExistsError):
                (change.directory / piece.info.name).hardlink_to(piece.path)
            change.added.append(Piece(change.directory / piece.info.name, piece.info))
