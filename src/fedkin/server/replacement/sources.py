"""Finds the version that each client had at a point of the history. Every function blocks: use a thread."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np

from fedkin.ledger.history.queries import ROWS_PER_PAGE, History
from fedkin.ledger.history.rows import MAX_KEY, create_models
from fedkin.ledger.replacement_types import RollbackPoint
from fedkin.ledger.rules.replacement import MAX_REPLACEMENT_COUNT
from fedkin.ledger.state import Client, Federation, Model, Upload

_FIRST_SCAN_POSITION_COUNT = 64
_ROWS_PER_LOOKUP = 100
"""A scan reads about this many rows in the time of one lookup by version."""


class Source(NamedTuple):
    """A version to copy."""

    client: Client
    version: int
    model: Model | None
    """None for the initial parameters, and if the lineage is erased or expired."""
    is_inexact: bool = False
    """Whether a read at the point may have returned another model."""
    is_expired: bool = False
    """Whether the lineage at the point has expired. `version` is then only an upper bound."""
    upload: Upload | None = None
    """The client's latest upload at the point, if no version had it yet."""


def find_sources(
    history: History, federation: Federation, point: RollbackPoint, versions: Mapping[int, int]
) -> list[Source]:
    """`versions` has the clients by index, each with a version up to which `history` has its models."""
    position = point.upload_round_id - federation.lifecycle.round_offset
    if _is_imported(federation, point.upload_round_id):
        position = 0  # Imported models have the positions of their import.
    later_versions, targets = _find_later_versions(history, federation.name, point, position), []
    for index, version in versions.items():
        client = federation.clients_by_index[index]
        later = [each.version for each in client.replacements if each.round_id > point.round_id]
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


def add_unblended_uploads(
    history: History, name: str, point: RollbackPoint, sources: list[Source], uploads: dict[int, Upload]
) -> list[Source]:
    """Set `Source.upload`, and add it to `uploads`, which has the sources' inputs."""
    later_sequences, after_id = defaultdict[bytes, list[int]](list), point.upload_id
    while len(rows := history.list_rows(name, after_id, MAX_KEY, ROWS_PER_PAGE)):
        for client_id, sequence in rows[["client_id", "sequence"]].tolist():
            later_sequences[client_id].append(sequence)
        after_id = int(rows["upload_id"][-1])

    def add_upload(source: Source) -> Source:
        client, first = source.client, uploads.get(source.model.own_upload_id) if source.model else None
        if source.is_expired or (source.model and not first):
            return source
        floor = max(
            client.erased_sequence,
            first.sequence if first and first.client_id == client.client_id else 0,
            *(each.sequence for each in client.replacements if each.version <= source.version),
        )
        sequences = [each for each in later_sequences.get(client.client_id.encode(), ()) if each > floor]
        # It may have uploads that are later than the synced history.
        highest_sequence = client.highest_sequence
        limit = len(sequences) + 1
        while highest_sequence - floor > len(sequences) and (
            found := history.list_client_uploads(name, client.client_id, highest_sequence, limit)
        ):
            if upload := next((each for each in found if each.upload_id <= point.upload_id), None):
                if upload.sequence <= floor:
                    break
                return source._replace(upload=uploads.setdefault(upload.upload_id, upload))
            highest_sequence, sequences = found[-1].sequence - 1, []
        return source

    return list(map(add_upload, sources))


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
    may_be_copy = _may_be_forgotten_copy(client, version)
    # An erasure of a copy's inputs gives it the initial parameters, and nothing dates that version.
    earlier_copies = [each for each in client.replacements if each.version <= version]
    initial = Source(
        client, version, None, is_inexact=any(not each.is_initial for each in earlier_copies[-1:])
    )
    if client.is_initial_version(version) and not may_be_copy:
        return initial
    if client.is_version_erased(version):
        return Source(client, version, None, is_inexact=True)
    if not (model := model or client.model) or model.version != version:
        model = next(iter(history.list_models(federation.name, client.client_id, version, 1)), None)
    if may_be_copy and not (model and model.version == version and not model.time_ms):
        return Source(client, version, None, is_expired=True)  # Only the model of a round has no time.
    # A restore skips versions, and gives the next one the same model.
    if model and (model.version == version or model.blend.digest == next_digest):
        if max(model.get_upload_ids()) <= point.upload_id:
            return _skip_later_rebuilds(history, federation, point, client, model)
    elif model or not (federation.retention.history_horizon or federation.lifecycle.imported):
        return initial  # No lineage is missing, so it had none.
    elif _precedes_next_upload(history, federation.name, point, client, version):
        # `version` may be a later one whose lineage has expired, and a copy's source counts as initial.
        return Source(client, max(each for each in client.list_initial_versions() if each <= version), None)
    return Source(client, version, None, is_expired=True)


