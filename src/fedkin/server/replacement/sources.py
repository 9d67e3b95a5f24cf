"""Finds the version that each client had at a point of the history. Every function blocks: use a thread."""

import bisect
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np

from fedkin.ledger.history.queries import History
from fedkin.ledger.history.rows import MAX_KEY, create_models
from fedkin.ledger.replacement_types import RollbackPoint
from fedkin.ledger.state import Client, Federation, Model, Upload
from fedkin.protocol.messages import Replacement
from fedkin.protocol.replacement import RollbackTarget
from fedkin.protocol.transfer import MAX_COUNTER

_FIRST_SCAN_POSITION_COUNT = 64
_ROWS_PER_LOOKUP = 100
"""A scan reads about this many rows in the time of one lookup by version."""


class Source(NamedTuple):
    """A version to copy."""

    client: Client
    version: int
    model: Model | None
    """None for the initial parameters, and if the lineage is erased or expired."""
    is_erased: bool = False
    is_expired: bool = False


def find_point(
    history: History, name: str, target: RollbackTarget, last_upload_id: int, round_id: int
) -> RollbackPoint:
    """`history` has the uploads up to `last_upload_id`, and `round_id` is the current round."""

    def find_next_upload(after_id: int) -> Upload | None:
        return next(iter(history.list_uploads(name, after_id, last_upload_id, 1)), None)

    def is_followed_by_later_upload(upload_id: int) -> bool:
        if not (upload := find_next_upload(upload_id)):
            return True
        if target.time_s is None:
            return upload.round_id > (target.round_id or 0)
        return upload.received_at_s > target.time_s

    upload_id = bisect.bisect_left(range(last_upload_id), True, key=is_followed_by_later_upload)
    kept, later = find_next_upload(upload_id - 1) if upload_id else None, find_next_upload(upload_id)
    if target.time_s is None:
        round_id, time_ms = target.round_id or 0, MAX_COUNTER
    else:
        round_id, time_ms = later.round_id - 1 if later else round_id, int(1000 * target.time_s)
    return RollbackPoint(round_id, upload_id, kept.round_id if kept else 0, time_ms)


def find_sources(
    history: History, federation: Federation, point: RollbackPoint, versions: Mapping[int, int]
) -> list[Source]:
    """`versions` has the clients by index, each with a version up to which `history` has its models."""
    position, progress = (
        point.upload_round_id - federation.lifecycle.round_offset,
        federation.lifecycle.imported,
    )
    if progress and progress.summary and point.upload_round_id <= progress.summary.round_id:
        position = 0  # Imported models have the positions of their import.
    later_versions, targets = _find_later_versions(history, federation.name, point, position), []
    for index, version in versions.items():
        client = federation.clients_by_index[index]
        later = [each.version for each in client.replacements if _is_later_replacement(point, each)]
        later_version, later_digest = later_versions.get(client.client_id.encode(), (MAX_KEY, b""))
        targets.append((client, min(version + 1, later_version, *later) - 1, later_digest.hex()))
    earlier_versions = {
        client.client_id: version for client, version, _ in targets if 0 < version < client.version
    }
    models = _find_recent_models(history, federation.name, earlier_versions, position)
    return [
        _find_source(history, federation, point, client, version, digest, models.get(client.client_id))
        for client, version, digest in targets
    ]


def find_inputs(history: History, name: str, sources: Iterable[Source]) -> dict[int, Upload]:
    """Return by id those inputs that still have a receipt."""
    upload_ids = {each for source in sources if source.model for each in source.model.get_upload_ids()}
    return {upload.upload_id: upload for upload in history.find_uploads(list(upload_ids), name)}


def _find_source(
    history: History,
    federation: Federation,
    point: RollbackPoint,
    client: Client,
    version: int,
    next_digest: str,
    model: Model | None,
) -> Source:
    """`model` is that of `version`, if the caller has it."""
    if client.is_initial_version(version):
        return Source(client, version, None)
    if client.is_version_erased(version):
        return Source(client, version, None, is_erased=True)
    if not (model := model or client.model) or model.version != version:
        model = next(iter(history.list_models(federation.name, client.client_id, version, 1)), None)
    # A restore skips versions, and gives the next one the same model.
    if model and (model.version == version or model.blend.digest == next_digest):
        if not _is_later(point, max(model.get_upload_ids()), model.time_ms):
            return Source(client, model.version, model)
    elif model or not (federation.retention.history_horizon or federation.lifecycle.imported):
        return Source(client, version, None)  # No lineage is missing, so it had none.
    return Source(client, version, None, is_expired=True)


def _find_later_versions(
    history: History, name: str, point: RollbackPoint, position: int
) -> dict[bytes, tuple[int, bytes]]:
    """Return by client_id the first version after `point` from `position` on, and its digest."""
    found: dict[bytes, tuple[int, bytes]] = {}
    for rows, neighbor_ids, _ in history.iterate_models(name, position, MAX_KEY):
        last_ids = rows["own_upload_id"].copy()
        np.maximum.at(last_ids, np.repeat(np.arange(len(rows)), rows["neighbor_count"]), neighbor_ids)
        later_rows = rows[_is_later(point, last_ids, rows["time_ms"])]
        for client_id, version, digest in later_rows[["client_id", "version", "digest"]].tolist():
            if version < found.get(client_id, (MAX_KEY,))[0]:
                found[client_id] = version, digest
    return found


def _find_recent_models(
    history: History, name: str, versions: dict[str, int], position: int
) -> dict[str, Model]:
    """Scan backward from `position` for `versions`, as long as that is faster than a lookup of each."""
    keys = {(client_id.encode(), version) for client_id, version in versions.items()}
    models: dict[str, Model] = {}
    row_count, position_count = 0, _FIRST_SCAN_POSITION_COUNT
    while position > 0 and row_count < _ROWS_PER_LOOKUP * (len(keys) - len(models)):
        for batch in history.iterate_models(name, position - position_count + 1, position):
            is_found = np.array([key in keys for key in batch.rows[["client_id", "version"]].tolist()])
            models |= {model.client_id: model for model in create_models(name, batch.select_rows(is_found))}
            row_count += len(is_found)
        position, position_count = position - position_count, 2 * position_count
    return models


def _is_later(point: RollbackPoint, last_input_id: Any, time_ms: Any) -> Any:
    """A late model counts toward the round of its last input. The arguments may be arrays."""
    return (last_input_id > point.upload_id) | (time_ms > point.time_ms)


def _is_later_replacement(point: RollbackPoint, replacement: Replacement) -> bool:
    return replacement.round_id > point.round_id or replacement.time_ms > point.time_ms
