import dataclasses
import json
import os
import subprocess
import sys
from collections import Counter

import numpy as np
import psutil
import pytest
from click.testing import CliRunner

from fedkin.attention.blend import blend_parameters
from fedkin.cli import main
from fedkin.client.model import Model
from fedkin.protocol.messages import LineageEntry, Receipt
from fedkin.protocol.schema import compute_digest
from fedkin.simulation.burst.checks import AnswerChecker
from fedkin.simulation.burst.fleet import SyntheticFleet
from fedkin.simulation.burst.results import Sample
from fedkin.simulation.burst.timeline import Interval, create_timeline
from fedkin.simulation.burst.workload import HUB_INDEX, Partition, Workload, create_schedule, get_client_id
from fedkin.testing import LocalCluster
from tests.faults.weights import add_neighbor_count

SMALL_LOAD = ["--clients=40", "--parameters=500", "--syncs=60", "--duration=2", "--processes=1"]


def run_bench(*arguments):
    command = [sys.executable, "-m", "fedkin", "bench", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


def test_default_schedule_has_fronts_of_600_per_second_and_skewed_reads():
    workload = Workload()
    schedule = create_schedule(workload, Partition())
    syncs = [operation for operation in schedule if operation.kind == "sync"]
    assert Counter(operation.kind for operation in schedule) == {"sync": 8000, "read": 800, "retry": 160}
    assert len({operation.client_index for operation in syncs}) == 8000
    assert 560 <= sum(abs(operation.time_s - workload.peak_time_s) < 0.5 for operation in syncs) <= 640
    assert max(Counter(item.client_index for item in schedule if item.kind == "read").values()) > 40


def test_shards_and_processes_partition_the_schedule():
    workload = Workload(client_count=50, sync_count=300, slow_link_share=0.2)
    parts = [*Partition(0, 2).split(3), *Partition(1, 2).split(2)]
    merged = sorted(operation for part in parts for operation in create_schedule(workload, part))
    assert merged == create_schedule(workload, Partition())
    assert sum(part.divide_total(17) for part in parts) == 17


@pytest.mark.parametrize("fleet_kind", ["clustered", "continuous", "alike"])
def test_encoded_fleet_is_the_float32_fleet_up_to_rounding(fleet_kind):
    exact, encoded = (
        SyntheticFleet(Workload(client_count=50, parameter_count=1000, fleet=fleet_kind, encoding=encoding))
        for encoding in ("float32", "int8")
    )
    payload = encoded.generate_payload(7, 10**15)
    encoded.schema.check_finite(payload)
    difference = encoded.schema.decode(payload)["weights"] - exact.generate_values(7, 10**15)
    assert 0 < np.abs(difference).max() <= 1.5 * encoded.max_encoding_error < 0.01


def find_nearest_clients(workload):
    fleet = SyntheticFleet(workload)
    uploads = np.stack(
        [fleet.generate_payload(index, 1).view("f4") for index in range(workload.client_count)]
    )
    norms = np.square(uploads).sum(axis=1)
    return fleet, np.argsort(norms - 2 * uploads @ uploads.T, axis=1)[:, 1]


@pytest.mark.parametrize("fleet_kind", ["clustered", "continuous", "alike"])
def test_hub_is_every_other_clients_nearest_neighbor(fleet_kind):
    _, nearest = find_nearest_clients(
        Workload(client_count=200, parameter_count=20_000, fleet=fleet_kind, has_hub=True)
    )
    assert set(np.delete(nearest, HUB_INDEX)) == {HUB_INDEX}


def test_nearest_neighbors_follow_the_fleet_structure():
    fleet, nearest = find_nearest_clients(Workload(client_count=600, parameter_count=5000))
    assert (fleet.groups[nearest] == fleet.groups).all()
    fleet, nearest = find_nearest_clients(
        Workload(client_count=600, parameter_count=5000, fleet="continuous")
    )
    assert np.linalg.norm(fleet.coordinates[nearest] - fleet.coordinates, axis=1).mean() < 0.2


@pytest.mark.parametrize("encoding", ["float32", "int8"])
def test_checker_reports_each_kind_of_wrong_answer(encoding):
    fleet = SyntheticFleet(Workload(client_count=3, parameter_count=100, encoding=encoding))
    payloads = [fleet.generate_payload(index, 5) for index in range(3)]
    weights = add_neighbor_count([0.5, 0.3, 0.2])
    lineage = [
        LineageEntry(get_client_id(i), 5, 9, compute_digest(payloads[i]), weights[i]) for i in range(3)
    ]
    blended = blend_parameters(fleet.schema, payloads, weights)
    digest = lineage[0].digest
    correct = Model(
        fleet.schema.decode(blended), 2, "a", False, lineage, 0.0, Receipt("store-0", 5, 9, digest)
    )

    def list_violations(**changes):
        checker = AnswerChecker(fleet)
        for model in (correct, dataclasses.replace(correct, **changes)):
            checker.check_model("store-0", model, checker.get_version_floor("store-0"))
            checker.check_receipt("store-0", 5, digest, model)
            checker.recompute_model("store-0", model)
        return " ".join(checker.violations)

    assert list_violations() == ""
    assert "was returned after version 2" in list_violations(version=1)
    assert "two digests" in list_violations(digest="b")
    assert "sum to 0.8" in list_violations(lineage=lineage[:2])
    assert "lacks a chosen neighbor" in list_violations(lineage=lineage[:2])
    foreign_lineage = [lineage[0], lineage[1], LineageEntry("store-3", 5, 9, digest, weights[2])]
    foreign_checker = AnswerChecker(fleet)
    foreign_checker.check_model("store-0", dataclasses.replace(correct, lineage=foreign_lineage), 0)
    assert foreign_checker.violations == ["store-0 version 2 has an input of another federation"]
    assert "own upload first" in list_violations(lineage=lineage[::-1])
    assert "two round ids" in list_violations(receipt=Receipt("store-0", 5, 10, digest))
    assert "got the receipt" in list_violations(receipt=Receipt("store-0", 5, 9, "other"))
    assert "differs from the weighted sum" in list_violations(parameters=fleet.schema.decode(payloads[0]))
    assert "at sampled positions" in list_violations(parameters=fleet.schema.decode(payloads[1]))
    old_lineage = [LineageEntry("store-0", 4, 9, digest, 0.5), *lineage[1:]]
    assert "older than the upload" in list_violations(lineage=old_lineage)
    assert "wrong digest" in list_violations(lineage=old_lineage)


@pytest.mark.parametrize(("sole_input_version", "violation_count"), [(1, 0), (3, 1)])
def test_checker_requires_a_neighbor_only_after_a_version_that_had_one(sole_input_version, violation_count):
    """A read of version 1 can be answered after the concurrent sync that built version 2."""
    fleet = SyntheticFleet(Workload(client_count=3, parameter_count=100))
    fleet.groups[:] = 0
    checker = AnswerChecker(fleet)
    for version, weights in [(2, add_neighbor_count([0.5, 0.5])), (sole_input_version, [1.0])]:
        payloads = [fleet.generate_payload(1 + index, version) for index in range(len(weights))]
        lineage = [
            LineageEntry(get_client_id(1 + index), version, 9, compute_digest(payloads[index]), weight)
            for index, weight in enumerate(weights)
        ]
        parameters = fleet.schema.decode(blend_parameters(fleet.schema, payloads, weights))
        checker.check_model("store-1", Model(parameters, version, "a", False, lineage, 0.0, None), 1)
    assert ["lacks a chosen neighbor" in each for each in checker.violations] == [True] * violation_count


def test_federations_divide_the_clients_unevenly_and_have_the_middle_size_on_average():
    workload = Workload(client_count=200_000, federation_count=1000, min_parameter_count=10_000)
    federations = workload.list_federations()
    assert [index for each in federations for index in each.client_indexes] == list(range(200_000))
    counts = [len(each.client_indexes) for each in federations]
    assert counts[0] == pytest.approx(40_000, rel=0.01) and min(counts) > 0
    sizes = [each.parameter_count for each in federations]
    assert (min(sizes), max(sizes)) == (10_000, 200_000)
    assert np.average(sizes, weights=counts) == pytest.approx(100_000, rel=0.05)


def test_burst_completes_with_federations_of_several_sizes_and_a_node_killed(tmp_path):
    options = ["--nodes=3", "--fault=kill", "--federations=5", "--min-parameters=10", "--encoding=int8"]
    process = run_bench("burst", *SMALL_LOAD, *options, "--json", tmp_path / "report")
    assert process.returncode == 0, process.stdout + process.stderr
    report = json.loads((tmp_path / "report").read_text())
    assert report["latencies"]["sync"]["completed_count"] == 60 and report["recomputed_count"] > 0


def test_burst_completes_over_tls_and_slow_links_with_a_node_killed(tmp_path):
    options = ["--nodes=3", "--tls", "--fault=kill", "--slow-link-share=0.3", "--json", tmp_path / "report"]
    process = run_bench("burst", *SMALL_LOAD, *options)
    assert process.returncode == 0, process.stdout + process.stderr
    report = json.loads((tmp_path / "report").read_text())
    latencies = report["latencies"]
    assert latencies["sync"]["completed_count"] + latencies["sync_slow_link"]["completed_count"] == 60
    assert not report["nodes"][0]["is_reachable"]
    assert report["recomputed_count"] > 0
    assert report["server_cpu_ms_per_sync"] > 0
    assert report["peer_bytes_per_sync"] > 0


def test_encoded_burst_completes_with_a_storm_a_surge_and_a_restart_of_all_nodes(tmp_path):
    load = ["--encoding=int8", "--storm-share=0.5", "--storm-duration=1", "--surge=20", "--surge-duration=1"]
    fault = ["--nodes=1", "--fault=kill", "--fault-duration=0", "--timeout=120"]
    process = run_bench("burst", *SMALL_LOAD, *load, *fault, "--json", tmp_path / "report")
    assert process.returncode == 0, process.stdout + process.stderr
    report = json.loads((tmp_path / "report").read_text())
    counts = {kind: row["completed_count"] for kind, row in report["latencies"].items()}
    assert counts == {
        "sync": 60,
        "read": 6,
        "retry": 1,
        "storm_read": 20,
        "storm_retry": 20,
        "surge_sync": 20,
    }
    assert report["quorum_time_s"] > 0.75
    assert report["nodes"][0]["is_reachable"]


def test_timeline_counts_goodput_by_completion_and_latency_by_arrival():
    samples = [
        Sample("sync", False, 0.5, 0.5, 2.5),
        Sample("surge_sync", False, 1.0, 1.0, 1.5, "IncompleteModel"),
        Sample("read", False, 0.0, 0.0, 9.0),
    ]
    assert create_timeline(samples) == [Interval(1, 0, 0, 2000), Interval(1, 0, 1, 500), Interval(0, 1, 0, 0)]


def test_shards_load_an_existing_cluster_and_are_merged(tmp_path):
    paths = [tmp_path / "0.json", tmp_path / "1.json"]
    with LocalCluster(1) as cluster:
        # This test checks the merge and not the speed of the cluster, so the timeout is long.
        options = [*SMALL_LOAD, "--timeout=120", "--concurrency=4", "--admin-file", cluster.admin_path]
        refused = run_bench("burst", *options, "--no-preload")
        for index, path in enumerate(paths):
            process = run_bench("burst", *options, "--shard", index, 2, "--results", path)
            assert process.returncode == 0, process.stdout + process.stderr
    assert (refused.returncode, "0/60" in refused.stdout) == (1, True)
    merged = CliRunner().invoke(main, ["bench", "merge", *map(str, paths)])
    assert (merged.exit_code, "60/60" in merged.output) == (0, True)
    incomplete = CliRunner().invoke(main, ["bench", "merge", str(paths[1])])
    assert "cover shards [1], expected each of 0 to 1 once" in incomplete.output


def test_sigterm_stops_the_generators_and_deletes_the_local_cluster(tmp_path):
    command = [sys.executable, "-m", "fedkin", "bench", "burst", *SMALL_LOAD, "--nodes=1", "--duration=9999"]
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as process:
        assert any(line.startswith("burst 1") for line in process.stderr)
        children = psutil.Process(process.pid).children(recursive=True)
        process.terminate()
    assert psutil.wait_procs(children, timeout=60)[1] == []
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["burst", "--shard", "2", "2"], "shard index 2 is outside 0 to 1"),
        (["burst", "--fault=kill", "--fault-node=5"], "--fault-node below 5"),
        (["burst", "--fault=kill", "--concurrency=4"], "--fault needs --fault-at"),
        (["burst", "--surge=10", "--concurrency=4"], "needs a schedule"),
        (["burst", "--duration=nan"], "duration_s is nan"),
        (["burst", "--admin-file", __file__, "--tls"], "need a local cluster"),
        (["merge", __file__], "is not a --results file"),
    ],
)
def test_invalid_options_are_named(arguments, message):
    result = CliRunner().invoke(main, ["bench", *arguments])
    assert result.exit_code != 0
    assert message in result.output
