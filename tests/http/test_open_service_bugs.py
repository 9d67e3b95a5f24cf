"""Open bugs of admission and access, as expected failures."""

from fedkin.client import transfer
from fedkin.server.http.admission import Admission
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.archive import clusters
from tests.http.raw_client import RawClient
from tests.http.test_admission import MIB, clock  # noqa: F401
from tests.http.test_fair_shares import admit_until_refused
from tests.server.test_documented_limits import mark_open


@mark_open("reads that end by their timeouts are taken for the service rate")
def test_stalled_reads_assign_no_retry_time_long_after_the_stall(clock):  # noqa: F811
    """For 20 s, 200 reads arrive in each second, and four of the admitted ones end, without a model."""
    admission = Admission(1024 * MIB, 1000.0, 8192)
    federation = admission.register_request("f", 1)
    reservations = admit_until_refused(admission, federation, "read")
    for _ in range(80):
        clock.now += 0.25
        admission.release(reservations.pop())
        delays_s = [admission.reserve_retry_delay_s("read", federation) for _ in range(50)]
    assert max(delays_s) < 30


@mark_open("only the causes in pending changes and in the plan are filtered")
def test_refused_deletion_does_not_show_the_archive_to_the_owner_of_one_federation(tmp_path):
    with LocalCluster(1, archive=tmp_path / "archive") as cluster:
        clusters.create_federation(cluster)
        owner = RawClient(cluster, cluster.admin.create_token("alice", "owner", federation="chain")[0])
        transfer.back_up_federation(cluster.admin, "chain", tmp_path / "backup")
        transfer.restore_federation(cluster.admin, tmp_path / "backup", replaces=True)
        with clusters.unmount_archive(cluster):
            wait_until(lambda: cluster.admin.get_cluster_status().archive.errors, "the archive fails")
            response = owner.send("DELETE", "/v1/federations/chain?confirm=chain")
        assert str(tmp_path).encode() not in response.body
