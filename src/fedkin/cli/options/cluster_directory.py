"""The option that names a cluster directory."""

import click

from fedkin.cli.options.parameter_types import DIRECTORY_PATH

cluster_directory_option = click.option(
    "--directory",
    type=DIRECTORY_PATH,
    default="fedkin-cluster",
    show_default=True,
    help="The cluster directory: admin.toml, the CA, and one directory per node.",
)
