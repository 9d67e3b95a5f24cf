"""The `fedkin` command. Each subcommand is imported on use, since most need an extra."""

import importlib
import os
import sys

import click

from fedkin.protocol.errors import FedkinError

# name: (extra that it needs, summary). The command is `command` in the module `fedkin.cli.<name>`.
_COMMANDS = {
    "demo": ("all", "Train a synthetic fleet on a local cluster and compare with baselines."),
    "cluster": ("server", "Configure, start and inspect a cluster."),
    "serve": ("server", "Run one node."),
    "compile": ("server", "Compile a node's kernels before its first start."),
    "federation": ("server", "Create, list, configure and delete federations."),
    "client": ("server", "Enroll clients, and rotate or revoke their credentials."),
    "token": ("server", "Create, list and revoke named tokens with roles."),
    "store": ("forecast", "Read a store's sales, train, sync and forecast."),
    "simulate": ("all", "Run many synthetic stores against a cluster."),
    "evaluate": ("all", "Compare weighting rules offline, on synthetic fleets or a sales file."),
    "bench": ("all", "Measure a cluster under load."),
    "audit": ("server", "Read the audit log, recompute models and verify stored uploads."),
}


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _COMMANDS:
            return None
        # NumPy reads this at its import. The matrices are small, and on a busy machine OpenBLAS's threads
        # spin for far longer than they compute. See journal/demo.md.
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
        try:
            command: click.Command = importlib.import_module(f"fedkin.cli.{cmd_name}").command
        except ModuleNotFoundError as error:
            raise _describe_missing_module(cmd_name, error) from error
        return command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl([(name, summary) for name, (_, summary) in _COMMANDS.items()])

    def invoke(self, ctx: click.Context) -> object:
        try:
            return super().invoke(ctx)
        except FedkinError as error:
            raise click.ClickException(str(error)) from error
        except ModuleNotFoundError as error:
            if ctx.invoked_subcommand is None:
                raise
            raise _describe_missing_module(ctx.invoked_subcommand, error) from error


def _describe_missing_module(command_name: str, error: ModuleNotFoundError) -> click.ClickException:
    remedy = (
        f"it is missing from this Python on {sys.platform}, so run the command on Linux"
        if error.name in sys.stdlib_module_names
        else f"install fedkin with the extra [{_COMMANDS[command_name][0]}]"
    )
    return click.ClickException(f"'fedkin {command_name}' needs the module {error.name!r}: {remedy}")


@click.group(cls=_LazyGroup)
@click.version_option(package_name="fedkin")
def main() -> None:
    """Personalized federated learning on a replicated cluster."""
