"""The running digest of the applied entries and their outcomes, by which nodes compare their states."""

import itertools
from collections import OrderedDict
from collections.abc import Sequence

import blake3
import msgspec

from fedkin.ledger.client_view import Client
from fedkin.ledger.outcomes import Outcome, Verdict
from fedkin.ledger.records import (
    CopiedModelsRecord,
    Entry,
    ExtensionRecord,
    FenceRecord,
    LevelRecord,
    RenewalRecord,
)
from fedkin.ledger.state import ClusterState, LedgerState

_FIRST_FORMAT_VERSION = 4
"""No release without digests can apply such an entry, so every node begins at the same position."""
_FIRST_STATE_FORMAT_VERSION = 6
"""The first such entry also covers the state, in which an earlier release may have left a difference."""
_DIGEST_BYTES = 16
_STATE_DIGEST_BYTES = 32
"""This size shows that a digest covers the state already."""
_MAX_RECENT_COUNT = 16_384
_HASH_STEP_BYTES = 1024
"""From 2,048 bytes on, `blake3` releases the GIL, for which the event loop would then wait."""
_CLIENT_COLUMNS = ("last_sequence", "erased_sequence", "base_version", "min_base_version", "has_erased_input")
_UPLOAD_COLUMNS = ("upload_id", "sequence", "round_id", "digest")
_MODEL_COLUMNS = ("version", "own_upload_id", "neighbor_count", "digest")

_DescribedRecord = FenceRecord | CopiedModelsRecord | ExtensionRecord | RenewalRecord
"""Their outcomes do not show what they write. No entry before version 7 has one."""


class RecentDigests:
    """The digests at the last positions, for peers that are slightly behind."""

    def __init__(self) -> None:
        self._by_position: OrderedDict[int, bytes] = OrderedDict()

    def add_entry(
        self,
        state: LedgerState,
        entry: Entry,
        outcomes: Sequence[Outcome],
        changed_clients: Sequence[Client] = (),
    ) -> None:
        """Advance `state.cluster.digest` past `entry`, which was just applied.

        It covers what clients can observe and later entries depend on. A change to this list needs a new
        level. `changed_clients` are those that a record has changed outside a round, sorted by federation.
        """
        cluster = state.cluster
        if entry.format_version >= _FIRST_STATE_FORMAT_VERSION and not has_state_digest(cluster):
            cluster.digest = _compute_state_digest(state)
        if entry.format_version >= _FIRST_FORMAT_VERSION:
            results = [
                (applied.upload_rows, applied.model_rows)
                if applied
                else (
                    verdict is Verdict.APPLIED,
                    upload and (upload.upload_id, upload.round_id, upload.ordinal),
                    model and model.version,
                )
                for verdict, upload, model, applied, *_ in outcomes
            ]
            written = [
                _describe_written_state(state, record)
                for record, outcome in zip(entry.records, outcomes, strict=True)
                if isinstance(record, _DescribedRecord) and outcome.verdict is Verdict.APPLIED
            ]
            if cluster.level >= 2:
                written += _hash_changed_clients(state, entry, outcomes, changed_clients)
            counters = (cluster.position, cluster.last_upload_id, cluster.attempt_horizon)
            data = msgspec.msgpack.encode((cluster.digest, entry.batch_id, counters, results, *written))
            hasher = blake3.blake3()
            for start in range(0, len(data), _HASH_STEP_BYTES):
                hasher.update(data[start : start + _HASH_STEP_BYTES])
            cluster.digest = hasher.digest(len(cluster.digest) or _DIGEST_BYTES)
        self._by_position[cluster.position] = cluster.digest
        if len(self._by_position) > _MAX_RECENT_COUNT:
            self._by_position.popitem(last=False)

    def get_digest(self, cluster: ClusterState, position: int) -> bytes | None:
        return cluster.digest if position == cluster.position else self._by_position.get(position)


def has_state_digest(cluster: ClusterState) -> bool:
    return len(cluster.digest) >= _STATE_DIGEST_BYTES


def _describe_written_state(state: LedgerState, record: _DescribedRecord) -> object:
    """A later record of the entry may have deleted or replaced the federation."""
    if not (federation := state.federations.get(record.federation)):
        return None
    clients, job = [], federation.lifecycle.rollback
    if isinstance(record, CopiedModelsRecord):
        indexes = (copy.client_index for copy in record.models)
        clients = [federation.clients_by_index[each] for each in indexes if each < len(federation.clients)]
    elif isinstance(record, RenewalRecord) and (client := federation.clients.get(record.client_id)):
        clients = [client]
    return (
        federation.settings_generation,
        [shape.client_count for shape in federation.definition.earlier_shapes],
        job and (job.generation, job.pending_count),
        [(each.token_hash, each.version, each.min_base_version, each.partition) for each in clients],
    )


def _hash_changed_clients(
    state: LedgerState, entry: Entry, outcomes: Sequence[Outcome], changed_clients: Sequence[Client]
) -> list[bytes]:
    """A finalization covers all clients, since nodes of two releases have applied the entries before it."""
    if any(
        isinstance(record, LevelRecord) and outcome.verdict is Verdict.APPLIED
        for record, outcome in zip(entry.records, outcomes, strict=True)
    ):
        federations = (each for _, each in sorted(state.federations.items()))
        groups = [each.clients_by_index for each in federations if each.lifecycle.phase != "importing"]
    else:
        groups = [list(group) for _, group in itertools.groupby(changed_clients, lambda each: each.table)]
    return [_hash_clients(clients) for clients in groups if clients]


def _hash_clients(clients: Sequence[Client]) -> bytes:
    """`clients` belong to one federation."""
    names = [(each.client_id, each.stored_token_hash, each.stored_partition) for each in clients]
    hasher = blake3.blake3(msgspec.msgpack.encode(names))
    rows = clients[0].table.rows[[each.index for each in clients]]
    for part, columns in (
        (rows, _CLIENT_COLUMNS),
        (rows["upload"], _UPLOAD_COLUMNS),
        (rows["model"], _MODEL_COLUMNS),
    ):
        for column in columns:
            hasher.update(part[column].tobytes())
    return hasher.digest(_DIGEST_BYTES)


def _compute_state_digest(state: LedgerState) -> bytes:
    """It has only values that clients see, and that neither a restart nor a migration changes."""
    hasher = blake3.blake3(state.cluster.digest)
    for name, federation in sorted(state.federations.items()):
        if (phase := federation.lifecycle.phase) != "importing":
            hasher.update(msgspec.msgpack.encode((name, phase, federation.settings_generation)))
            for client in federation.clients_by_index:
                receipt = (upload := client.upload) and (upload.sequence, upload.round_id, upload.digest)
                hasher.update(
                    msgspec.msgpack.encode((client.client_id, client.token_hash, client.version, receipt))
                )
    return hasher.digest(_STATE_DIGEST_BYTES)
