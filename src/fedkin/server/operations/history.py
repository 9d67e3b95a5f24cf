"""Finds an old receipt or lineage. One that this node lacks has expired only if a quorum lacks it.

A damaged index can hide a row, and the node's own check of a miss reads only a part of the table.
"""

from typing import Literal

import msgspec

from fedkin.cluster.network.peers import PeerError
from fedkin.ledger import lookups
from fedkin.ledger.placement.durability import get_quorum_size
from fedkin.ledger.records import HistoryKey
from fedkin.ledger.replica import HistoryIncompleteError
from fedkin.ledger.state import Model, Upload
from fedkin.protocol.concurrency import start_calls
from fedkin.protocol.errors import UnavailableError
from fedkin.protocol.schema import Bytes
from fedkin.server.state.context import NodeContext
from fedkin.server.state.federations import FederationRuntime

KeyColumn = Literal["sequence", "version", "upload_id"]


class FindHistoryRow(msgspec.Struct, frozen=True):
    federation: str
    history_key: HistoryKey
    client_id: str
    key_column: KeyColumn
    key: int


class HistoryRow(msgspec.Struct, frozen=True):
    upload: Upload | None = None
    model: Model | None = None


class HistoryFinder:
    """Its methods raise `UnavailableError`."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        context.peers.register(FindHistoryRow, self._serve_row)

    async def find_upload(self, runtime: FederationRuntime, client_id: str, sequence: int) -> Upload | None:
        return (await self._find_row(runtime, client_id, "sequence", sequence)).upload

    async def find_model(self, runtime: FederationRuntime, client_id: str, version: int) -> Model | None:
        return (await self._find_row(runtime, client_id, "version", version)).model

    async def find_inputs(self, runtime: FederationRuntime, model: Model) -> list[Upload] | None:
        """Return None if the receipt of one has expired."""
        upload_ids = model.get_upload_ids()
        found = {
            each.upload_id: each for each in await lookups.find_uploads(self._context.replica, upload_ids)
        }
        for upload_id in set(upload_ids) - found.keys():
            if not (
                upload := (await self._find_row(runtime, model.client_id, "upload_id", upload_id)).upload
            ):
                self._check_input_expiry(runtime, model, upload_id)
                return None
            found[upload_id] = upload
        return [found[upload_id] for upload_id in upload_ids]

    def _check_input_expiry(self, runtime: FederationRuntime, model: Model, upload_id: int) -> None:
        """A receipt outlasts the lineages that list it. An import gives an expired input the id 0.

        A current model can outlast an erased input, and after a move its round id is the source's.
        """
        client = runtime.federation.clients[model.client_id]
        if client.has_erased_input and client.version == model.version:
            return
        is_retained = model.round_id > runtime.federation.retention.history_horizon
        if self._context.peers.node_count == 1 and is_retained and upload_id:
            raise UnavailableError(
                f"ledger.sqlite lacks upload {upload_id}, an input of version {model.version}, and one node "
                "has no peer: if this repeats, restore a backup"
            )

    async def _find_row(
        self, runtime: FederationRuntime, client_id: str, key_column: KeyColumn, key: int
    ) -> HistoryRow:
        federation = runtime.federation
        request = FindHistoryRow(
            federation.name, federation.lifecycle.history_key, client_id, key_column, key
        )
        is_incomplete = federation.lifecycle.pending_backfill is not None  # It can end during the lookup.
        if (reply := await self._find_local_row(request)) == HistoryRow():
            if is_incomplete:
                raise HistoryIncompleteError(
                    "old receipts and lineages of a move or restore are still being copied"
                )
            reply = await self._find_peer_row(request)
            if row := reply.upload or reply.model:  # The peer may also delete its expired rows later.
                await lookups.verify_row_is_indexed(self._context.replica, row)
        return reply

    async def _find_local_row(self, request: FindHistoryRow) -> HistoryRow:
        name, replica = request.federation, self._context.replica
        federation = replica.state.federations.get(name)
        client = federation.clients.get(request.client_id) if federation else None
        if not (federation and client) or federation.lifecycle.history_key != request.history_key:
            raise UnavailableError(f"federation {name!r} was replaced or deleted during the request")
        if request.key_column == "upload_id":
            return HistoryRow(upload=next(iter(await lookups.find_uploads(replica, [request.key])), None))
        if request.key_column == "sequence":
            return HistoryRow(upload=await lookups.find_upload(replica, name, client, request.key))
        return HistoryRow(model=await lookups.find_model(replica, name, client, request.key))

    async def _find_peer_row(self, request: FindHistoryRow) -> HistoryRow:
        """Return the first peer's row, or an empty reply once a quorum has none."""
        peers = self._context.peers
        remaining_count = get_quorum_size(peers.node_count) - 1
        indexes = peers.get_serving_nodes().keys() - {peers.node_index}
        async with start_calls(self._ask_peer(index, request) for index in indexes) as calls:
            for call in calls:
                if (reply := await call) and (reply.upload or reply.model):
                    return reply
                if reply and not (remaining_count := remaining_count - 1):
                    break
        if remaining_count:
            raise UnavailableError(
                f"no quorum has confirmed that the record with {request.key_column} {request.key} has expired"
            )
        return HistoryRow()

    async def _ask_peer(self, node_index: int, request: FindHistoryRow) -> HistoryRow | None:
        """Return None if the peer cannot tell."""
        try:
            peers = self._context.peers
            reply, _ = await peers.call(node_index, request, HistoryRow, timeout_s=lookups.LOOKUP_TIMEOUT_S)
        except PeerError:
            return None
        return reply

    async def _serve_row(self, request: FindHistoryRow, buffers: list[Bytes]) -> tuple[HistoryRow, tuple[()]]:
        self._context.check_serving()
        await self._context.ledger.wait_until_current()
        return await self._find_local_row(request), ()
