"""An administrator's request has its stated limits, and its error says truly what was changed."""

import time

import pytest

from fedkin.client.admin import AdminClient
from fedkin.protocol.errors import PermissionDeniedError
from fedkin.testing import LocalCluster
from tests.archive import clusters
from tests.http.raw_client import RawClient, create_body, create_parameters
from tests.server.test_slow_blends import create_patched_command

LOSE_QUORUM_AFTER_EXTENSION = """
from fedkin.protocol.errors import UnavailableError
from fedkin.server.operations.admin import AdminService

async def get_federation(self, name, original=AdminService.get_federation):
    if self._context.state.federations[name].definition.earlier_shapes:
        raise UnavailableError("no quorum")
    return await original(self, name)

AdminService.get_federation = get_federation
"""


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(1, node_command=create_patched_command(LOSE_QUORUM_AFTER_EXTENSION)) as cluster:
        clusters.create_federation(cluster)
        yield cluster


def test_applied_extension_is_not_refused(cluster):
    cluster.create_federation("extended", create_parameters(size=4))
    admin = RawClient(cluster, cluster.admin_token, "/v1/federations/extended")
    admin.send("PUT", "/parameters", create_body(size=8)).assert_error(504, "outcome_unknown")


def test_settings_take_the_stated_number_of_client_sizes(cluster):
    sizes = {f"{index:064}": 1234.5678 for index in range(256)}
    assert cluster.admin.update_settings("chain", {"client_sizes": sizes}).settings.client_sizes == sizes


def test_operator_who_may_not_copy_a_model_enrolls_nobody(cluster):
    with AdminClient(cluster.endpoints, cluster.admin.create_token("helpdesk", "operator")[0]) as operator:
        with pytest.raises(PermissionDeniedError, match="owner"):
            operator.enroll_clients("chain", ["new"], like="a")
        assert not operator.find_client("chain", "new")


def test_recent_entries_include_a_refusal_that_an_older_entry_counts(cluster):
    viewer = RawClient(cluster, cluster.admin.create_token("viewer", "viewer")[0])
    assert viewer.send("GET", "/v1/tokens").status == 403
    time.sleep(0.01)
    start_time_s = time.time()

    def list_entries():
        entries = cluster.admin.iterate_audit_log(start_time_s=start_time_s)
        return [each for each in entries if "viewer" in (each.actor or "") + each.details]

    assert not list_entries()
    assert viewer.send("GET", "/v1/tokens").status == 403
    (entry,) = list_entries()
    assert (entry.actor, entry.request_count) == ("viewer", 2)
