"""The clients and the models that a logged rollback covers in another copy of its federation."""

import math
import zlib
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedkin.ledger.state import Client, Federation
from fedkin.protocol.rollback_log import LoggedRollback, RollbackScope, decode_scope
from fedkin.protocol.schema import compute_digest
from fedkin.protocol.transfer import ExportSummary, get_backup_history_id

_MAX_HASHED_ID_COUNT = 1000
"""Every record of the archive has the whole log, so a larger rollback names its clients by index."""
_ID_HASH_BYTES = 6
_MAX_SCOPE_BYTES = 8 * 2**10
_MAX_VERSION_COUNT = 50_000
_MAX_VERSION_BYTES = 96 * 2**10
_MAX_LOG_BYTES = 192 * 2**10
"""No versions are added beyond it. The whole log is in one ledger entry, and two logs in one request."""


def encode_scope(federation: Federation, client_mask: bytes, client_ids: list[str] | None) -> bytes:
    """Return `LoggedRollback.compressed_mask`."""
    lifecycle, clients = federation.lifecycle, federation.clients_by_index
    is_hashed = client_ids and len(client_ids) <= _MAX_HASHED_ID_COUNT
    is_changed = np.unpackbits(np.frombuffer(client_mask, np.uint8))
    scope = RollbackScope(
        client_ids is None,
        b"".join(_hash_id(clients[index]) for index in np.flatnonzero(is_changed)) if is_hashed else b"",
        len(clients),
        _hash_order(clients),
        lifecycle.restore_point[0] if lifecycle.restore_point else None,
        lifecycle.counter_floor,
    )
    return zlib.compress(client_mask) + msgspec.msgpack.encode(scope)


def add_versions(
    rollback: LoggedRollback, clients: Sequence[Client], log: Sequence[LoggedRollback]
) -> LoggedRollback | None:
    """`clients` are those of the mask, after their fence. Return None if the result would be too large."""
    mask, scope = decode_scope(rollback)
    versions = np.array(
        [each.version + 1 if each.is_fenced else each.min_base_version for each in clients], "<i8"
    )
    content = zlib.compress(versions.view(np.uint8).reshape(-1, 8).T.tobytes())
    free_bytes = min(_MAX_LOG_BYTES - sum(len(each.compressed_mask) for each in log), _MAX_VERSION_BYTES)
    if not scope or len(clients) > _MAX_VERSION_COUNT or len(content) > free_bytes:
        return None
    suffix = msgspec.msgpack.encode(replace(scope, compressed_versions=content))
    return replace(rollback, compressed_mask=zlib.compress(mask) + suffix)


def get_max_mask_bytes(federation: Federation) -> int:
    """Return the limit of `LoggedRollback.compressed_mask`."""
    count = len(federation.clients)
    return count // 7 + min(8 * count, _MAX_VERSION_BYTES) + _MAX_SCOPE_BYTES


def list_earlier_clients(federation: Federation) -> list[Client]:
    """Return all but those that the backup lacks and that were enrolled during a suspension."""
    summary = _find_restored_summary(federation)
    count = summary.client_count if summary else len(federation.clients)
    return [each for each in federation.clients_by_index if each.index < count or each.credential_time_ms]


def select_clients(federation: Federation, rollback: LoggedRollback) -> NDArray[np.bool_]:
    """Return by index whether `rollback` covers the client. If that cannot be told, it covers all."""
    is_covered = np.zeros(len(federation.clients), bool)
    if (offsets := _match_clients(federation, rollback)) is None:
        # A client from an earlier suspension has no `credential_time_ms` either. A new one loses only a copy.
        clients = list_earlier_clients(federation) + [
            each for each in federation.clients_by_index if not each.model
        ]
        is_covered[[each.index for each in clients]] = any(decode_scope(rollback)[0])
    else:
        is_covered[list(offsets)] = True
        scope, summary = decode_scope(rollback)[1], _find_restored_summary(federation)
        if scope and summary and scope.covers_all:  # A backup from another branch can have further clients.
            is_covered[scope.client_count : summary.client_count] = True
    return is_covered


