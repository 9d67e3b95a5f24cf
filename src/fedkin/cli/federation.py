"""`fedkin federation`: create, list, show, configure and delete federations. See also `transfer`."""

import contextlib
import functools
import math
import re
import typing
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import click
import msgspec

from fedkin.cli import transfer
from fedkin.cli.admin_options import json_option, pass_admin_client, print_json, print_table
from fedkin.cli.parameter_types import EXISTING_FILE
from fedkin.cli.table_options import pass_catalog_options
from fedkin.client.admin import AdminClient
from fedkin.protocol.errors import ConfigurationError, InvalidUploadError
from fedkin.protocol.messages import (
    MAX_CATALOG_FINGERPRINT_COUNT,
    FederationInfo,
    FederationSettings,
    WeightingRule,
)
from fedkin.protocol.schema import MAX_PAYLOAD_BYTES, Encoding, Parameters, load_parameters

if typing.TYPE_CHECKING:
    from fedkin.forecast.catalog import Catalog

_UNITS_S = {"d": 86_400, "h": 3600, "m": 60, "s": 1}


@click.group()
def command() -> None:
    """Create, configure, back up, restore, move and delete federations."""


for transfer_command in transfer.COMMANDS:
    command.add_command(transfer_command)


def _parse_duration(context: click.Context, option: click.Parameter, text: str | None) -> float | None:
    if text is None:
        return None
    if not (match := re.fullmatch(r"(\d{1,10}(?:\.\d+)?) ?([dhms])", text)):
        raise click.BadParameter(f"{text!r} is not a number with the unit s, m, h or d, such as 36h")
    return float(match[1]) * _UNITS_S[match[2]]


def _parse_rule_parameters(
    context: click.Context, option: click.Parameter, texts: tuple[str, ...]
) -> dict[str, float] | None:
    parameters = {}
    for text in texts:
        name, _, value = text.partition("=")
        try:
            parameters[name] = float(value)
        except ValueError:
            parameters[name] = math.nan
        if not math.isfinite(parameters[name]):
            raise click.BadParameter(f"{text!r} is not NAME=NUMBER")
    return parameters or None


def _pass_settings(callback: Callable[..., None]) -> Callable[..., None]:
    """Add one option per setting, and pass those that were given as the dictionary `settings`."""

    @click.option(
        "--weighting-rule",
        type=click.Choice(typing.get_args(WeightingRule)),
        help="How uploads are weighted.",
    )
    @click.option("--neighbor-count", type=int, help="Largest number of neighbors in a model.")
    @click.option(
        "--rule-parameter",
        "rule_parameters",
        multiple=True,
        metavar="NAME=NUMBER",
        callback=_parse_rule_parameters,
        help="Parameter of the fedamp or fedaghn rule. Repeatable; those not given take their defaults.",
    )
    @click.option(
        "--upload-retention",
        "upload_retention_s",
        metavar="DURATION",
        callback=_parse_duration,
        help="How long an upload's bytes stay at least, such as 24h.",
    )
    @click.option(
        "--history-retention",
        "history_retention_s",
        metavar="DURATION",
        callback=_parse_duration,
        help="How long receipts and lineages stay, such as 90d.",
    )
    @functools.wraps(callback)
    def call_with_settings(admin: AdminClient, **arguments: Any) -> None:
        options = {name: arguments.pop(name, None) for name in FederationSettings.__struct_fields__}
        callback(admin, {name: value for name, value in options.items() if value is not None}, **arguments)

    return call_with_settings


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
@pass_catalog_options
@pass_admin_client
@_pass_settings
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
        parameters = _create_forecaster_parameters(
            catalog_file, catalog_options, product_capacity, model_size
        )
        settings.setdefault("encoding", "int8")
    elif parameters_file and not (catalog_file or product_capacity or model_size):
        parameters = _read_parameters(parameters_file)
    else:
        raise click.UsageError("give either --parameters, or --catalog with its optional sizes")
    _print_federation(admin.create_federation(name, parameters, FederationSettings(**settings)))


