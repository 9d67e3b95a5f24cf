"""The time of a version that was built long after its inputs."""

import time

import pytest

from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_parameters
from tests.server.test_side_failures import sync_model
from tests.server.test_slow_blends import create_patched_command
from tests.transfer.test_imported_gaps import transfer_federation

DAY_S = 86_400
DATE_UPLOADS_A_DAY_EARLIER = f"""
from msgspec.structs import replace
from fedkin.ledger.rules import rounds

def apply_round(state, changes, record, original=rounds.apply_round):
    return original(state, changes, replace(record, received_at_s=record.received_at_s - {DAY_S}))

rounds.apply_round = apply_round
"""


@pytest.mark.parametrize("command", ["move", "restore"])
def test_version_that_an_erasure_rebuilds_a_day_after_the_last_upload_has_its_own_time(command, tmp_path):
    node_command = create_patched_command(DATE_UPLOADS_A_DAY_EARLIER)
    with LocalCluster(1, node_command=node_command) as source, LocalCluster(1) as destination:
        source.create_federation("f", create_parameters(size=10))
        erased, client = RawClient.enroll(source, "f", "erased"), RawClient.enroll(source, "f")
        for each in erased, client:
            sync_model(each, 1)
        erased_at_s = int(time.time())
        source.admin.erase_client("f", "erased", confirm="erased")

        def assert_times(cluster):
            admin = RawClient(cluster, cluster.admin_token, client.prefix)
            models = admin.send("GET", "/history").json["models"]
            times_s = {each["model"]["version"]: each["uploaded_at_s"] for each in models}
            assert times_s[1] < erased_at_s - DAY_S + 1 < erased_at_s <= times_s[2] <= time.time()
            end_s = erased_at_s - DAY_S // 2
            (model,) = admin.send("GET", f"/history?end_s={end_s}").json["models"]
            assert model["model"]["version"] == 1
            assert admin.send("GET", f"/neighbors?end_s={end_s}").json["version_count"] == 1

        assert_times(source)
        assert_times(transfer_federation(command, source, destination, "f", tmp_path))