def find_versions(federation: Federation, rollback: LoggedRollback) -> dict[int, int]:
    """Return by client index the known versions that `rollback` has assigned, unless they are too high."""
    if not (scope := decode_scope(rollback)[1]):
        return {}
    try:
        content = zlib.decompressobj().decompress(scope.compressed_versions, 8 * _MAX_VERSION_COUNT)
        versions = np.frombuffer(np.frombuffer(content, np.uint8).reshape(8, -1).T.tobytes(), "<i8").tolist()
    except (zlib.error, ValueError):
        return {}
    return {
        index: versions[offset]
        for index, offset in (_match_clients(federation, rollback) or {}).items()
        if offset < len(versions) and 0 < versions[offset] <= federation.clients_by_index[index].version
    }


def has_known_order(federation: Federation, rollback: LoggedRollback) -> bool:
    """Otherwise `select_clients` covers all, and may cover fewer once the later clients are added."""
    return _match_clients(federation, rollback) is not None


def _match_clients(federation: Federation, rollback: LoggedRollback) -> dict[int, int] | None:
    """Return by index each covered client's offset among those of the mask, or None in another order."""
    (mask, scope), clients = decode_scope(rollback), federation.clients_by_index
    if scope and (hashes := scope.id_hashes):
        starts = range(0, len(hashes), _ID_HASH_BYTES)
        offsets = {hashes[start : start + _ID_HASH_BYTES]: offset for offset, start in enumerate(starts)}
        return {each.index: offsets[key] for each in clients if (key := _hash_id(each)) in offsets}
    for order in (list_earlier_clients(federation), clients):
        if not scope or _hash_order(order[: scope.client_count]) == scope.order_digest:
            bits = np.unpackbits(np.frombuffer(mask or b"\0", np.uint8), count=len(order))
            return {order[index].index: offset for offset, index in enumerate(np.flatnonzero(bits))}
    return None


def find_replaced_round(federation: Federation, rollback: LoggedRollback) -> int | None:
    """Return the round that `rollback` keeps, if the restored state may descend from that round's successor.

    Round ids rise along a history and across a move, but a restore starts a branch that uses them again.
    """
    lifecycle, round_id = federation.lifecycle, rollback.kept_round_id
    summary, (_, scope) = _find_restored_summary(federation), decode_scope(rollback)
    if not lifecycle.restore_point or round_id >= lifecycle.restore_point[0]:
        return None
    source_id = lifecycle.imported.source_id if lifecycle.imported else None
    if rollback.history_id and rollback.history_id == get_backup_history_id(source_id):
        return round_id
    if not scope:
        return None
    rollback_branch = math.inf if scope.restored_round_id is None else scope.restored_round_id
    if not summary:  # The restore of a disk has overwritten the earlier branch.
        is_shared = round_id <= rollback_branch or scope.counter_floor == lifecycle.counter_floor
        return round_id if is_shared else None
    backup_branch = summary.restore_point[0] if summary.restore_point else math.inf
    # A side that was restored after the round may descend from the other's branch, but not from a later one.
    may_descend = (rollback_branch > backup_branch) == (scope.counter_floor > summary.counter_floor)
    is_shared = (
        scope.counter_floor == summary.counter_floor
        or round_id <= min(rollback_branch, backup_branch)
        or (may_descend and round_id < max(rollback_branch, backup_branch) < math.inf)
    )
    return round_id if is_shared else None


def _find_restored_summary(federation: Federation) -> ExportSummary | None:
    """Return that of the import, if it was the last restore."""
    imported, restore_point = federation.lifecycle.imported, federation.lifecycle.restore_point
    summary = imported.summary if imported else None
    return summary if summary and restore_point == (summary.round_id, summary.time_s) else None


def _hash_id(client: Client) -> bytes:
    return bytes.fromhex(compute_digest(client.client_id.encode()))[:_ID_HASH_BYTES]


def _hash_order(clients: Sequence[Client]) -> str:
    return compute_digest("/".join(each.client_id for each in clients).encode())[:16]
