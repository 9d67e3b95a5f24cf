"""Finds an old receipt or lineage of one incarnation of a federation."""

from collections.abc import Awaitable
from typing import TypeVar

from fedkin.ledger import lookups
from fedkin.ledger.replica import HistoryIncompleteError
from fedkin.ledger.state import Federation, Model, Upload
from fedkin.protocol.errors import UnavailableError
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime

ResultT = TypeVar("ResultT")


class HistoryFinder:
    """Its methods return None for what has expired, and raise `UnavailableError`."""

    def __init__(self, context: NodeContext) -> None:
        self._replica = context.replica

    async def find_upload(self, runtime: FederationRuntime, client_id: str, sequence: int) -> Upload | None:
        federation = self._get_federation(runtime)
        lookup = lookups.find_upload(self._replica, federation.name, federation.clients[client_id], sequence)
        return await self._run_lookup(runtime, lookup)

    async def find_model(self, runtime: FederationRuntime, client_id: str, version: int) -> Model | None:
        federation = self._get_federation(runtime)
        lookup = lookups.find_model(self._replica, federation.name, federation.clients[client_id], version)
        return await self._run_lookup(runtime, lookup)

    async def find_inputs(self, runtime: FederationRuntime, model: Model) -> list[Upload] | None:
        return await self._run_lookup(runtime, lookups.find_inputs(self._replica, model))

    async def _run_lookup(self, runtime: FederationRuntime, lookup: Awaitable[ResultT]) -> ResultT:
        has_backfill = runtime.federation.lifecycle.pending_backfill  # It can end during the lookup.
        result = await lookup
        # A lookup goes by the federation's name, which an import may have taken over.
        if (self._get_federation(runtime).lifecycle.pending_backfill or has_backfill) and result is None:
            raise HistoryIncompleteError(
                "old receipts and lineages of a move or restore are still being copied"
            )
        return result

    def _get_federation(self, runtime: FederationRuntime) -> Federation:
        if not (federation := self._replica.state.federations_by_id.get(runtime.federation.federation_id)):
            name = runtime.federation.name
            raise UnavailableError(f"federation {name!r} was replaced or deleted during the request")
        return federation
