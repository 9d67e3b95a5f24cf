"""Damage from earlier releases that an upgrade does not repair. journal/bugs/ has the details."""

import pytest

from tests.transfer.test_change_log import compare_logs, create_client, create_reported_entry


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an erasure of release 0.2.0 has no time")
def test_status_logs_an_erasure_of_release_0_2_0(tmp_path):
    changes = [(100, "enroll", "1"), create_reported_entry(2000, [0, 3, None, 0])]
    _, is_erased, is_refused = compare_logs(tmp_path, [changes], create_client("1"))
    assert is_erased or is_refused
