"""An upload that expires during its read is not reported as lost."""

from fedkin.testing import LocalCluster
from tests.server.test_side_failures import sync_model
from tests.server.test_slow_blends import create_patched_command, enroll_client

READ_UNTIL_DELETED = """
import asyncio
from fedkin.ledger.records import SettingsRecord
from fedkin.server.holder.reader import UploadReader
from msgspec.structs import replace

async def read_payload(self, upload, original=UploadReader.read_payload):
    federation = self._context.state.federations[upload.federation]
    settings = replace(federation.settings, upload_retention_s=0)
    record = SettingsRecord(federation.name, federation.settings_generation, settings)
    await self._context.ledger.commit(record)
    while True:
        await original(self, upload)
        await asyncio.sleep(0.1)

UploadReader.read_payload = read_payload
"""


def test_upload_that_expires_during_its_read_gets_the_error_of_an_expired_one():
    with LocalCluster(1, node_command=create_patched_command(READ_UNTIL_DELETED), archive=None) as cluster:
        client = enroll_client(cluster)
        for sequence in (1, 2):
            sync_model(client, sequence)
        response = client.send("GET", "/uploads/1")
        assert response.json["code"] == "expired"
        assert response.json["message"] == "the parameters of sequence 1 are older than upload_retention_s"
