"""What the node, its status and an administrator's requests need of the archive, or of its absence."""

import asyncio
import re
import secrets
import time
from contextlib import suppress

import structlog

from fedkin.cluster.network.peers import HEARTBEAT_INTERVAL_S
from fedkin.cluster.replica_check import ReplicaCheck
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import (
    ArchiveRecord,
    AuditRecord,
    BackfillModelsRecord,
    BackfillUploadsRecord,
    ColdStartRecord,
    ManifestRecord,
    ModelRecord,
    ProgressRecord,
    Record,
    RoundRecord,
)
from fedkin.object_store import ObjectStoreError
from fedkin.protocol.concurrency import start_calls
from fedkin.protocol.errors import ConfigurationError, ConflictError, OutcomeUnknownError, UnavailableError
from fedkin.protocol.messages import ArchiveState, ArchiveStatus, KeptBackup
from fedkin.server.archive.archiver import ARCHIVE_ERRORS, Archiver
from fedkin.server.archive.backup_lag import BackupLags
from fedkin.server.archive.chains import may_be_rehearsal
from fedkin.server.archive.objects import RESET_ADVICE
from fedkin.server.archive.writer import UnconfirmedMoveError
from fedkin.server.state.context import NodeContext
from fedkin.server.state.phases import get_archive_state, has_archive, list_unarchived_names
from fedkin.server.state.visibility import filter_archive_error
from fedkin.server.timeouts import COMPLETION_TIMEOUT_S, FAILURE_TIMEOUT_S

_MISSING_SETTING_ERROR = f"node.toml lacks the setting archive, but the cluster has used one. {RESET_ADVICE}"
_LOG_INTERVAL_S = 10.0
_FEDERATION_KEY_PATTERN = re.compile(r"federations(?:/|%2F)([\w.-]+)")

_logger = structlog.get_logger()


