"""Creates and extends a federation of the built-in forecaster, which is imported only on use."""

import contextlib
import typing
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import click

from fedkin.client.admin import AdminClient
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.messages import (
    MAX_CATALOG_FINGERPRINT_COUNT,
)
from fedkin.protocol.schema import Parameters

if typing.TYPE_CHECKING:
    from fedkin.forecast.catalog import Catalog


def create_forecaster_parameters(
    path: Path, catalog_options: dict[str, Any], product_capacity: int | None, model_size: Any
) -> Parameters:
    with _require_forecaster():
        from fedkin.forecast.catalog import FINGERPRINT_NAME
        from fedkin.forecast.model import create_initial_parameters
    catalog = _read_catalog(path, catalog_options)
    parameters = create_initial_parameters(len(catalog), product_capacity=product_capacity, size=model_size)
    return parameters | {FINGERPRINT_NAME: catalog.create_fingerprint()}


def register_appended_products(
    admin: AdminClient,
    name: str,
    catalog_file: Path,
    catalog_options: dict[str, Any],
    product_capacity: int | None,
) -> None:
    with _require_forecaster():
        from fedkin.forecast.catalog import FINGERPRINT_NAME, decode_fingerprint
        from fedkin.forecast.model import (
            choose_product_capacity,
            get_product_capacity,
            resize_product_capacity,
        )
    catalog = _read_catalog(catalog_file, catalog_options)
    parameters = admin.get_initial_parameters(name)
    if FINGERPRINT_NAME not in parameters:
        raise ConfigurationError(f"federation {name!r} was not created with --catalog")
    fingerprints = admin.get_federation(name).settings.catalog_fingerprints or ()
    latest = decode_fingerprint(fingerprints[-1]) if fingerprints else parameters[FINGERPRINT_NAME]
    added_count, capacity = len(catalog) - catalog.check_fingerprint(latest), get_product_capacity(parameters)
    if product_capacity is None:
        product_capacity = capacity if len(catalog) <= capacity else choose_product_capacity(len(catalog))
    if product_capacity < max(capacity, len(catalog)):
        raise ConfigurationError(
            f"--product-capacity is {product_capacity}, but the model has room for {capacity} products "
            f"and the catalog lists {len(catalog)}"
        )
    if product_capacity > capacity:  # First, so that every registered product has its rows.
        admin.extend_federation(name, resize_product_capacity(parameters, product_capacity))
        click.echo(f"Extended the model from {capacity:,} to {product_capacity:,} products")
    if added_count:
        fingerprints = (*fingerprints, catalog.create_fingerprint().tobytes().hex())
        admin.update_settings(name, {"catalog_fingerprints": fingerprints[-MAX_CATALOG_FINGERPRINT_COUNT:]})
    click.echo(f"Registered {added_count:,} new products with federation {name}")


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

    catalog = read_catalog(path, is_for_registration=True, **options)
    click.echo(f"Read {len(catalog):,} products from {path}, under the header {catalog.header!r}")
    return catalog
