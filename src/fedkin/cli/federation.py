"""`fedkin federation`: create, list, show, configure and delete federations. See also `transfer`."""

import math
import typing
from collections import defaultdict
from pathlib import Path
from typing import Any

import click
import msgspec

from fedkin.cli import transfer
from fedkin.cli.catalog import create_forecaster_parameters, register_appended_products
from fedkin.cli.options.admin import json_option, pass_admin_client, print_json, print_table
from fedkin.cli.options.parameter_types import EXISTING_FILE
from fedkin.cli.options.settings import pass_settings
from fedkin.cli.options.tables import pass_catalog_options
from fedkin.cli.rollback import rollback_federation
from fedkin.cli.usage import show_usage
from fedkin.client.admin import AdminClient
from fedkin.protocol.errors import ConfigurationError, InvalidUploadError
from fedkin.protocol.messages import (
    FederationInfo,
    FederationSettings,
)
from fedkin.protocol.schema import (
    FLOAT_DTYPES,
    MAX_DECLARED_BYTES,
    MAX_PAYLOAD_BYTES,
    Encoding,
    Parameters,
    Schema,
    get_max_initial_body_bytes,
    load_parameters,
)
from fedkin.protocol.statistics import find_unlisted_statistics

_MAX_LISTED_NAME_COUNT = 40


@click.group()
def command() -> None:
    """Create, configure, extend, back up, restore, move, roll back and delete federations."""


command.add_command(show_usage)
command.add_command(rollback_federation)
for transfer_command in transfer.COMMANDS:
    command.add_command(transfer_command)


@command.command("create")
@click.argument("name")
@click.option(
    "--parameters", "parameters_file", type=EXISTING_FILE, help="Initial parameters, as safetensors."
)
@click.option(
    "--catalog", "catalog_file", type=EXISTING_FILE, help="Product list, for the built-in forecaster."
)
@click.option(
    "--product-capacity",
    type=click.IntRange(1, 10**6),
    help="Number of products to which the catalog can grow. Default: 10% more than it lists.",
)
@click.option(
    "--model-size",
    type=click.Choice(["tiny", "small", "large"]),
    help="Width of the forecaster. Default: large from 500 products, else small.",
)
@click.option(
    "--encoding",
    type=click.Choice(typing.get_args(Encoding)),
    help="How float tensors travel and are stored: as declared, or in a quarter of the bytes. It cannot be "
    "changed later. Default: int8 with --catalog, else float32.",
)
@click.option(
    "--running-statistics",
    multiple=True,
    metavar="PATTERN",
    callback=lambda context, option, patterns: patterns or None,
    help="Tensors that are measured instead of trained, such as '*.sigma2'. They are blended, but count in "
    "no distance. Repeatable. It cannot be changed later. The usual names are recognized without it.",
)
@pass_catalog_options
@pass_admin_client
@pass_settings
def create_federation(
    admin: AdminClient,
    settings: dict[str, Any],
    name: str,
    parameters_file: Path | None,
    catalog_file: Path | None,
    product_capacity: int | None,
    model_size: Any,
    catalog_options: dict[str, Any],
) -> None:
    """Create a federation from --parameters or --catalog. Repeating the command changes nothing."""
    if catalog_file and not parameters_file:
        parameters = create_forecaster_parameters(catalog_file, catalog_options, product_capacity, model_size)
        settings.setdefault("encoding", "int8")
    elif parameters_file and not (catalog_file or product_capacity or model_size):
        parameters = _read_parameters(parameters_file)
    else:
        raise click.UsageError("give either --parameters, or --catalog with its optional sizes")
    _print_federation(admin.create_federation(name, parameters, FederationSettings(**settings)))
    _print_tensor_classes(parameters, settings.get("running_statistics", ()))


@command.command("configure")
@click.argument("name")
@pass_admin_client
@pass_settings
def configure_federation(admin: AdminClient, settings: dict[str, Any], name: str) -> None:
    """Change settings while the federation runs. A shorter retention deletes older data for good."""
    if not settings:
        raise click.UsageError("give at least one setting")
    _print_federation(admin.update_settings(name, settings))


@command.command("extend")
@click.argument("name")
@click.option(
    "--parameters",
    "parameters_file",
    type=EXISTING_FILE,
    required=True,
    help="The whole larger model, as safetensors. It gives the initial values of what is added.",
)
@click.option(
    "--accept-missing", is_flag=True, help="After a restore, repeat a missing extension with other values."
)
@pass_admin_client
def extend_federation(admin: AdminClient, name: str, parameters_file: Path, accept_missing: bool) -> None:
    """Add tensors, or rows along their first axis. It cannot be undone, and repeating it changes nothing.

    Tokens, versions and neighbors stay, and clients of earlier shapes keep syncing.
    """
    parameters, old = _read_parameters(parameters_file), admin.get_federation(name)
    federation = admin.extend_federation(name, parameters, accept_missing=accept_missing)
    old_shapes = {tensor.name: list(tensor.shape) for tensor in old.tensors}
    if changed := [tensor for tensor in federation.tensors if tensor not in old.tensors]:
        rows = ([repr(each.name)[1:-1], old_shapes.get(each.name, "-"), list(each.shape)] for each in changed)
        print_table(["TENSOR", "BEFORE", "NOW"], rows)
    click.echo(
        f"Federation {name} {'now' if changed else 'already'} has {_count_parameters(federation):,} "
        "parameters. Those that it had keep their initial values"
    )


