"""Library clients with state directories, whose history does not depend on which cluster serves them."""

import asyncio
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from faults.history import Fingerprint, Header, History, Operation, OperationKind
from faults.workload import Workload
from fedkin import AsyncClient
from fedkin.client.credentials import Credentials
from fedkin.client.http.transport import Request, decode_json
from fedkin.client.model import Model
from fedkin.protocol.errors import FedkinError
from fedkin.protocol.messages import ClientStatus, FederationSettings, ModelInfo, Receipt
from fedkin.protocol.schema import Parameters

_RETRY_DELAY_S = 0.2


class RecordingFleet:
    def __init__(
        self, credentials: Sequence[Credentials], directory: Path, workload: Workload, **client_options: Any
    ) -> None:
        self.operations: list[Operation] = []
        self.failed_call_count = 0
        self._credentials = credentials
        self._directory = directory
        self._workload = workload
        self._client_options = client_options
        self._syncs: list[list[Operation]] = [[] for _ in credentials]

    def create_history(self, node_count: int) -> History:
        settings = FederationSettings()
        header = Header(
            federation=self._credentials[0].federation,
            node_count=node_count,
            initial_digest=self._workload.initial_digest,
            upload_retention_s=settings.upload_retention_s,
            history_retention_s=settings.history_retention_s,
        )
        return History(header, list(self.operations))

    async def sync(self, index: int) -> None:
        """Sync with a new client object, as a store agent does, and repeat until the sync succeeds."""
        client_id, start_s = self._credentials[index].client_id, time.time()
        parameters = self._workload.create_parameters(client_id, len(self._syncs[index]))
        while True:
            try:
                async with self._create_client(index) as client:
                    model = await client.sync(parameters)
                break
            except FedkinError as error:
                if not error.is_retryable:
                    raise
                self.failed_call_count += 1
                await asyncio.sleep(_RETRY_DELAY_S)
        assert model.receipt
        fields = {"sequence": model.receipt.sequence, "sent": self._compute_fingerprint(parameters)}
        self._syncs[index].append(self._record_model("sync", index, start_s, model, **fields))

    async def read_back(self, index: int) -> None:
        """Read the client's status and model, and repeat and read each of its uploads and lineages."""
        credentials = self._credentials[index]
        path = f"/v1/federations/{credentials.federation}/clients/{credentials.client_id}"
        async with self._create_client(index, keep_alive=True) as client:

            async def fetch(method: str, suffix: str, *body: bytes) -> bytearray:
                return await client.transport.send(Request(method, path + suffix, body), lambda r: r.body)

            start_s = time.time()
            self._record_operation(
                "get_status", index, start_s, status=decode_json(await fetch("GET", ""), ClientStatus)
            )
            self._record_model("get_model", index, start_s, await client.get_model())
            for nonce, sync in enumerate(self._syncs[index]):
                assert sync.model
                sequence, version = sync.sequence, sync.model.version
                body = self._workload.create_body(credentials.client_id, nonce)
                receipt = decode_json(await fetch("PUT", f"/uploads/{sequence}", body), Receipt)
                self._record_operation(
                    "upload", index, start_s, sequence=sequence, sent=sync.sent, receipt=receipt
                )
                received = self._workload.compute_fingerprint(await fetch("GET", f"/uploads/{sequence}"))
                self._record_operation("get_upload", index, start_s, sequence=sequence, received=received)
                info = decode_json(await fetch("GET", f"/models/{version}/lineage"), ModelInfo)
                self._record_operation("get_lineage", index, start_s, version=version, model=info)

    def _create_client(self, index: int, **options: Any) -> AsyncClient:
        credentials = self._credentials[index]
        return AsyncClient(
            credentials, self._directory / credentials.client_id, **self._client_options | options
        )

    def _compute_fingerprint(self, parameters: Parameters) -> Fingerprint:
        schema = self._workload.schema
        return self._workload.compute_fingerprint(schema.header + schema.pack(parameters).tobytes())

    def _record_model(
        self, kind: OperationKind, index: int, start_s: float, model: Model, **fields: Any
    ) -> Operation:
        client_id = self._credentials[index].client_id
        return self._record_operation(
            kind,
            index,
            start_s,
            model=ModelInfo(client_id, model.version, model.digest, model.lineage, model.omitted_weight),
            received=self._compute_fingerprint(model.parameters),
            receipt=model.receipt,
            is_stale=model.is_stale,
            **fields,
        )

    def _record_operation(self, kind: OperationKind, index: int, start_s: float, **fields: Any) -> Operation:
        client_id = self._credentials[index].client_id
        operation = Operation(
            kind=kind, client_id=client_id, node_index=0, start_s=start_s, end_s=time.time(), **fields
        )
        self.operations.append(operation)
        return operation
