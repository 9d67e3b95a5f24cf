"""`fedkin serve`."""

from pathlib import Path

import click

from fedkin.cluster.config import load_config
from fedkin.server.process import run_node


@click.command("serve")
@click.option(
    "--config",
    "config_path",
    type=click.Path(dir_okay=False, path_type=Path),
    required=True,
    help="The node's configuration file, written by 'fedkin cluster init'.",
)
def command(config_path: Path) -> None:
    """Run one node and its etcd member until SIGTERM."""
    run_node(load_config(config_path))
