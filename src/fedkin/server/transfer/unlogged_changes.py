"""Keeps a restore from undoing a deletion or a change of credentials whose sender writes no change log."""

import asyncio
import socket
import time
from pathlib import Path

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import ChangeLogRecord
from fedkin.protocol.admin import CredentialState
from fedkin.protocol.change_log import Entry, append_entries, list_local_paths
from fedkin.protocol.errors import OutcomeUnknownError
from fedkin.protocol.transfer import UNLOGGED_PATH, ChangeLogInfo
from fedkin.server.operations.preconditions import report_partial_change
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import create_phase_status, get_time_ms
from fedkin.server.timeouts import TRANSFER_TIMEOUT_S


class UnloggedChanges:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._logged_states: dict[tuple[str, str], dict[str, CredentialState]] = {}
        """By federation name and history id, the credentials that this process has appended."""

    async def log_credentials(self, name: str, client_ids: list[str], invalidates_tokens: bool) -> None:
        """Append the clients' credentials to the federation's change logs on this machine.

        If there is none, register that tokens are invalidated without a log, so that a resume asks about it.
        """
        if not (federation := self._context.state.federations.get(name)):
            return
        status = create_phase_status(self._context.config, self._context.state, federation)
        clients = filter(None, map(federation.clients.get, client_ids))
        logged = self._logged_states.setdefault((name, status.history_id), {})
        credentials = {
            client.client_id: state
            for client in clients
            if (state := client.get_credential()) != logged.get(client.client_id)
        }
        if not credentials:
            return
        entry = Entry(
            time.time(),
            name,
            status.origin_id,
            "restore",
            credentials,
            status.history_id,
            branches=status.branches,
        )
        if await self._append_to_logs(status.change_logs, entry):
            logged.update(credentials)
            return
        # A suspended federation lists the logs that its restore still needs.
        if invalidates_tokens and federation.lifecycle.phase != "suspended":
            marker = ChangeLogInfo("", UNLOGGED_PATH, self._context.config.cluster_id, get_time_ms())
            with report_partial_change():
                record = ChangeLogRecord(name, marker, federation.lifecycle.history_key)
                verdict = (await self._context.ledger.commit(record)).verdict
            if verdict not in (Verdict.APPLIED, Verdict.DUPLICATE):
                raise OutcomeUnknownError(
                    f"the change is applied, but not logged ({verdict.value}): repeat it"
                )

    async def log_deletion(self, name: str) -> None:
        """Append the end of a deleted federation to its change logs on this machine."""
        if entry := self._context.state.cluster.deletion_entries.get(name):
            await self._append_to_logs(entry.change_logs, entry)

    async def _append_to_logs(self, change_logs: list[ChangeLogInfo], entry: Entry) -> bool:
        """Return whether a log has the entry."""
        logs = [
            each
            for each in change_logs
            if (each.cluster_id, each.host) == (self._context.config.cluster_id, socket.gethostname())
        ]
        if not logs:
            return False

        def append_to_all() -> bool:
            return sum(_try_append(path, entry) for path in set(list_local_paths(logs))) > 0

        try:
            return await asyncio.wait_for(asyncio.to_thread(append_to_all), TRANSFER_TIMEOUT_S)
        except TimeoutError:
            return False


def _try_append(path: Path, entry: Entry) -> bool:
    """The path comes from a request, so a link must not lead to another kind of file."""
    try:
        if path.resolve().suffixes[-2:] != path.suffixes[-2:]:
            return False
        append_entries(path, [entry])
    except OSError:
        return False
    return True
