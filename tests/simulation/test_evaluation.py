import json

import numpy as np
import pytest
from click.testing import CliRunner

from fedkin.cli import main
from fedkin.simulation.evaluation.aggregator import ServerAggregator
from fedkin.simulation.evaluation.baselines import FedAvg, Oracle
from fedkin.simulation.evaluation.comparison import METHODS
from fedkin.simulation.evaluation.diagnostics import compute_diagnostics
from fedkin.simulation.evaluation.fleets import FLEETS, create_fleet
from fedkin.simulation.evaluation.runner import run_rounds


def test_default_rule_closes_the_gap_to_the_oracle_when_stores_change():
    fleet = create_fleet("changes-sgd", seed=7)
    baseline = run_rounds(FedAvg(fleet, pass_count=1))
    oracle = run_rounds(Oracle(fleet, relative_bandwidth=0.1))
    aggregator = ServerAggregator(fleet)
    result = run_rounds(aggregator)
    assert (baseline.error - result.error) / (baseline.error - oracle.error) > 0.9
    assert result.subgroup_errors["changed"] < baseline.subgroup_errors["changed"]
    assert np.median(compute_diagnostics(fleet, aggregator.history).adaptation_shares) > 0.5


def test_faulty_stores_raise_the_error_of_the_others_by_under_one_percent():
    errors = {
        name: run_rounds(ServerAggregator(create_fleet(name, seed=7))).error
        for name in FLEETS
        if name.startswith("faults-")
    }
    assert max(errors.values()) < 1.01 * errors["faults-absent"]


@pytest.mark.parametrize("method", METHODS)
def test_every_method_learns(method):
    errors = []
    for round_count in (1, 10):
        fleet = create_fleet("small-fleet", seed=7, round_count=round_count)
        errors.append(run_rounds(METHODS[method].create_aggregator(fleet, **METHODS[method].start)).error)
    assert errors[1] < errors[0]


def test_command_writes_tables_plots_and_json(tmp_path):
    arguments = ["--fleet", "small-fleet", "--method", "local", "--method", "fedkin", "--rounds", "6"]
    result = CliRunner().invoke(main, ["evaluate", *arguments, "--output-directory", str(tmp_path)])
    assert result.exit_code == 0, result.output
    runs = json.loads((tmp_path / "results.json").read_text())["fleets"]["small-fleet"]["fedkin"]["runs"]
    assert f"{runs[0]['error']:.4f}" in (tmp_path / "report.md").read_text()
    for name in ("curves.png", "stores.png"):
        assert (tmp_path / name).read_bytes().startswith(b"\x89PNG")


def test_command_reports_the_cost_of_the_encoding(tmp_path):
    arguments = ["--fleet", "small-fleet", "--method", "fedkin", "--method", "fedkin_int8", "--rounds", "6"]
    result = CliRunner().invoke(main, ["evaluate", *arguments, "--output-directory", str(tmp_path)])
    methods = json.loads((tmp_path / "results.json").read_text())["fleets"]["small-fleet"]
    change = methods["fedkin_int8"]["runs"][0]["error"] / methods["fedkin"]["runs"][0]["error"] - 1
    assert 0 < abs(change) < 0.01 and f"{change:+.2%}" in result.output


def test_sales_options_need_a_sales_file():
    result = CliRunner().invoke(main, ["evaluate", "--history-days", "30"])
    assert result.exit_code == 2 and "need --sales" in result.output


def test_fit_lowers_the_error_of_an_undertrained_fleet():
    fleet = create_fleet("small-fleet", seed=7, round_count=3)
    errors = [run_rounds(METHODS[name].create_aggregator(fleet)).error for name in ("fedkin", "fedkin_fit")]
    assert errors[1] < errors[0]
