"""Pure decisions on ledger time and on what has expired."""

import numpy as np
from numpy.typing import NDArray

from fedkin.ledger.state import Client, Federation, Retention, TimeMark
from fedkin.protocol.messages import FederationSettings

MAX_ATTEMPT_AGE_S = 20.0
_MARK_INTERVAL_S = 1.0
_MAX_MARK_LEAD_S = 30.0
_MARKS_PER_AGE = 32
# A batch stays in the CPU's cache, which shortens the pause of all event loops. See journal/scale.md.
_CLIENT_BATCH_SIZE = 256


def add_time_mark(marks: list[TimeMark], mark: TimeMark, now_s: float) -> list[TimeMark]:
    """Append `mark`, and thin older marks to a spacing proportional to their age.

    A missing mark only delays expiry, by at most about 6% of the retention.
    """
    is_in_future = mark.clock_s > now_s + _MAX_MARK_LEAD_S
    is_too_soon = bool(marks) and mark.clock_s < marks[-1].clock_s + _MARK_INTERVAL_S
    if is_in_future or is_too_soon:
        return marks
    thinned = marks[:1]
    for candidate in marks[1:]:
        if candidate.clock_s - thinned[-1].clock_s >= (now_s - candidate.clock_s) / _MARKS_PER_AGE:
            thinned.append(candidate)
    return [*thinned, mark]


def find_time_mark(marks: list[TimeMark], clock_s: float) -> TimeMark:
    """Return the newest mark that is not after `clock_s`."""
    return next((mark for mark in reversed(marks) if mark.clock_s <= clock_s), TimeMark(0.0, 0, 0))


def get_expiry_interval_s(settings: FederationSettings) -> float:
    return min(max(min(settings.upload_retention_s, settings.history_retention_s) / 20, 2.0), 900.0)


def compute_retention(federation: Federation, marks: list[TimeMark], now_s: float) -> Retention:
    """Expire old uploads, except each client's latest and the inputs of each current model."""
    previous, settings = federation.retention, federation.settings
    upload_mark = find_time_mark(marks, now_s - settings.upload_retention_s)
    history_mark = find_time_mark(marks, now_s - settings.history_retention_s)
    upload_horizon = max(previous.upload_horizon, upload_mark.upload_id)
    clients = federation.clients_by_index
    batches = [
        _find_referenced_ids(clients[start : start + _CLIENT_BATCH_SIZE], upload_horizon)
        for start in range(0, len(clients), _CLIENT_BATCH_SIZE)
    ]
    # np.unique hashes since NumPy 2.3, which takes seconds for a large fleet, on all nodes at once.
    old_ids = np.sort(np.concatenate([np.empty(0, np.int64), *batches]))
    pinned_ids = frozenset(old_ids[np.diff(old_ids, prepend=0) != 0].tolist())
    return Retention(upload_horizon, pinned_ids, max(previous.history_horizon, history_mark.position), now_s)


def _find_referenced_ids(clients: list[Client], max_upload_id: int) -> NDArray[np.int64]:
    """Return the ids up to `max_upload_id` of the clients' latest uploads and current models' inputs."""
    models = [client.model for client in clients if client.model]
    upload_ids = np.concatenate(
        [
            np.array([client.upload.upload_id for client in clients if client.upload], np.int64),
            np.array([model.own_upload_id for model in models], np.int64),
            np.frombuffer(b"".join(model.blend.neighbor_upload_ids for model in models), np.int64),
        ]
    )
    return upload_ids[upload_ids <= max_upload_id]