class ArchiveService:
    def __init__(self, context: NodeContext, replica_check: ReplicaCheck) -> None:
        self._context = context
        self.archiver = Archiver(context, url, replica_check) if (url := context.config.archive) else None
        self.backup_lags = BackupLags(context)
        self.backup_error = ""
        self.kept_backups: list[KeptBackup] = []
        self.change_count = 0
        """Of the applied records that can change which federations need a backup or a restore."""
        self.model_positions: dict[str, int] = {}
        """By federation, the position of the last model without a new upload, which no change key shows."""
        self._is_check_skipped = False

    @property
    def error(self) -> str:
        if self.archiver:
            return self.archiver.error
        return _MISSING_SETTING_ERROR if self._context.state.cluster.archive.archive_id else ""

    async def run(self) -> None:
        if self.archiver:
            await self.archiver.run()

    def handle_applied(self, record: Record) -> None:
        if isinstance(record, ModelRecord):
            self.model_positions[record.federation] = self._context.state.cluster.position
        if self.archiver and not isinstance(
            record,
            RoundRecord
            | ModelRecord
            | ProgressRecord
            | ManifestRecord
            | AuditRecord
            | BackfillUploadsRecord
            | BackfillModelsRecord,
        ):
            self.archiver.has_work.set()
            self.change_count += 1

    async def wait_for_start_check(self) -> None:
        """Return once the archive, a serving peer or the operator vouches for this node's ledger.

        The disks after a rollback of every machine equal those after a restart, so no node can tell alone.
        """
        context = self._context
        while not self._is_check_needless():
            async with start_calls([self._verify_start(), self._wait_for_waiver()]) as calls:
                if await next(calls):
                    break
            if self._is_check_skipped:  # The check must still precede every write to the archive.
                with suppress(UnavailableError, OutcomeUnknownError):
                    await context.ledger.commit(ColdStartRecord(context.state.cluster.archive.generation, ""))
                if context.state.cluster.archive.unchecked_start:
                    _logger.warning("archive_check_skipped")
                    break
        context.is_start_verified = True

    def skip_start_check(self) -> None:
        self._check_ledger_available()
        self._is_check_skipped = True

    async def confirm_move(self) -> None:
        """State that the nodes at their new addresses are the real cluster, and no clones."""
        self._check_ledger_available()
        if self.archiver:
            await self.archiver.writer.confirm_addresses()

    async def check_deletion(self, name: str) -> None:
        """A deletion is the last record of a chain, so it is lost unless this cluster has won the chain."""
        if await self.wait_until_archived(name, 0) == "pending" and self._lacks_first_record(name):
            await self.wait_until_archived(name, COMPLETION_TIMEOUT_S)
            if self._lacks_first_record(name):
                raise UnavailableError(
                    f"federation {name!r} was not deleted, because this cluster has not archived it yet: "
                    f"{self.describe_errors(name) or 'the archive is slow'}"
                )
        federation = self._context.state.federations.get(name)
        if self.archiver and federation and federation.lifecycle.phase == "moved":
            try:  # The backup would be deleted at the end of the outage, before the destination has one.
                await self.archiver.probe_archive()
            except ARCHIVE_ERRORS as error:
                raise ConflictError(
                    f"federation {name!r} was not deleted, because its destination may have no backup while "
                    f"the archive is unreachable: {filter_archive_error(str(error))}"
                ) from error

    async def reset_archive(self) -> None:
        """Forget the archive. The nodes then write every federation anew to the one that they see."""
        self._check_ledger_available()
        context = self._context
        await context.ledger.wait_until_current()
        if self.archiver:
            with suppress(ObjectStoreError):  # A reset also gives up an archive that is unreachable.
                await self.archiver.repair_identity()
        generation, cluster_id = context.state.cluster.archive.generation, context.config.cluster_id
        outcome = await context.ledger.commit(
            ArchiveRecord(generation, "", cluster_id, secrets.token_hex(16))
        )
        if outcome.verdict is not Verdict.APPLIED:
            raise UnavailableError(f"the ledger rejected the change: {outcome.verdict.value}")

    async def wait_until_archived(self, name: str, timeout_s: float) -> ArchiveState:
        """Return the state of the federation's changes so far, whatever changes follow meanwhile."""
        context = self._context
        start_position = context.state.cluster.position
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while (archive_state := get_archive_state(context.config, context.state, name)) == "pending":
                    federation = context.state.federations.get(name)
                    chain = federation.lifecycle.chain if federation else None
                    if (
                        federation
                        and chain
                        and chain.archived_round_id > federation.get_round_id(start_position)
                    ):
                        return "archived"
                    await context.ledger.wait_for_position(context.state.cluster.position + 1)
                return archive_state
        return "pending"

    def get_status(self) -> ArchiveStatus | None:
        context = self._context
        if not has_archive(context.config, context.state):
            return None
        return ArchiveStatus(
            context.config.archive,
            self.get_errors(),
            list_unarchived_names(context.state),
            self._context.is_start_waiting,
            context.state.cluster.archive.unchecked_start is not None,
            self.backup_lags.update_lags(),
            self.backup_lags.list_incomplete_names(),
            {
                index: each.backup_error
                for index, each in context.peers.get_serving_nodes().items()
                if each.backup_error
            },
            self.backup_lags.list_check_ages(),
            unconfirmed_federations=self._list_unconfirmed_names(),
            kept_backups=self.kept_backups,
        )

    def get_errors(self) -> dict[int, str]:
        """Return the error of each reachable node that has one, by node index."""
        context, errors = self._context, {}
        own_id, own_index = context.peers.local_status.archive_id, context.config.node_index
        for index in range(context.state.cluster.node_count):
            if (status := context.peers.get_status(index)) and status.archive_error:
                errors[index] = status.archive_error
            elif status and own_id and not context.state.cluster.archive.archive_id:
                if status.archive_id is None:
                    errors[index] = f"node.toml lacks the setting archive, which node {own_index} has"
                elif status.archive_id not in ("", own_id):
                    errors[index] = f"it sees another archive than node {own_index}: all nodes must share one"
        return errors

    def describe_errors(self, name: str) -> str:
        """Return the first error, as far as the request's token may see it."""
        if name in self._list_unconfirmed_names():
            return "it was restored from another cluster and may be a rehearsal: see 'fedkin cluster status'"
        for index, error in self.get_errors().items():
            if set(_FEDERATION_KEY_PATTERN.findall(error)) - {name}:
                return f"node {index} cannot use the archive: see 'fedkin cluster status'"
            return f"node {index}: {filter_archive_error(error)}"
        return ""

    def _list_unconfirmed_names(self) -> list[str]:
        cluster_id, federations = self._context.config.cluster_id, self._context.state.federations
        return [name for name, each in federations.items() if may_be_rehearsal(cluster_id, each)]

    def _lacks_first_record(self, name: str) -> bool:
        if not (federation := self._context.state.federations.get(name)):
            return False
        chain = federation.lifecycle.chain
        return federation.lifecycle.needs_chain and not (chain and chain.head_nonce)

    def _check_ledger_available(self) -> None:
        if not self._context.is_start_waiting:
            self._context.check_serving()

    def _is_check_needless(self) -> bool:
        context = self._context
        return bool(context.peers.get_serving_nodes()) or not has_archive(context.config, context.state)

    async def _wait_for_waiver(self) -> bool:
        while not (self._is_check_skipped or self._is_check_needless()):
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        return False

    async def _verify_start(self) -> bool:
        """Return whether the check has passed. It is postponed after a move, or if no client is served."""
        archive, logged_at = self._context.state.cluster.archive, -_LOG_INTERVAL_S
        previous_start = archive.writer_id, archive.start_count
        while True:
            try:
                if not self.archiver:
                    raise ConfigurationError(_MISSING_SETTING_ERROR)
                await self.archiver.verify_start(previous_start)
                self.archiver.report_error(None)
                return True
            except ARCHIVE_ERRORS as error:
                if self.archiver:
                    self.archiver.report_error(error)
                if isinstance(error, UnconfirmedMoveError) or not any(
                    each.lifecycle.needs_chain for each in self._context.state.federations.values()
                ):
                    self._is_check_skipped = True
                    cluster = self._context.state.cluster
                    return not (cluster.archive.writer_id or cluster.tokens)
                if self.error and time.monotonic() >= logged_at + _LOG_INTERVAL_S:
                    logged_at = time.monotonic()
                    hint = "if no disk was rolled back, 'fedkin cluster archive skip-check' serves without it"
                    _logger.warning("waiting_for_archive", cause=str(error), hint=hint)
            await asyncio.sleep(FAILURE_TIMEOUT_S)
