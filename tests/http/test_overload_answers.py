"""What an overloaded node still answers."""

import pytest

from fedkin.server.http.admission import Admission, QueueFullError
from fedkin.testing import LocalCluster
from tests.http.raw_client import create_body
from tests.server.test_slow_blends import create_patched_command, enroll_client

OVERLOAD_ON_MARKER = """
import os, sys
from fedkin.server.http.admission import Admission, QueueFullError

def admit(admission, client_key, kind, *arguments, original=Admission.admit, **options):
    if kind == "upload" and os.path.exists(sys.argv[-1] + ".full"):
        raise QueueFullError("the queue is full", kind)
    return original(admission, client_key, kind, *arguments, **options)

Admission.admit = admit
"""


def test_overload_behind_a_proxy_keeps_its_code_unless_the_upload_is_applied():
    """Only `overloaded` makes the library wait beyond its timeout."""
    headers, body = {"X-Forwarded-For": "192.0.2.1"}, create_body(1, 10)
    with LocalCluster(1, node_command=create_patched_command(OVERLOAD_ON_MARKER)) as cluster:
        client = enroll_client(cluster)
        assert client.send("PUT", "/uploads/1", body, headers).status == 200
        (cluster.directory / "node-0" / "node.toml.full").touch()
        client.send("PUT", "/uploads/2", body, headers).assert_error(503, "overloaded")
        client.send("PUT", "/uploads/1", body, headers).assert_error(504, "outcome_unknown")


def test_downloads_of_a_sole_federation_leave_the_administrator_a_bounded_allowance():
    admission = Admission(64 * 2**20, 1000, 4096)
    federation = admission.register_request("f", 1.0)
    for index in range(32):
        admission.finish_processing(admission.admit(index, "read", 2**20, federation=federation))
    with pytest.raises(QueueFullError):
        admission.admit(32, "read", 2**20, federation=federation)
    for _ in range(4):
        admission.finish_processing(admission.admit(None, "read", 2**20))
    with pytest.raises(QueueFullError):
        admission.admit(None, "read", 2**20)
