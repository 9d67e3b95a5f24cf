"""Gives the fenced clients of a rollback their versions. Any node can continue where another has stopped."""

import asyncio
import time

import msgspec
import structlog

from fedkin.ledger.records import CopiedModelsRecord
from fedkin.ledger.replacement_types import CopiedModel, RollbackJob
from fedkin.protocol.concurrency import gather_calls
from fedkin.protocol.errors import FedkinError, UnavailableError
from fedkin.server.holder.reader import UploadLostError, UploadReader
from fedkin.server.replacement.copies import CopyPlan, ModelCopier, plan_copy
from fedkin.server.replacement.rollbacks import Sources, load_sources
from fedkin.server.replacement.sources import Source
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime
from fedkin.server.state.phases import get_time_ms
from fedkin.server.sync.coordinator import Coordinator

_POLL_INTERVAL_S = 0.2
_RETRY_DELAY_S = 1.0
_CLIENTS_PER_STEP = 96
_MAX_RECORD_BYTES = 512 * 2**10
_MAX_BLEND_BYTES = 64 * 2**20

_logger = structlog.get_logger()


class RollbackDriver:
    """It runs on the first serving node. A second driver only repeats work: each copy applies once."""

    def __init__(self, context: NodeContext, coordinator: Coordinator, reader: UploadReader) -> None:
        self._context = context
        self._coordinator = coordinator
        self._reader = reader

    async def run(self) -> None:
        drivers: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(_POLL_INTERVAL_S)
                drivers = {name: task for name, task in drivers.items() if not task.done()}
                if not self._is_first_node():
                    continue
                # A loop variable would keep a deleted federation in memory.
                drivers |= {
                    name: tasks.create_task(self._complete_rollback(runtime, job))
                    for name, runtime in self._context.registry.runtimes.items()
                    if (job := runtime.federation.lifecycle.pending_rollback)
                    and name not in drivers
                    and self._should_drive(runtime, job)
                }

    def _should_drive(self, runtime: FederationRuntime, job: RollbackJob) -> bool:
        context, federation = self._context, runtime.federation
        return (
            context.registry.runtimes.get(federation.name) is runtime
            and federation.lifecycle.pending_rollback is job
            and federation.lifecycle.phase != "moved"
            and self._is_first_node()
        )

    def _is_first_node(self) -> bool:
        indexes = (
            index
            for index, status in self._context.peers.get_serving_nodes().items()
            if status.has_quorum and not (status.has_history_gap or status.is_disk_full)
        )
        return self._context.config.node_index == min(indexes, default=None)

    async def _complete_rollback(self, runtime: FederationRuntime, job: RollbackJob) -> None:
        federation, started_at = runtime.federation, time.monotonic()
        copier, found = ModelCopier(runtime, self._coordinator), None
        count = max(1, min(_CLIENTS_PER_STEP, _MAX_BLEND_BYTES // runtime.schema.size_bytes))
        while self._should_drive(runtime, job):
            try:
                clients = (client for client in federation.clients_by_index if client.is_fenced)
                found = found or await load_sources(self._context, federation, job.point, clients)
                sources = [source for source in found.sources if source.client.is_fenced]
                for start in range(0, len(sources), count):
                    if self._should_drive(runtime, job):
                        await self._commit_copies(runtime, job, copier, found, sources[start : start + count])
            except FedkinError as error:
                _logger.warning("rollback_delayed", federation=federation.name, cause=str(error))
            except Exception:  # It would stop this node, and then each node that takes over.
                _logger.exception("rollback_failed", federation=federation.name)
            if job.pending_count:
                await asyncio.sleep(_RETRY_DELAY_S)
        if not job.pending_count:
            duration_s = round(time.monotonic() - started_at, 2)
            _logger.info(
                "rollback_finished",
                federation=federation.name,
                client_count=job.client_count,
                duration_s=duration_s,
            )

    async def _commit_copies(
        self,
        runtime: FederationRuntime,
        job: RollbackJob,
        copier: ModelCopier,
        found: Sources,
        sources: list[Source],
    ) -> None:
        """A lost input is removed from `found`, so that the next pass leaves it out."""
        federation = runtime.federation
        plans = [plan_copy(federation, source.client, source, found.uploads) for source in sources]
        await copier.inspect_inputs(self._reader, plans)

        async def create_copy(plan: CopyPlan) -> CopiedModel | None:
            try:
                return await copier.create_copy(plan, "rollback")
            except UploadLostError as error:
                for upload_id in error.upload_ids:
                    if upload := found.uploads.pop(upload_id, None):
                        _logger.error(
                            "rollback_input_omitted",
                            federation=federation.name,
                            client_id=upload.client_id,
                            sequence=upload.sequence,
                        )
            except UnavailableError as error:
                causes.add(str(error))
            return None

        causes: set[str] = set()
        copies = list(filter(None, await gather_calls(map(create_copy, plans))))
        if causes:
            _logger.warning("rollback_delayed", federation=federation.name, cause=min(causes))
        if self._context.registry.runtimes.get(federation.name) is not runtime:
            raise UnavailableError(f"this node's state of federation {federation.name!r} was replaced")
        for group in _split_copies(copies):
            await self._context.ledger.commit(
                CopiedModelsRecord(
                    federation.name, federation.lifecycle.history_key, group, get_time_ms(), job.generation
                )
            )


def _split_copies(copies: list[CopiedModel]) -> list[list[CopiedModel]]:
    if len(copies) <= 1 or len(msgspec.msgpack.encode(copies)) <= _MAX_RECORD_BYTES:
        return [copies] if copies else []
    return _split_copies(copies[: len(copies) // 2]) + _split_copies(copies[len(copies) // 2 :])
