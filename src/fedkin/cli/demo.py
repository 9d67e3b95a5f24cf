"""`fedkin demo`."""

from pathlib import Path

import click

from fedkin.cli.options.output_directory import create_output_directory
from fedkin.cli.options.parameter_types import DIRECTORY_PATH
from fedkin.simulation.demo.run import run_demo
from fedkin.simulation.retail import DEFAULT_STORE_COUNT


@click.command(context_settings={"show_default": True})
@click.option("--stores", "store_count", type=click.IntRange(min=8), default=DEFAULT_STORE_COUNT)
@click.option("--rounds", "round_count", type=click.IntRange(min=3), default=20)
@click.option("--seed", type=click.IntRange(min=0), default=0)
@click.option("--output-directory", type=DIRECTORY_PATH, default="fedkin-demo")
def command(store_count: int, round_count: int, seed: int, output_directory: Path) -> None:
    """Train a synthetic fleet on a local cluster, kill a node midway, and compare with three baselines."""
    create_output_directory(output_directory)
    run_demo(store_count, round_count, seed, output_directory)
