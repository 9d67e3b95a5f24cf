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
BLEND_UNTIL_DELETED = """
import asyncio
from fedkin.ledger.records import SettingsRecord
from fedkin.server.operations.models import ModelReader
from msgspec.structs import replace

async def blend_inputs(self, runtime, model, inputs):
    federation, ledger = runtime.federation, self._context.ledger
    settings = replace(federation.settings, upload_retention_s=0)
    await ledger.commit(SettingsRecord(federation.name, federation.settings_generation, settings))
    while True:  # It reads the disk, as a blend does whose input is not in the slice cache.
        await self._lineages._reader.read_payload(inputs[0])
        await asyncio.sleep(0.1)

ModelReader._blend_inputs = blend_inputs
"""


def test_upload_that_expires_during_its_read_gets_the_error_of_an_expired_one():
    with LocalCluster(1, node_command=create_patched_command(READ_UNTIL_DELETED), archive=None) as cluster:
        client = enroll_client(cluster)
        for sequence in (1, 2):
            sync_model(client, sequence)
        response = client.send("GET", "/uploads/1")
        assert response.json["code"] == "expired"
        assert response.json["message"] == "the parameters of sequence 1 are older than upload_retention_s"


def test_version_whose_input_expires_during_its_read_gets_the_error_of_an_expired_one():
    with LocalCluster(1, node_command=create_patched_command(BLEND_UNTIL_DELETED), archive=None) as cluster:
        client = enroll_client(cluster)
        for sequence in (1, 2):
            sync_model(client, sequence)
        response = client.send("GET", "/models/1")
        assert response.json["message"] == "an input of version 1 is older than upload_retention_s, or erased"
