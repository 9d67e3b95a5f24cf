"""`fedkin store inspect`: a check of how a sales file is read."""

from pathlib import Path
from typing import Any

import click

from fedkin.cli.options.parameter_types import EXISTING_FILE, FILE_PATH
from fedkin.cli.options.tables import SalesReader, pass_catalog_options, pass_sales_reader


@click.command("inspect")
@click.argument("sales_path", metavar="FILE", type=EXISTING_FILE)
@click.option("--catalog", "catalog_path", type=EXISTING_FILE, help="Also list the products that it lacks.")
@click.option(
    "--save-options", "save_path", type=FILE_PATH, help="Save the options, as in sales-options.toml."
)
@pass_sales_reader
@pass_catalog_options
def inspect_sales(
    sales_path: Path,
    catalog_path: Path | None,
    save_path: Path | None,
    reader: SalesReader,
    catalog_options: dict[str, Any],
) -> None:
    """Print what is read from a sales file, and which rows are left out."""
    # Imported here, since the process that repeats the cycles of `run` loads this module too.
    import polars as pl

    from fedkin.forecast.catalog import normalize_code, read_catalog
    from fedkin.forecast.sales.options import OPTIONS_FILE_NAME, save_options
    from fedkin.forecast.sales.result import format_number

    table = reader.read_file(sales_path)
    sales = table.rows.filter(pl.col("units").is_not_null())
    prices = sales["price"].drop_nulls()
    figures: dict[str, object] = {
        "rows": sales.height,
        "products": len(set(map(normalize_code, sales["product"].unique()))),
        "date range": f"{sales['date'].min()!s} to {sales['date'].max()!s}" if sales.height else "none",
        "dates with rows": sales["date"].n_unique(),
        "total units": format_number(sales["units"].sum()),
        "rows with returns": (sales["units"] < 0).sum(),
        "rows with a price": len(prices),
        "mean price": format_number(prices.mean()),
        "rows on promotion": (sales["promotion"] > 0).sum(),
        "planned rows": table.rows.height - sales.height,
    }
    if sales["in_stock"].count():
        figures["rows out of stock"] = (~sales["in_stock"]).sum()
    if (store_count := sales["store"].drop_nulls().n_unique()) > 1:
        figures["stores"] = store_count
    if catalog_path is not None:
        catalog = read_catalog(catalog_path, table, **catalog_options)
        figures["catalog"] = f"{len(catalog)} products under {catalog.header!r}"
        unlisted_products = catalog.find_unlisted_products(table)
        figures["not in catalog"] = f"{len(unlisted_products)} {unlisted_products[:10] or ''}".strip()
    click.echo(table.describe_headers())
    for name, value in figures.items():
        click.echo(f"{name}: {value}")
    if sales.is_empty():
        click.echo("There are no sales yet, so 'fedkin store run' needs --expected-daily-units")
    for breakdown in table.breakdowns:
        click.echo(f"units in the file {breakdown}")
    issues = [*table.excluded, *table.left_out]
    click.echo(f"rows left out: {sum(issue.row_count for issue in issues)}")
    for issue in issues:
        click.echo(f"  {issue}")
    for issue in table.ignored_values:
        click.echo(f"values ignored: {issue}")
    for line in (*(f"warning: {warning}" for warning in table.warnings), *reader.describe_options()):
        click.echo(line)
    if save_path is not None:
        save_options(save_path, reader.options)
        click.echo(
            f"Saved the options to {save_path}. Stores use a {OPTIONS_FILE_NAME} beside their catalog."
        )
