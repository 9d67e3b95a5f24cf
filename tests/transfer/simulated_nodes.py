"""The real exporter, importer, state machine and database, with a ledger time that the test advances."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
from msgspec.structs import replace

from fedkin.ledger.history.rows import MODELS, UPLOADS, concatenate_batches
from fedkin.ledger.history.sources import merge_sources
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.records import (
    CredentialChange,
    CredentialRecord,
    DeletionRecord,
    FederationRecord,
    InitialChunkRecord,
    PhaseRecord,
    create_attempt_id,
)
from fedkin.protocol.schema import Schema, compute_digest
from fedkin.protocol.transfer import FIRST_MODEL_KEY, ExportCursor, ExportPage, UploadBatch
from fedkin.server.state.shapes import FederationShapes
from fedkin.server.transfer.exporter import Exporter
from fedkin.server.transfer.importer import Importer
from tests.ledger.records import CLIENT_IDS, LedgerDriver
from tests.ledger.stored_history import (
    run_maintenance,
)
from tests.ledger.test_replica import open_replica

PAYLOAD = bytes(8)
DIGEST = compute_digest(PAYLOAD)


class SimulatedNode(LedgerDriver):
    def __init__(self, path, **settings):
        self.replica = open_replica(path, 1)
        self.replica.database._writer.execute("PRAGMA synchronous = OFF")
        super().__init__(1, self.replica.machine, **settings)
        self.apply(CredentialRecord("f", [CredentialChange(each, 1, DIGEST) for each in CLIENT_IDS]))
        state, schema = self.replica.state, Schema(self.federation.definition.tensors)
        self.admin = Mock(read_federation=AsyncMock(side_effect=state.federations.get))
        self.coordinator = Mock(store_payloads=self._store_payloads)
        self.storage = Mock(get_storage_bytes=Mock(return_value=0))
        self.context = SimpleNamespace(
            replica=self.replica,
            state=state,
            is_retained=state.is_retained,
            registry=Mock(
                get_runtime=lambda name: SimpleNamespace(
                    schema=schema, shapes=FederationShapes(self.federation), federation=self.federation
                )
            ),
            ledger=Mock(commit=AsyncMock(side_effect=self.apply)),
        )

    def sync_client(self, client_id, sequence, neighbor_ids):
        uploads = filter(None, (self.federation.clients[each].upload for each in neighbor_ids))
        upload_ids = [upload.upload_id for upload in uploads]
        record = self.create_upload(client_id, sequence, upload_ids, credential_generation=2, digest=DIGEST)
        return self.apply(replace(record, blend=replace(record.blend, digest=DIGEST)))

    async def run_for(self, duration_s):
        self.advance_time(duration_s, duration_s)
        await self.replica.write_checkpoint()
        if self.clock_s % 200 == 0:
            self.replica.database.history_maintenance.request_new_journal()
            run_maintenance(self.replica)

    def select_rows(self, kind):
        """Return the client id and the sequence or version of each row that a lookup finds."""
        view, table = self.replica.database.history.store.view, MODELS if kind == "lineages" else UPLOADS
        sources, policy = (
            view.list_sources(self.federation.federation_id, table),
            view.policies[self.federation.federation_id],
        )
        rows = concatenate_batches(table, list(merge_sources(table, sources))).rows
        rows = rows[policy.are_retained(rows) if kind == "retained" else policy.are_current(table, rows)]
        return {
            (client_id.decode(), key) for client_id, key in rows[["client_id", table.client_key]].tolist()
        }

    async def import_federation(self, source, phase="active", convert_page=lambda page: page):
        """Replace this node's federation by that of `source`."""
        attempt_id, tensors = create_attempt_id(self.cluster.position), source.federation.definition.tensors
        self.apply(DeletionRecord("f"))
        self.apply(InitialChunkRecord(attempt_id, 0, PAYLOAD))
        self.apply(
            FederationRecord(attempt_id, "f", tensors, DIGEST, source.federation.settings, None, "source")
        )
        await self.import_pages(source, ExportCursor(model_key=FIRST_MODEL_KEY), convert_page)
        if phase != "importing":
            self.change_phase(phase)

    async def import_pages(self, source, cursor, convert_page=lambda page: page):
        importer, is_complete = Importer(self), False
        while not is_complete:
            data = msgspec.msgpack.encode(convert_page(await Exporter(source).read_page("f", cursor)))
            page = msgspec.msgpack.decode(data, type=ExportPage)
            if page.uploads:
                payloads = {each.upload_id: PAYLOAD for each in page.uploads if each.is_retained}
                after_id = self.federation.lifecycle.imported.last_source_upload_id
                await importer.import_uploads("f", UploadBatch(after_id, page.uploads, payloads), Mock())
            await importer.import_rows("f", page.rows, Mock())
            cursor, is_complete = page.rows.next_cursor, self.federation.lifecycle.imported.is_complete

    def change_phase(self, phase):
        record = PhaseRecord("f", self.federation.lifecycle.generation, phase, None, 0)
        assert self.apply(record).verdict is Verdict.APPLIED

    async def _store_payloads(self, runtime, payloads):
        position = self.cluster.position
        return [{"attempt_id": create_attempt_id(position), "holder_incarnations": {0: 1}} for _ in payloads]
