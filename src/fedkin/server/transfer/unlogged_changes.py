"""Keeps a restore from undoing a change of credentials whose sender writes no change log."""

import asyncio
import socket
import time
from pathlib import Path

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import ChangeLogRecord
from fedkin.ledger.state import Federation
from fedkin.protocol.change_log import Entry, append_entries, list_local_paths
from fedkin.protocol.errors import OutcomeUnknownError
from fedkin.protocol.transfer import UNLOGGED_PATH, ChangeLogInfo
from fedkin.server.operations.preconditions import report_partial_change
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import get_history_id, get_time_ms, list_branches
from fedkin.server.timeouts import TRANSFER_TIMEOUT_S


class UnloggedChanges:
    def __init__(self, context: NodeContext) -> None:
        self._context = context

    async def log_credentials(self, name: str, client_ids: list[str], invalidates_tokens: bool) -> None:
        """Append the clients' credentials to the federation's change logs on this machine.

        If there is none, register that tokens are invalidated without a log, so that a resume asks about it.
        """
        if not (federation := self._context.state.federations.get(name)):
            return
        if await self._append_to_logs(federation, client_ids):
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

    async def _append_to_logs(self, federation: Federation, client_ids: list[str]) -> bool:
        """Return whether a log has the entry."""
        config, lifecycle = self._context.config, federation.lifecycle
        logs = [
            each
            for each in lifecycle.change_logs
            if (each.cluster_id, each.host) == (config.cluster_id, socket.gethostname())
        ]
        if not logs:
            return False
        clients = filter(None, map(federation.clients.get, client_ids))
        entry = Entry(
            time.time(),
            federation.name,
            lifecycle.origin_id,
            "restore",
            {client.client_id: client.get_credential() for client in clients},
            get_history_id(config.cluster_id, self._context.state, federation),
            branches=list_branches(config, federation),
        )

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
