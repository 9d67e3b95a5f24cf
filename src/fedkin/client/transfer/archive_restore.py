"""Restores a federation from its continuous backup. The nodes read the archive themselves."""

import time

from fedkin.client.admin import AdminClient
from fedkin.client.admin.api import add_query
from fedkin.client.transfer.page_streams import ProgressCallback
from fedkin.protocol.errors import UnavailableError

_POLL_INTERVAL_S = 0.5
_ERROR_TIMEOUT_S = 60.0


def restore_from_archive(
    admin: AdminClient,
    name: str,
    *,
    replaces: bool = False,
    origin_id: str | None = None,
    previous_count: int = 0,
    on_progress: ProgressCallback = lambda text: None,
) -> None:
    """Return once `resume_federation` can follow. The nodes go on with the older uploads and history.

    `replaces` deletes a federation of that name. `origin_id` chooses among unrelated ones in the archive.
    `previous_count` skips that many of the latest backups.
    """
    status = admin.find_phase(name) if replaces else None
    route = add_query(
        "archive-restore",
        replaces=(status.history_id or None) if status else None,
        origin_id=origin_id,
        previous=previous_count or None,
    )
    admin.send_transfer_message("PUT", name, route, None, type(None))
    on_progress("The nodes are reading the clients and the inputs of their models")
    deadline, reported_errors = time.monotonic() + _ERROR_TIMEOUT_S, set[str]()
    while admin.get_phase(name).phase == "importing":
        time.sleep(_POLL_INTERVAL_S)
        archive = (cluster := admin.get_cluster_status()).archive
        errors = (
            [each for each in archive.backup_errors.values() if each.startswith(f"{name}: ")]
            if archive
            else []
        )
        if archive and len(archive.errors) >= sum(node.state != "unreachable" for node in cluster.nodes):
            errors += archive.errors.values()
        if not errors:
            deadline = time.monotonic() + _ERROR_TIMEOUT_S
        elif time.monotonic() > deadline:
            raise UnavailableError(f"the restore is stuck, and the nodes keep retrying it: {errors[0]}")
        elif errors[0] not in reported_errors:
            reported_errors.add(errors[0])
            on_progress(f"Retrying: {errors[0]}")
