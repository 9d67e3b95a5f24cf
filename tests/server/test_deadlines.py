"""Only progress of both the disks and the ledger extends the deadline of a waiting upload."""

import time
from types import SimpleNamespace

import pytest

from fedkin.protocol.errors import OutcomeUnknownError, UploadRefusedError
from fedkin.server.sync import deadlines as deadlines_module
from fedkin.server.sync.deadlines import UploadDeadlines
from fedkin.server.sync.pending import PendingUpload
from fedkin.server.timeouts import UPLOAD_TIMEOUT_S
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.http.raw_client import create_body
from tests.server.test_separate_failures import FAULTY_NODE_COMMAND, inject_fault
from tests.server.test_slow_blends import enroll_client


@pytest.mark.parametrize(
    ("applied_after_s", "durable_after_s", "is_sent_to_ledger", "expected_error"),
    [
        (2, 0, False, UploadRefusedError),
        (0, 2, False, UploadRefusedError),
        (2, 2, False, None),
        (2, 0, True, None),
        (0, 2, True, OutcomeUnknownError),
    ],
)
async def test_deadline_is_extended_only_by_the_progress_that_the_upload_needs(
    monkeypatch, applied_after_s, durable_after_s, is_sent_to_ledger, expected_error
):
    monkeypatch.setattr(deadlines_module, "list_storing_nodes", lambda context: [0])
    arrived_at = time.monotonic()
    appender = SimpleNamespace(get_stall_duration_s=lambda: 0, timeout_s=1)
    ledger = SimpleNamespace(appender=appender, applied_at=arrived_at + applied_after_s)
    context = SimpleNamespace(ledger=ledger, has_peer_quorum=True, create_refusal=UploadRefusedError)
    deadlines = UploadDeadlines(context, lambda upload: None)
    deadlines.durable_at = arrived_at + durable_after_s
    upload = PendingUpload(None, None, 1, b"", False, arrived_at, is_sent_to_ledger=is_sent_to_ledger)
    deadlines.add_upload(upload)
    deadlines.check_deadlines(arrived_at + UPLOAD_TIMEOUT_S + 0.01)
    assert (type(upload.result.exception()) if upload.result.done() else None) is expected_error


def test_full_disk_refuses_an_upload_without_waiting_for_its_round():
    with LocalCluster(1, node_command=FAULTY_NODE_COMMAND) as cluster:
        client = enroll_client(cluster)
        with inject_fault(cluster, [0], "delay_rounds"), inject_fault(cluster, [0], "fill_disk"):
            wait_until(
                lambda: "disk full" in client.send("PUT", "/uploads/1", create_body(1, 10)).json["message"],
                "the refusal names the full disk",
            )
        wait_until(lambda: client.send("PUT", "/uploads/2", create_body(2, 10)).status == 200, "it is saved")
        assert client.send("GET", "/uploads/1").status == 404