@command.command("configure")
@click.argument("name")
@pass_admin_client
@_pass_settings
def configure_federation(admin: AdminClient, settings: dict[str, Any], name: str) -> None:
    """Change settings while the federation runs. A shorter retention deletes older data for good."""
    if not settings:
        raise click.UsageError("give at least one setting")
    _print_federation(admin.update_settings(name, settings))


@command.command("extend-catalog")
@click.argument("name")
@click.argument("catalog_file", metavar="FILE", type=EXISTING_FILE)
@pass_catalog_options
@pass_admin_client
def extend_catalog(
    admin: AdminClient, name: str, catalog_file: Path, catalog_options: dict[str, Any]
) -> None:
    """Register the products that were appended to the catalog, so that stores share their parameters."""
    with _require_forecaster():
        from fedkin.forecast.catalog import FINGERPRINT_NAME, decode_fingerprint
        from fedkin.forecast.model import get_product_capacity
    catalog = _read_catalog(catalog_file, catalog_options)
    parameters = admin.get_initial_parameters(name)
    if FINGERPRINT_NAME not in parameters:
        raise ConfigurationError(f"federation {name!r} was not created with --catalog")
    fingerprints = admin.get_federation(name).settings.catalog_fingerprints or ()
    latest = decode_fingerprint(fingerprints[-1]) if fingerprints else parameters[FINGERPRINT_NAME]
    if added_count := len(catalog) - catalog.check_fingerprint(latest):
        fingerprints = (*fingerprints, catalog.create_fingerprint().tobytes().hex())
        admin.update_settings(name, {"catalog_fingerprints": fingerprints[-MAX_CATALOG_FINGERPRINT_COUNT:]})
    click.echo(f"Registered {added_count:,} new products with federation {name}")
    if len(catalog) > (capacity := get_product_capacity(parameters)):
        click.echo(
            f"Only the first {capacity:,} are shared: a larger --product-capacity needs a new federation"
        )


@command.command("delete")
@click.argument("name")
@click.option("--confirm", metavar="NAME", help="The name again, instead of the prompt.")
@pass_admin_client
def delete_federation(admin: AdminClient, name: str, confirm: str | None) -> None:
    """Delete a federation with its clients, uploads and history. Only a restore can reuse its name."""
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
    if (size_bytes := path.stat().st_size) > 2 * MAX_PAYLOAD_BYTES:
        raise ConfigurationError(
            f"{path} has {size_bytes} bytes; the limit of a model is {MAX_PAYLOAD_BYTES}"
        )
    try:
        return load_parameters(path.read_bytes())
    except InvalidUploadError as error:
        raise ConfigurationError(f"{path}: {error}") from error


@contextlib.contextmanager
def _require_forecaster() -> Iterator[None]:
    try:
        yield
    except ModuleNotFoundError as error:
        raise ConfigurationError(
            f"a catalog needs the module {error.name!r}: install fedkin with the extra [all]"
        ) from error


def _read_catalog(path: Path, options: dict[str, Any]) -> "Catalog":
    from fedkin.forecast.catalog import read_catalog

    catalog = read_catalog(path, **options)
    click.echo(f"Read {len(catalog):,} products from {path}, under the header {catalog.header!r}")
    return catalog


def _create_forecaster_parameters(
    path: Path, catalog_options: dict[str, Any], product_capacity: int | None, model_size: Any
) -> Parameters:
    with _require_forecaster():
        from fedkin.forecast.catalog import FINGERPRINT_NAME
        from fedkin.forecast.model import create_initial_parameters
    catalog = _read_catalog(path, catalog_options)
    parameters = create_initial_parameters(len(catalog), product_capacity=product_capacity, size=model_size)
    return parameters | {FINGERPRINT_NAME: catalog.create_fingerprint()}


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
    for name, value in msgspec.structs.asdict(federation.settings).items():
        if name != "catalog_fingerprints":
            click.echo(f"  {name} = {value}")
