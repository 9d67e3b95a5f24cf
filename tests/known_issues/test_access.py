"""Open bugs of tokens and the audit log."""

import tomllib

from fedkin.client import transfer
from fedkin.client.admin import AdminClient
from fedkin.testing import LocalCluster
from tests.access.test_renewal import Store
from tests.archive.clusters import create_federation, restore_backup
from tests.http.raw_client import RawClient
from tests.known_issues.marks import check_behavior, mark_known_issue
from tests.transfer.commands import resume_federation, run_command


def rotate_as_operator(cluster, path):
    """Return client a, with a token that the named token helpdesk has issued."""
    create_federation(cluster)
    run_command(cluster, "token", "create", "helpdesk", "--role", "operator", "--output", path)
    with AdminClient(cluster.endpoints, tomllib.loads(path.read_text())["admin_token"]) as operator:
        return RawClient(
            cluster, operator.rotate_client("chain", "a").token, "/v1/federations/chain/clients/a"
        )


@mark_known_issue("a rotation gives the operator the client's new token")
def test_operator_cannot_read_parameters_through_a_rotation(tmp_path):
    with LocalCluster(1) as cluster:
        response = rotate_as_operator(cluster, tmp_path / "operator.toml").send("GET", "/model")
        check_behavior(response.status != 200, "an operator has downloaded a model")


@mark_known_issue("no saved state has the renewal")
def test_restore_without_an_archive_revives_no_renewed_token(tmp_path):
    with LocalCluster(1, archive=None) as cluster:
        store = Store(cluster, tmp_path, "chain")
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        store.renew_token()
        assert store.send(store.credentials.token, path="/model").status == 401
    with restore_backup(tmp_path / "backup", None) as restored:
        resume_federation(restored, "chain", "--trust-credentials")
        store.use_cluster(restored)
        response = store.send(store.credentials.token, path="/model")
        check_behavior(response.status != 200, "the replaced token reads its model")


@mark_known_issue("a token that is newer than the backup looks like any other string")
def test_caller_without_a_token_cannot_tell_a_suspended_federation_from_a_missing_one():
    with LocalCluster(1) as cluster:
        create_federation(cluster)
        cluster.admin.suspend_federation("chain")
        suspended, missing = (
            RawClient(cluster, "guess").send("GET", f"/v1/federations/{name}/clients/a").status
            for name in ("chain", "missing")
        )
        check_behavior(suspended == missing, f"the statuses {suspended} and {missing} differ")


@mark_known_issue("only clients have a rate")
def test_requests_of_a_named_token_have_a_rate_limit():
    with LocalCluster(1, node_settings={"client_rate_per_s": 1}) as cluster:
        viewer = RawClient(cluster, cluster.admin.create_token("helpdesk", "viewer")[0])
        statuses = {viewer.send("GET", "/v1/cluster").status for _ in range(1000)}
        check_behavior(429 in statuses, "a viewer's token has no rate limit")
