"""Generates receipts and lineages with the entropy of real ones, and appends them to a stopped node."""

from collections.abc import Iterator, Sequence

import numpy as np

from fedkin.ledger.database import Database, create_checkpoint
from fedkin.ledger.history.rows import MODELS, UPLOADS, Batch
from fedkin.ledger.outcomes import Changes
from fedkin.ledger.records import ATTEMPT_ID_DTYPE
from fedkin.ledger.state import Retention
from fedkin.protocol.completeness import COUNT_MASK

CLIENT_COUNT = 12_000
NEIGHBOR_COUNT = 32
SYNCS_PER_CHECKPOINT = 600
CLIENT_IDS = np.array([f"store-{index}" for index in range(CLIENT_COUNT)], "S64")


def generate_syncs(
    sync_count: int, federation_ids: Sequence[int], last_position: int
) -> Iterator[tuple[Batch, Batch]]:
    """Yield each checkpoint's uploads and models. The clients sync in turn, each time in another order."""
    generator, count = np.random.default_rng(0), SYNCS_PER_CHECKPOINT
    shares = 1 / np.arange(1, len(federation_ids) + 1)
    owners = generator.choice(federation_ids, CLIENT_COUNT, p=shares / shares.sum())
    for start in range(0, sync_count, count):
        if start % CLIENT_COUNT == 0:
            order = generator.permutation(CLIENT_COUNT)
        clients, upload_ids = order[start % CLIENT_COUNT :][:count], np.arange(start + 1, start + count + 1)
        uploads, models = np.zeros(count, UPLOADS.dtype), np.zeros(count, MODELS.dtype)
        for rows in uploads, models:
            rows["federation_id"], rows["client_id"] = owners[clients], CLIENT_IDS[clients]
            rows["round_id"] = 1 + (upload_ids - 1) * last_position // sync_count
            rows["digest"] = np.frombuffer(generator.bytes(32 * count), "V32")
        uploads["upload_id"] = uploads["ordinal"] = models["own_upload_id"] = upload_ids
        uploads["sequence"] = models["version"] = 1 + start // CLIENT_COUNT
        attempt_ids = uploads["attempt_id"].view(ATTEMPT_ID_DTYPE)
        attempt_ids["start_position"] = upload_ids // 8
        attempt_ids["nonce"] = np.frombuffer(generator.bytes(8 * count), np.uint64)
        uploads["received_at_s"] = 1.8e9 + (upload_ids + generator.random(count)) / 9
        uploads["expiry_key"], uploads["holder_mask"] = uploads["round_id"], generator.integers(5, 8, count)
        models["neighbor_count"], models["node_index"] = NEIGHBOR_COUNT, -1
        ages = generator.exponential(CLIENT_COUNT, count * NEIGHBOR_COUNT).astype(np.int64)
        weights = generator.dirichlet(np.full(NEIGHBOR_COUNT + 1, 2.0), count).reshape(-1).view(np.int64)
        weights = (weights & ~COUNT_MASK | NEIGHBOR_COUNT).view(np.float64)
        yield Batch(uploads), Batch(models, np.maximum(upload_ids.repeat(NEIGHBOR_COUNT) - ages, 1), weights)


def append_history(database: Database, sync_count: int) -> None:
    """Write through the node's own checkpoints and maintenance. The ledger must have no upload yet.

    The bytes of all these uploads have expired, and their clients are not enrolled.
    """
    state = database.load_state()
    state.cluster.last_upload_id = sync_count
    for federation in state.federations.values():
        federation.retention = Retention(upload_horizon=sync_count)
    database.write_checkpoint(create_checkpoint(state, Changes(federation_names=set(state.federations))))
    checkpoint = create_checkpoint(state, Changes())
    federation_ids = [each.federation_id for _, each in sorted(state.federations.items())]
    for uploads, models in generate_syncs(sync_count, federation_ids, state.cluster.position):
        update = checkpoint.history._replace(uploads=uploads, models=models)
        database.write_checkpoint(checkpoint._replace(history=update))
        while uploads.rows["upload_id"][-1] % (5 * SYNCS_PER_CHECKPOINT) == 0:
            if not database.history_maintenance.run_step():
                break
