"""Gives the fenced clients of a rollback their versions. Any node can continue where another has stopped."""

import time

import msgspec
import structlog

from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import CopiedModelsRecord, encode_record
from fedkin.ledger.replacement_types import CopiedModel
from fedkin.ledger.state import Upload
from fedkin.protocol.concurrency import gather_calls
from fedkin.protocol.errors import FedkinError, InvalidRequestError, UnavailableError
from fedkin.server.holder.reader import UploadLostError, UploadReader
from fedkin.server.replacement.clocks import ReadClock, serve_clock
from fedkin.server.replacement.copies import CopyPlan, ModelCopier, plan_copy
from fedkin.server.replacement.rollbacks import Sources, load_sources
from fedkin.server.replacement.sources import Source
from fedkin.server.runtime.jobs import RETRY_DELAY_S, Job, JobKey
from fedkin.server.runtime.wall_clock import assign_time_ms
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.sync.coordinator import Coordinator

_POLL_INTERVAL_S = 0.2
_CLIENTS_PER_STEP = 96
_MAX_RECORD_BYTES = 512 * 2**10
_MAX_BLEND_BYTES = 64 * 2**20

_logger = structlog.get_logger()


async def run_rollbacks(context: NodeContext, coordinator: Coordinator, reader: UploadReader) -> None:
    def list_keys() -> list[JobKey]:
        return [
            JobKey("rollback", name, (id(runtime), rollback.generation))  # A snapshot replaces the runtime.
            for name, runtime in context.registry.runtimes.items()
            if (rollback := runtime.federation.lifecycle.pending_rollback)
            and runtime.federation.lifecycle.phase != "moved"
        ]

    def create_job(key: JobKey) -> Job:
        return RollbackDriver(context, context.registry.runtimes[key.federation], coordinator, reader)

    context.peers.register(ReadClock, serve_clock)
    await context.jobs.run_jobs("rollback", list_keys, create_job, _POLL_INTERVAL_S)


class RollbackDriver(Job):
    """A second driver only repeats work: each copy applies once."""

    def __init__(
        self, context: NodeContext, runtime: FederationRuntime, coordinator: Coordinator, reader: UploadReader
    ) -> None:
        rollback = runtime.federation.lifecycle.rollback
        assert rollback
        self._context, self._runtime, self._reader, self._rollback = context, runtime, reader, rollback
        self._copier = ModelCopier(runtime, coordinator)
        self._found: Sources | None = None
        self._created_at = time.monotonic()

    def get_progress(self) -> int:
        return self._rollback.pending_count

    async def run_step(self) -> float:
        """Try each fenced client once, and then raise the error of one that has failed."""
        federation = self._runtime.federation
        clients = (client for client in federation.clients_by_index if client.is_fenced)
        self._found = self._found or await load_sources(
            self._context, federation, self._rollback.point, clients
        )
        sources = [source for source in self._found.sources if source.client.is_fenced]
        count = max(1, min(_CLIENTS_PER_STEP, _MAX_BLEND_BYTES // self._runtime.schema.size_bytes))
        errors: dict[str, Exception] = {}
        for start in range(0, len(sources), count):
            if self.has_turn:
                errors |= await self._commit_copies(self._found, sources[start : start + count])
        for client_id, error in errors.items():
            if isinstance(error, FedkinError):
                raise UnavailableError(f"the model of client {client_id!r} is not copied: {error}") from error
            raise error
        if not self._rollback.pending_count:
            _logger.info(
                "rollback_finished",
                federation=federation.name,
                client_count=self._rollback.client_count,
                duration_s=round(time.monotonic() - self._created_at, 2),
            )
        return RETRY_DELAY_S

    async def _commit_copies(self, found: Sources, sources: list[Source]) -> dict[str, Exception]:
        """Return the errors by client_id. A lost input is removed from `found`, for the next step."""
        federation = self._runtime.federation
        plans = [self._plan_copy(found, source) for source in sources if source.client.is_fenced]
        await self._copier.inspect_inputs(self._reader, plans)
        errors: dict[str, Exception] = {}

        async def create_copy(plan: CopyPlan) -> CopiedModel | None:
            if plan.client.version != plan.expected_version:  # Another driver came first, or an erasure.
                return None
            try:
                copy = await self._copier.create_copy(plan, "rollback")
                encode_record(self._create_record([copy]))  # An invalid copy would fail its whole group.
                return copy
            except UploadLostError as error:
                for upload_id in error.upload_ids:
                    if upload := found.uploads.pop(upload_id, None):
                        _log_omission(upload)
            except Exception as error:
                errors[plan.client.client_id] = error
            return None

        copies = list(filter(None, await gather_calls(map(create_copy, plans))))
        if self._context.registry.runtimes.get(federation.name) is not self._runtime:
            raise UnavailableError(f"this node's state of federation {federation.name!r} was replaced")
        groups = _split_copies(copies)
        for group in groups:
            if (await self._context.ledger.commit(self._create_record(group))).verdict is Verdict.INVALID:
                if len(group) > 1:
                    groups += [[copy] for copy in group]
                else:
                    client_id = federation.clients_by_index[group[0].client_index].client_id
                    errors[client_id] = InvalidRequestError("the ledger rejected the copy as invalid")
        return errors

    def _plan_copy(self, found: Sources, source: Source) -> CopyPlan:
        """An inexact copy needs a new digest, so it cannot have an input that stays unreadable."""
        federation, uploads = self._runtime.federation, found.uploads
        while not (plan := plan_copy(federation, source.client, source, uploads)).is_exact and (
            overdue := [each for each in plan.inputs if each.upload_id in self._copier.overdue_ids]
        ):
            input_ids = source.model.get_upload_ids() if source.model else []
            uploads = {
                key: uploads[key] for key in input_ids if key in uploads and uploads[key] not in overdue
            }
            _log_omission(overdue[0])
        return plan

    def _create_record(self, copies: list[CopiedModel]) -> CopiedModelsRecord:
        federation = self._runtime.federation
        return CopiedModelsRecord(
            federation.name,
            federation.lifecycle.history_key,
            copies,
            assign_time_ms(),
            self._rollback.generation,
        )


def _log_omission(upload: Upload) -> None:
    _logger.error(
        "rollback_input_omitted",
        federation=upload.federation,
        client_id=upload.client_id,
        sequence=upload.sequence,
    )


def _split_copies(copies: list[CopiedModel]) -> list[list[CopiedModel]]:
    if len(copies) <= 1 or len(msgspec.msgpack.encode(copies)) <= _MAX_RECORD_BYTES:
        return [copies] if copies else []
    return _split_copies(copies[: len(copies) // 2]) + _split_copies(copies[len(copies) // 2 :])
