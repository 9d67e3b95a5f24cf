"""The example alerts select the series that real failures produce, in each cluster by itself."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from fedkin import Client, FedkinError
from fedkin.testing import LocalCluster
from tests.http.raw_client import create_parameters, read_metrics

RULES_PATH = Path(__file__).parents[2] / "deploy" / "alerts.yml"
RULES = RULES_PATH.read_text()

ERRORS = 'fedkin_request_errors_total{operation="put_upload",code="%s",'
SYNC_COUNTS = {
    "fedkin_sync_duration_seconds_count{": ("0+60000", "0+6"),
    "fedkin_upload_duration_seconds_count{": ("0+0", "0+0"),
}
# For each series, the start and the increase per minute: in a healthy cluster, and in a failing one.
FAILURES = [
    ("FedkinNoQuorum", {"fedkin_has_quorum{": ("1+0", "0+0")}),
    ("FedkinNoQuorum", {"up{": ("1+0", "0+0"), "fedkin_has_quorum{": ("1+0", "_")}),
    (
        "FedkinCannotAbsorbFailure",
        {"fedkin_tolerable_failures{": ("1+0", "0+0"), "fedkin_nodes{": ("3+0", "3+0")},
    ),
    (
        "FedkinNodeDown",
        {"up{": ("1+0", "1+0"), "fedkin_ready_nodes{": ("5+0", "4+0"), "fedkin_nodes{": ("5+0", "5+0")},
    ),
    ("FedkinCannotLoseZone", {"fedkin_can_lose_any_zone{": ("1+0", "0+0"), "fedkin_zones{": ("3+0", "3+0")}),
    ("FedkinCannotLoseZone", {"fedkin_can_lose_any_zone{": ("0+0", "0+0"), "fedkin_zones{": ("0+0", "3+0")}),
    ("FedkinZonesFarApart", {'fedkin_zone_round_trip_seconds{peer_zone="a",': ("0.07+0", "0.2+0")}),
    ("FedkinUploadsFailing", {ERRORS % "upload_refused": ("0+0", "0+60"), **SYNC_COUNTS}),
    ("FedkinModelsPending", {ERRORS % "model_pending": ("0+0", "0+60"), **SYNC_COUNTS}),
    (
        "FedkinSlowSyncs",
        {
            'fedkin_sync_duration_seconds_bucket{le="0.5",': ("0+60000", "0+0"),
            'fedkin_sync_duration_seconds_bucket{le="5.0",': ("0+60000", "0+6"),
            'fedkin_sync_duration_seconds_bucket{le="+Inf",': ("0+60000", "0+6"),
        },
    ),
    (
        "FedkinModelsIsolated",
        {'fedkin_model_signal{federation="a",signal="self_weight",quantile="0.5",': ("0.1+0", "1+0")},
    ),
    (
        "FedkinUpgradeUnfinished",
        {"fedkin_node_max_level{": ("2+0", "2+0"), "fedkin_cluster_level{": ("2+0", "1+0")},
    ),
    ("FedkinImportStuck", {'fedkin_import_progress{federation="a",': ("0+1", "1+0")}),
    ("FedkinBackupOld", {'fedkin_backup_timestamp_seconds{federation="a",': ("0+60", "-90000+0")}),
    ("FedkinMetricsTokenInvalid", {"fedkin_federation_metrics_hidden{": ("0+0", "1+0")}),
    ("FedkinBackupBehind", {'fedkin_backup_lag_seconds{federation="a",': ("20+0", "61+0")}),
]
requires_promtool = pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus's promtool")


def check_firing_clusters(directory, alert, series, expected_labels):
    test = {
        "input_series": [{"series": name, "values": f"{values}x800"} for name, values in series.items()],
        "promql_expr_test": [
            {
                "expr": f'count by (cluster) (ALERTS{{alertname="{alert}", alertstate="firing"}})',
                "eval_time": "13h",
                "exp_samples": [{"labels": labels, "value": 1} for labels in expected_labels],
            }
        ],
    }
    tests = {"rule_files": [str(RULES_PATH)], "tests": [{"interval": "1m", **test}]}
    (path := directory / "test.yml").write_text(json.dumps(tests))
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


@requires_promtool
@pytest.mark.parametrize(("alert", "values_by_series"), FAILURES)
def test_healthy_cluster_hides_no_alert_of_another(tmp_path, alert, values_by_series):
    series = {
        f'{prefix}job="fedkin",cluster="{cluster}",instance="{cluster}"}}': values[index]
        for prefix, values in values_by_series.items()
        for index, cluster in enumerate(["healthy", "failing"])
    }
    check_firing_clusters(tmp_path, alert, series, ['{cluster="failing"}'])


@requires_promtool
@pytest.mark.parametrize("alert", ["FedkinNoQuorum", "FedkinClustersShareLabels"])
@pytest.mark.parametrize(("cluster_ids", "expected_labels"), [("aa", []), ("ab", ["{}"])])
def test_clusters_without_labels_are_distinguished_by_their_ids(
    tmp_path, alert, cluster_ids, expected_labels
):
    series = {}
    for index, cluster_id in enumerate(cluster_ids):
        labels = f'job="fedkin",instance="{index}"'
        series[f"fedkin_has_quorum{{{labels}}}"] = f"{index}+0"
        series[f'fedkin_node_info{{{labels},cluster_id="{cluster_id}"}}'] = "1+0"
    check_firing_clusters(tmp_path, alert, series, expected_labels)


def test_every_aggregation_keeps_the_cluster():
    assert not re.findall(r"\b(?:sum|min|max|avg|count)\b(?! by \(job, cluster\b) ?(?:by )?\(.*", RULES)


def test_alert_counts_the_sync_that_fails_before_its_upload(tmp_path):
    selector = re.search(r"FedkinUploadsFailing.*?fedkin_request_errors_total\{(.*?)\}", RULES, re.DOTALL)[1]
    patterns = dict(re.findall(r'(\w+)=~?"(.*?)"', selector))
    with LocalCluster(1) as cluster:
        cluster.create_federation("chain", create_parameters(size=4))
        (credentials,) = cluster.create_credentials("chain", ["store"])
        cluster.admin.suspend_federation("chain")
        with Client(credentials, tmp_path, timeout_s=1) as client, pytest.raises(FedkinError):
            client.sync(create_parameters(1, size=4))
        samples = read_metrics(cluster)
    errors = [key[1:] for key, count in samples.items() if key[0] == "fedkin_request_errors_total" and count]
    assert any(
        re.fullmatch(patterns["code"], code) and re.fullmatch(patterns["operation"], operation)
        for code, operation in errors
    ), errors


@requires_promtool
def test_cluster_whose_targets_have_vanished_has_no_quorum(tmp_path):
    series = {
        f'{name}{{job="fedkin",cluster="{cluster}",instance="{cluster}"}}': values
        for name in ("up", "fedkin_has_quorum")
        for cluster, values in [("healthy", "1+0"), ("vanished", "1+0x600 stale _")]
    }
    check_firing_clusters(tmp_path, "FedkinNoQuorum", series, ['{cluster="vanished"}'])


@requires_promtool
def test_node_that_is_cut_off_hides_no_lag_of_the_backup(tmp_path):
    series = {}
    for has_quorum, lag_s in [(0, 0), (1, 100)]:
        labels = f'job="fedkin",cluster="a",instance="{has_quorum}"'
        series[f"fedkin_has_quorum{{{labels}}}"] = f"{has_quorum}+0"
        series[f'fedkin_backup_lag_seconds{{{labels},federation="f"}}'] = f"{lag_s}+0"
    check_firing_clusters(tmp_path, "FedkinBackupBehind", series, ['{cluster="a"}'])
