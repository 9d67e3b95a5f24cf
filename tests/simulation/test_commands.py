"""`fedkin simulate` and `fedkin demo` against real nodes."""

import json
import os

import numpy as np
import pytest
from click.testing import CliRunner

from fedkin.cli import main
from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.encoded_aggregator import EncodedAggregator
from fedkin.simulation.evaluation.runner import run_rounds
from fedkin.simulation.evaluation.task import Fleet
from fedkin.simulation.retail import create_retail_task
from fedkin.testing import LocalCluster


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(1) as cluster:
        yield cluster


def run_simulation(cluster, directory, options):
    arguments = ["simulate", "--admin-file", str(cluster.admin_path), "--output-directory", str(directory)]
    return CliRunner().invoke(main, arguments + options.split(), catch_exceptions=False)


def read_records(directory, pattern):
    return [
        json.loads(line) for path in sorted(directory.glob(pattern)) for line in path.read_text().splitlines()
    ]


@pytest.mark.parametrize(
    ("encoding", "aggregator_type"), [("float32", ServerAggregator), ("int8", EncodedAggregator)]
)
def test_cluster_simulation_agrees_with_the_offline_evaluation(cluster, tmp_path, encoding, aggregator_type):
    result = run_simulation(
        cluster,
        tmp_path,
        f"--federation {encoding} --encoding {encoding} --stores 10 --rounds 5 --concurrency 1",
    )
    assert result.exit_code == 0, result.output
    task = create_retail_task(0, 10)
    aggregator = aggregator_type(Fleet(task, 0, 5), sketch_seed=os.environ["FEDKIN_SKETCH_SEED"])
    aggregator.client_ids = [task.get_store(index).client_id for index in range(10)]
    expected = run_rounds(aggregator).client_errors
    errors = [record["wape"] for record in read_records(tmp_path, f"{encoding}/stores-0.jsonl")]
    np.testing.assert_allclose(errors, expected, rtol=0.01)


def test_shards_partition_the_fleet_and_record_true_receipts(cluster, tmp_path):
    options = "--federation shards --stores 7 --rounds 3 --model-size tiny --compare-local --shard-count 2"
    for shard_index in range(2):
        result = run_simulation(cluster, tmp_path, f"{options} --shard-index {shard_index}")
        assert result.exit_code == 0, result.output
        assert "local-only" in result.output
    task = create_retail_task(0, 7)
    expected = [
        (task.get_store(store_index).client_id, round_index)
        for round_index in range(3)
        for store_index in Fleet(task, 0).draw_sync_order(round_index).tolist()
    ]
    syncs = read_records(tmp_path, "shards/syncs-*.jsonl")
    assert sorted((sync["client_id"], sync["round_index"]) for sync in syncs) == sorted(expected)
    assert len(read_records(tmp_path, "shards/stores-*.jsonl")) == 7
    for sync in syncs:
        model = cluster.admin.get_lineage("shards", sync["client_id"], sync["version"])
        assert (model.digest, model.lineage[0].digest) == (sync["model_digest"], sync["receipt"]["digest"])

    result = run_simulation(cluster, tmp_path, options)
    assert result.exit_code == 1
    assert "unused --federation name" in result.output
    assert read_records(tmp_path, "shards/syncs-*.jsonl") == syncs


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--shard-index 1", "must be below --shard-count"),
        ("--shard-count 2", "needs --federation"),
        ("--federation f --shard-count 9 --stores 8", "exceeds the 8 stores"),
        ("--history-days 9", "need --sales"),
        ("--federation ../f", "federation '../f' is invalid"),
    ],
)
def test_invalid_options_are_refused(cluster, tmp_path, options, message):
    result = run_simulation(cluster, tmp_path, options)
    assert result.exit_code != 0
    assert message in result.output
    assert not list(tmp_path.iterdir())


def test_the_demo_survives_a_killed_node_and_beats_the_baselines(tmp_path):
    arguments = ["demo", "--stores", "20", "--output-directory", str(tmp_path)]
    result = CliRunner().invoke(main, arguments, catch_exceptions=False)
    assert result.exit_code == 0, result.output
    assert "Starting 3 nodes" in result.output
    assert "killed node 0" in result.output
    summary = json.loads((tmp_path / "results.json").read_text())
    assert all(sync["receipt"] for sync in summary["syncs"])
    errors = summary["mean_wape"]
    assert errors["fedkin"] < min(errors["local-only"], errors["FedAvg"], errors["fine-tuned FedAvg"])
    assert (tmp_path / "who-learned-from-whom.png").read_bytes().startswith(b"\x89PNG")


def test_the_demo_says_that_it_uses_one_node_without_etcd(tmp_path, monkeypatch):
    monkeypatch.setenv("FEDKIN_ETCD", str(tmp_path / "missing"))
    arguments = ["demo", "--stores", "8", "--rounds", "3", "--output-directory", str(tmp_path)]
    result = CliRunner().invoke(main, arguments, catch_exceptions=False)
    assert result.exit_code == 0, result.output
    assert "etcd is not installed" in result.output
    assert "restarted" in result.output


def test_an_unusable_output_directory_creates_no_federation(cluster, tmp_path):
    (tmp_path / "file").touch()
    result = run_simulation(cluster, tmp_path / "file" / "output", "--federation unusable --stores 2")
    assert result.exit_code == 1 and "cannot create --output-directory" in result.output
    assert "unusable" not in [federation.name for federation in cluster.admin.list_federations()]
