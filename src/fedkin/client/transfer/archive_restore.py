"""Restores a federation from its continuous backup. The nodes read the archive themselves."""

import itertools
import time

from fedkin.client.admin import AdminClient
from fedkin.client.admin.api import add_query
from fedkin.client.transfer.page_streams import ProgressCallback
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.transfer import Omission

_POLL_INTERVAL_S = 0.5
_ERROR_TIMEOUT_S = 90.0
"""A node reports one failure for 60 s, even if its retry is advancing."""
_CHECK_WAIT_S = 2
_BACKFILL_WAIT_S = 10.0


def restore_from_archive(
    admin: AdminClient,
    name: str,
    *,
    replaces: bool = False,
    origin_id: str | None = None,
    previous_count: int = 0,
    accept_missing: bool = False,
    on_progress: ProgressCallback = lambda text: None,
) -> bool:
    """Return once `resume_federation` can follow. The nodes go on with the older uploads and history.

    `replaces` deletes a federation of that name. `origin_id` chooses among unrelated ones in the archive.
    `previous_count` skips that many of the latest backups. `accept_missing` lets a backup that is damaged or
    far behind replace the federation. The result is False if an earlier call had restored the same backup.
    """
    status = admin.find_phase(name)
    replaced_id = status.history_id if status and replaces else ""
    if previous_count or accept_missing:
        admin.check_upgraded_nodes("--previous" if previous_count else "--accept-missing")
    route = add_query(
        "archive-restore",
        replaces=replaced_id or None,
        origin_id=origin_id,
        previous=previous_count or None,
        accepts_missing=int(accept_missing) or None,
        wait_s=_CHECK_WAIT_S if admin.has_upgraded_nodes() else None,
    )
    for attempt_index in itertools.count():
        admin.send_transfer_message("PUT", name, route, None, type(None))
        if (current := admin.find_phase(name)) and current.history_id not in ("", replaced_id):
            break
        if not attempt_index:
            on_progress("The nodes are checking the whole backup before they change anything")
    if status and status.history_id and not replaces and status.phase != "importing":
        return False
    on_progress("The nodes are reading the clients and the inputs of their models")
    deadline, reported_errors = time.monotonic() + _ERROR_TIMEOUT_S, set[str]()
    while admin.get_phase(name).phase == "importing":
        time.sleep(_POLL_INTERVAL_S)
        archive = (cluster := admin.get_cluster_status()).archive
        errors = archive.list_backup_errors(name) if archive else []
        # One node after the other takes the restore over.
        if len(errors) < max(1, sum(node.state == "ready" for node in cluster.nodes)):
            deadline = time.monotonic() + _ERROR_TIMEOUT_S
        elif time.monotonic() > deadline:
            raise UnavailableError(f"the restore is stuck, and the nodes keep retrying it: {errors[0]}")
        if errors and errors[0] not in reported_errors:
            reported_errors.add(errors[0])
            on_progress(f"Retrying: {errors[0]}")
    return True


def list_omissions(admin: AdminClient, name: str) -> tuple[list[Omission], bool]:
    """Return what the restore has left out, and whether that is final. It waits for a short backfill."""
    deadline = time.monotonic() + _BACKFILL_WAIT_S
    while not (is_final := not admin.get_phase(name).backfill) and time.monotonic() < deadline:
        time.sleep(_POLL_INTERVAL_S)
    return admin.get_restore_report(name).omissions, is_final
