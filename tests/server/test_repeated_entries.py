"""An append with an unknown result is repeated, so a rejected record can arrive again later."""

import pytest

from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import create_body
from tests.server.test_slow_blends import create_patched_command, enroll_client

# While the file exists, no placement is durable, as for a round that began before a resize's conversion.
DELAYED_COPIES = """
import pathlib
from fedkin.cluster.membership.log_chain import LogChain
from fedkin.ledger.outcomes import Verdict
from fedkin.ledger.rules import retention, rounds
from fedkin.protocol.errors import UploadRefusedError
from fedkin.server.sync.coordinator import Coordinator

path, copies = pathlib.Path({marker_path!r}), []
retention.MAX_ATTEMPT_AGE_S = 600

def check_placements(*arguments, original=rounds.check_placements):
    return original(*arguments)._replace(is_durable=not path.exists())

async def append(self, entry, timeout_s, original=LogChain.append):
    if path.exists():
        copies.append(entry)
    while copies and not path.exists():
        await original(self, copies.pop(0), timeout_s)
    await original(self, entry, timeout_s)

async def commit_upload(self, upload, original=Coordinator.commit_upload):
    if {is_retry_refused} and path.read_text():
        raise UploadRefusedError("too few nodes could store the upload")
    if (outcome := await original(self, upload)).verdict is Verdict.NOT_DURABLE:
        path.write_text("rejected")
    return outcome

rounds.check_placements, LogChain.append, Coordinator.commit_upload = check_placements, append, commit_upload
"""


@pytest.mark.parametrize("is_retry_refused", [False, True])
def test_upload_whose_rejected_record_is_applied_later_was_not_refused(tmp_path, is_retry_refused):
    path = tmp_path / "marker"
    script = DELAYED_COPIES.format(marker_path=str(path), is_retry_refused=is_retry_refused)
    with LocalCluster(1, node_command=create_patched_command(script), archive=None) as cluster:
        client = enroll_client(cluster)
        path.touch()

        def send_upload():
            """A slow machine can refuse an attempt before it has sent a record."""
            response = client.send("PUT", "/uploads/1", create_body(1, 10))
            return path.read_text() and response

        response = wait_until(send_upload, "a record is rejected")
        path.unlink()
        wait_until(lambda: client.send("GET", "/uploads/1").status == 200, "the copy is applied")
        assert response.json["code"] == "outcome_unknown"