def _may_be_forgotten_copy(client: Client, version: int) -> bool:
    """Such a copy has the inputs of an earlier round, and nothing tells its own round."""
    kept = client.replacements
    return len(kept) == MAX_REPLACEMENT_COUNT and kept[0].version < version < kept[1].version


def _precedes_next_upload(
    history: History, name: str, point: RollbackPoint, client: Client, version: int
) -> bool:
    """Whether the client had not uploaded since it last got the initial parameters, which a restore keeps."""
    copies = [each for each in client.replacements if each.version <= version][-1:]
    if any(not each.is_initial for each in copies):
        return False
    floor = max([client.erased_sequence, *(each.sequence for each in copies)])
    # Sequences can be applied in any order, so each one above `floor` needs a receipt from after the point.
    boundaries = [max(each, floor + 1) for each in client.used_sequences or (1, client.highest_sequence + 1)]
    count, sequence = sum(boundaries[1::2]) - sum(boundaries[::2]), client.highest_sequence
    while count and (
        uploads := history.list_client_uploads(name, client.client_id, sequence, min(count, ROWS_PER_PAGE))
    ):
        if any(each.upload_id <= point.upload_id or each.sequence <= floor for each in uploads):
            return False
        count, sequence = count - len(uploads), uploads[-1].sequence - 1
    return not count


def _skip_later_rebuilds(
    history: History, federation: Federation, point: RollbackPoint, client: Client, model: Model
) -> Source:
    """An upload's first model counts toward the round of its last input, but a further one toward its own.

    An imported model has lost that round, so it stays the source, and counts as inexact.
    """
    latest, has_rounds = model, not _is_imported(federation, point.round_id)
    while (
        model.time_ms
        and all(each.version != model.version for each in client.replacements)
        and (
            (has_later_time := model.time_ms > point.time_ms)  # The round of a time ends at the next upload.
            or not has_rounds
            or federation.get_round_id(model.round_id) > point.round_id
        )
        and (earlier := history.list_models(federation.name, client.client_id, model.version - 1, 1))
        and model.own_upload_id in earlier[0].get_upload_ids()
    ):
        if not has_later_time and _is_imported_model(federation, model):
            model = earlier[0]
        else:
            latest = model = earlier[0]
    return Source(client, latest.version, latest, is_inexact=latest.blend.digest != model.blend.digest)


def _is_imported(federation: Federation, round_id: int) -> bool:
    progress = federation.lifecycle.imported
    return bool(progress and progress.summary and round_id <= progress.summary.round_id)


def _is_imported_model(federation: Federation, model: Model) -> bool:
    """Its round id tells that only if this cluster's log was shorter than the source's."""
    progress, position = federation.lifecycle.imported, model.round_id
    is_in_page = progress is not None and position <= progress.last_page_position
    return is_in_page or _is_imported(federation, federation.get_round_id(position))


def _find_later_versions(
    history: History, name: str, point: RollbackPoint, position: int
) -> dict[bytes, tuple[int, bytes]]:
    """Return by client_id the first version after `point` from `position` on, and its digest."""
    found: dict[bytes, tuple[int, bytes]] = {}
    for rows, neighbor_ids, _ in history.iterate_models(name, position, MAX_KEY):
        last_ids = rows["own_upload_id"].copy()
        np.maximum.at(last_ids, np.repeat(np.arange(len(rows)), rows["neighbor_count"]), neighbor_ids)
        later_rows = rows[last_ids > point.upload_id]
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
