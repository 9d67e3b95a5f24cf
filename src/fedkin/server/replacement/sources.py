"""Finds the version that each client had at a point of the history. Every function blocks: use a thread."""

import bisect
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedkin.ledger.history.queries import History
from fedkin.ledger.history.rows import MAX_KEY
from fedkin.ledger.replacement_types import RollbackPoint
from fedkin.ledger.state import Client, Federation, Model, Upload
from fedkin.protocol.messages import Replacement
from fedkin.protocol.replacement import RollbackTarget


class Source(NamedTuple):
    """A version to copy."""

    client: Client
    version: int
    model: Model | None
    """None for the initial parameters, and if the lineage is erased or expired."""
    is_erased: bool = False
    is_expired: bool = False


def find_point(
    history: History, name: str, target: RollbackTarget, last_upload_id: int, round_id: int, time_ms: int
) -> RollbackPoint:
    """`history` has the uploads up to `last_upload_id`, `round_id` and `time_ms` are the present ones."""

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
        round_id, time_ms = target.round_id or 0, int(1000 * later.received_at_s) if later else time_ms
    else:
        round_id, time_ms = later.round_id - 1 if later else round_id, int(1000 * target.time_s)
    return RollbackPoint(
        round_id, upload_id, kept.round_id if kept else 0, time_ms, target.time_s is not None
    )


def find_sources(
    history: History, federation: Federation, point: RollbackPoint, versions: Mapping[int, int]
) -> list[Source]:
    """`versions` has the clients by index, each with a version up to which `history` has its models."""
    later_versions, sources = _find_later_versions(history, federation, point), []
    for index, version in versions.items():
        client = federation.clients_by_index[index]
        later = [each.version for each in client.replacements if _is_later_replacement(point, each)]
        later_version, later_digest = later_versions.get(client.client_id.encode(), (MAX_KEY, b""))
        version = min(version + 1, later_version, *later) - 1
        sources.append(_find_source(history, federation, point, client, version, later_digest.hex()))
    return sources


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
) -> Source:
    if client.is_initial_version(version):
        return Source(client, version, None)
    if client.is_version_erased(version):
        return Source(client, version, None, is_erased=True)
    model = client.model
    if not model or model.version != version:
        model = next(iter(history.list_models(federation.name, client.client_id, version, 1)), None)
    # A restore skips versions, and gives the next one the same model.
    if model and (model.version == version or model.blend.digest == next_digest):
        if not _are_later(federation, point, model.round_id, model.own_upload_id, model.time_ms):
            return Source(client, model.version, model)
    elif model or not federation.retention.history_horizon:  # No lineage is missing, so it had none.
        return Source(client, version, None)
    return Source(client, version, None, is_expired=True)


def _find_later_versions(
    history: History, federation: Federation, point: RollbackPoint
) -> dict[bytes, tuple[int, bytes]]:
    """Return by client_id the first version after `point`, and its digest."""
    progress = federation.lifecycle.imported
    position = point.upload_round_id - federation.lifecycle.round_offset
    if progress and progress.summary and point.upload_round_id <= progress.summary.round_id:
        position = 0  # Imported models have the positions of their import.
    found: dict[bytes, tuple[int, bytes]] = {}
    for rows in history.iterate_model_rows(federation.name, position):
        rows = rows[_are_later(federation, point, rows["round_id"], rows["own_upload_id"], rows["time_ms"])]
        for client_id, version, digest in rows[["client_id", "version", "digest"]].tolist():
            if version < found.get(client_id, (MAX_KEY,))[0]:
                found[client_id] = version, digest
    return found


def _are_later(
    federation: Federation,
    point: RollbackPoint,
    positions: ArrayLike,
    own_upload_ids: ArrayLike,
    times_ms: ArrayLike,
) -> NDArray[np.bool_]:
    """Return for each model whether it was created after `point`."""
    progress, positions = federation.lifecycle.imported, np.asarray(positions)
    is_imported = positions <= (progress.last_page_position if progress else -1)
    is_later: NDArray[np.bool_] = (
        np.greater(own_upload_ids, point.upload_id)
        | (~is_imported & (positions + federation.lifecycle.round_offset > point.round_id))
        | ((is_imported | point.is_time_exact) & np.greater(times_ms, point.time_ms))
    )
    return is_later


def _is_later_replacement(point: RollbackPoint, replacement: Replacement) -> bool:
    return replacement.round_id > point.round_id or (
        point.is_time_exact and replacement.time_ms > point.time_ms
    )
