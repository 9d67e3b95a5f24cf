"""`fedkin cluster kubernetes`."""

from pathlib import Path
from typing import TextIO

import click

from fedkin.cli.options.cluster_directory import cluster_directory_option
from fedkin.cluster.founders import record_founders
from fedkin.cluster.kubernetes import export_cluster
from fedkin.cluster.provision import ClusterDirectory


@click.command("kubernetes")
@cluster_directory_option
@click.option(
    "--founders-from",
    "log_file",
    type=click.File(errors="replace"),
    help="The logs of the waiting pods of a new cluster, or - for standard input. Only the first use counts.",
)
def export_to_kubernetes(directory: Path, log_file: TextIO | None) -> None:
    """Write the Helm chart's values and its Secret to DIRECTORY/kubernetes. It is safe to repeat."""
    files = ClusterDirectory(directory)
    if log_file and not record_founders(files, log_file.read()):
        click.echo("The cluster keeps its recorded founders. No other pod can found it.")
    click.echo(f"Wrote values.json and secret.json to {export_cluster(files)}.")
