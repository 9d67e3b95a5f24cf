"""Open bugs of replaced disks, resizes and upgrades."""

import contextlib
from pathlib import Path

from fedkin import Client
from fedkin.ledger.history import transfer
from fedkin.protocol.errors import FedkinError, UnavailableError
from fedkin.testing import LocalCluster
from fedkin.testing.node_process import wait_until
from tests.compatibility.test_history_conversion import extract_ledger
from tests.http.raw_client import create_parameters
from tests.known_issues.marks import check_behavior, mark_known_issue
from tests.ledger.records import LedgerDriver
from tests.ledger.test_replica import open_replica
from tests.server.test_grid import NODE_COMMAND, TIMEOUT_S, Fleet, get_node_status, inject_fault


def is_voting(cluster, index):
    return cluster._fetch_page(index, "/servingz") and get_node_status(cluster, index).state == "repairing"


@mark_known_issue("more than a minority of the nodes has failed at once, and no disk has the bytes")
def test_disks_that_are_replaced_before_the_previous_node_is_ready_lose_no_upload():
    with LocalCluster(3, node_command=NODE_COMMAND, archive=None) as cluster:
        (fleet := Fleet(cluster)).sync_all()
        with inject_fault(cluster, "block_catch_up", range(3)):
            for index in range(3):
                cluster.wipe_node(index)
                cluster.start_node(index, wait=False)
                wait_until(lambda index=index: is_voting(cluster, index), "the node votes", TIMEOUT_S)
        cluster.wait_until_ready()
        reports = fleet.list_reports()
        assert reports
        check_behavior(all(each.is_readable for each in reports), "uploads are lost")


@mark_known_issue("a client learns addresses only from those that it knows")
def test_client_that_was_offline_during_a_resize_reaches_the_new_nodes(tmp_path):
    with LocalCluster(1) as cluster:
        cluster.create_federation("f", create_parameters(size=4))
        (credentials,) = cluster.create_credentials("f", ["store"])
        cluster.resize(3)
        cluster.kill_node(0)
        with Client(credentials, tmp_path, timeout_s=5) as client:
            model = None
            with contextlib.suppress(FedkinError):
                model = client.get_model()
        check_behavior(model is not None, "the client finds no node")


@mark_known_issue("a node sends only converted history")
def test_history_of_release_0_4_0_is_sent_during_its_conversion(tmp_path):
    replica, listing = open_replica(extract_ledger("0.4.0", tmp_path), 1), None
    cluster = replica.state.cluster
    gap = transfer.HistoryGap(0, cluster.last_upload_id, 0, cluster.position)
    with contextlib.suppress(UnavailableError):
        listing = transfer.list_history(replica.database.history.store, gap, is_partial=False)
    check_behavior(listing is not None, "a replaced node waits for the conversion")


@mark_known_issue("log entries before format 6 record no gap")
def test_gap_of_sequences_from_before_release_0_4_0_is_known_as_never_applied():
    driver = LedgerDriver(1)
    for sequence in (1, 3):
        record = driver.create_upload("a", sequence)
        upload = driver.machine.apply(driver.cluster.position + 1, record, format_version=5).upload
    check_behavior(upload.gap_start == 2, "sequence 2 gets `expired` once the gap is closed")


@mark_known_issue("the chart's Service has only ready pods")
def test_chart_has_a_service_for_clients_that_works_without_a_quorum():
    text = (Path(__file__).parents[2] / "deploy/helm/templates/services.yaml").read_text()
    services = [each for each in text.split("---") if "clusterIP: None" not in each]
    assert services
    check_behavior(any("publishNotReadyAddresses" in each for each in services), "it has no endpoint then")