@command.command("extend-catalog")
@click.argument("name")
@click.argument("catalog_file", metavar="FILE", type=EXISTING_FILE)
@click.option(
    "--product-capacity",
    type=click.IntRange(1, 10**6),
    help="Extend the model to this many products. Default: 10% more than FILE lists, if they no longer fit.",
)
@pass_catalog_options
@pass_admin_client
def extend_catalog(
    admin: AdminClient,
    name: str,
    catalog_file: Path,
    product_capacity: int | None,
    catalog_options: dict[str, Any],
) -> None:
    """Register the products that were appended to the catalog, so that stores share their parameters."""
    register_appended_products(admin, name, catalog_file, catalog_options, product_capacity)


@command.command("delete")
@click.argument("name")
@click.option("--confirm", metavar="NAME", help="The name again, instead of the prompt.")
@pass_admin_client
def delete_federation(admin: AdminClient, name: str, confirm: str | None) -> None:
    """Delete a federation with all its data. Only a restore or move can reuse its name."""
    if confirm is None:
        _print_federation(admin.get_federation(name))
        confirm = click.prompt("The deletion is irreversible. Type the federation's name to confirm")
    admin.delete_federation(name, confirm=confirm)
    click.echo(f"Deleted federation {name}")


@command.command("list")
@json_option
@pass_admin_client
def list_federations(admin: AdminClient, as_json: bool) -> None:
    """List the federations."""
    federations = admin.list_federations()
    if as_json:
        print_json(federations)
        return
    print_table(
        ["FEDERATION", "CLIENTS", "PARAMETERS", "WEIGHTING RULE"],
        (
            [each.name, each.client_count, _count_parameters(each), each.settings.weighting_rule]
            for each in federations
        ),
    )
    for federation in federations:
        _print_phase(federation)


@command.command("show")
@click.argument("name")
@json_option
@pass_admin_client
def show_federation(admin: AdminClient, name: str, as_json: bool) -> None:
    """Show a federation's settings and tensors."""
    federation = admin.get_federation(name)
    if as_json:
        print_json(federation)
        return
    _print_federation(federation)
    rows = ([repr(tensor.name)[1:-1], tensor.dtype, list(tensor.shape)] for tensor in federation.tensors)
    print_table(["TENSOR", "DTYPE", "SHAPE"], rows)


def _read_parameters(path: Path) -> Parameters:
    if (size_bytes := path.stat().st_size) > get_max_initial_body_bytes("int8"):
        raise ConfigurationError(
            f"{path} has {size_bytes} bytes; the limit of a model is {MAX_PAYLOAD_BYTES} in the federation's "
            f"encoding, and {MAX_DECLARED_BYTES} before it"
        )
    try:
        return load_parameters(path.read_bytes())
    except InvalidUploadError as error:
        raise ConfigurationError(f"{path}: {error}") from error


def _print_tensor_classes(parameters: Parameters, statistic_patterns: tuple[str, ...]) -> None:
    schema = Schema.from_parameters(parameters)
    unlisted = find_unlisted_statistics(schema, schema.pack(parameters), statistic_patterns)
    trained_names = {tensor.name for tensor in schema.list_trained_tensors()} - unlisted.keys()
    names_by_class: dict[str, list[str]] = defaultdict(list)
    for tensor in schema.tensors:
        if tensor.name in trained_names:
            label = "Trained tensors, compared and blended"
        elif tensor.dtype in FLOAT_DTYPES and tensor.size_bytes:
            label = "Running statistics, only blended"
        else:
            label = "Other tensors, returned unblended"
        names_by_class[label].append(repr(tensor.name)[1:-1])
    for label, names in names_by_class.items():
        listed_names = ", ".join(names[:_MAX_LISTED_NAME_COUNT])
        click.echo(f"{label} ({len(names)}): {listed_names}{', ...' * (len(names) > _MAX_LISTED_NAME_COUNT)}")


def _count_parameters(federation: FederationInfo) -> int:
    return sum(math.prod(tensor.shape) for tensor in federation.tensors)


def _print_phase(federation: FederationInfo) -> None:
    if federation.phase != "active":
        click.echo(f"Federation {federation.name} is {federation.phase}, and serves no client here")


def _print_federation(federation: FederationInfo) -> None:
    _print_phase(federation)
    click.echo(
        f"Federation {federation.name}: {_count_parameters(federation):,} parameters in "
        f"{len(federation.tensors)} tensors, {federation.client_count:,} clients"
    )
    if extension_count := len(federation.earlier_shapes):
        click.echo(f"  extensions = {extension_count}")
    for name, value in msgspec.structs.asdict(federation.settings).items():
        if name != "catalog_fingerprints" and value not in (msgspec.UNSET, None):
            click.echo(f"  {name} = {value}")
