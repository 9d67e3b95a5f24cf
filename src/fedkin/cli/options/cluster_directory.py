"""The option that names a cluster directory."""

import functools
import os
from pathlib import Path

import click
from click.core import ParameterSource

from fedkin.cli.options.parameter_types import DIRECTORY_PATH
from fedkin.client.admin.admin_file import load_admin_file
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.tokens import NAMED_TOKEN_PREFIX


def _verify_default_directory(context: click.Context, parameter: click.Parameter, directory: Path) -> Path:
    """After a restore into another directory, the default still names the lost cluster."""
    admin_path = os.environ.get("FEDKIN_ADMIN_FILE")
    if not admin_path or context.get_parameter_source("directory") is not ParameterSource.DEFAULT:
        return directory
    try:
        used_token, token = (
            load_admin_file(each).admin_token for each in (admin_path, directory / "admin.toml")
        )
    except ConfigurationError:  # The command reports a file that it needs.
        return directory
    if used_token != token and not used_token.startswith(NAMED_TOKEN_PREFIX):
        raise click.UsageError(
            f"FEDKIN_ADMIN_FILE is {admin_path}, but the default directory {directory} has another admin "
            "token: name the cluster with --directory"
        )
    return directory


_create_option = functools.partial(
    click.option,
    "--directory",
    type=DIRECTORY_PATH,
    default="fedkin-cluster",
    show_default=True,
    help="The cluster directory: admin.toml, the CA, and one directory per node.",
)
cluster_directory_option = _create_option(callback=_verify_default_directory)
new_cluster_directory_option = _create_option()
