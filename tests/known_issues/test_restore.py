"""What a restore cannot know."""

import pytest

from fedkin.testing import LocalCluster
from tests.http.raw_client import RawClient, create_parameters


@pytest.fixture
def cluster():
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        yield cluster


def send_checked_request(client, method, path, body=b""):
    """A failure of the set-up must not count as the expected one."""
    if (response := client.send(method, path, body)).status >= 300:
        raise RuntimeError(f"{method} {path} got the status {response.status}")
    return response


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy equals a new request")
def test_delayed_copy_of_a_plain_http_change_of_settings_is_refused(cluster):
    admin = RawClient(cluster, cluster.admin_token, "/v1/federations/chain")
    for retention_s in (60, 86_400):
        send_checked_request(admin, "PATCH", "/settings", b'{"upload_retention_s": %d}' % retention_s)
    admin.send("PATCH", "/settings", b'{"upload_retention_s": 60}')  # The first attempt, which a proxy held.
    assert cluster.admin.get_federation("chain").settings.upload_retention_s == 86_400
