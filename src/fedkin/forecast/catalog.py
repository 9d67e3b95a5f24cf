"""The federation's product catalog, which gives each product the same embedding row in every store."""

import collections
import os
from collections.abc import Iterable
from pathlib import Path
from typing import Self

import polars as pl

from fedkin.forecast.history import SalesHistory
from fedkin.forecast.sales import SalesTable, clean_codes
from fedkin.forecast.tables import TableLayout, read_table
from fedkin.protocol.errors import ConfigurationError


class Catalog:
    """Product codes in a fixed order. A catalog may only grow at its end."""

    def __init__(self, products: Iterable[str]) -> None:
        self.products = list(products)
        self._indexes = {product: index for index, product in enumerate(self.products)}
        if len(self._indexes) < len(self.products):
            duplicate = collections.Counter(self.products).most_common(1)[0][0]
            raise ConfigurationError(f"product {duplicate!r} is listed more than once")
        self._indexes_by_key = collections.defaultdict(list)
        for index, product in enumerate(self.products):
            self._indexes_by_key[normalize_code(product)].append(index)

    @classmethod
    def from_sales(cls, table: SalesTable) -> Self:
        return cls(table.rows["product"].unique().sort())

    def __len__(self) -> int:
        return len(self.products)

    def find_index(self, product: str) -> int | None:
        """Match exactly, or else without letter case and leading zeros if that fits only one product."""
        if product in self._indexes:
            return self._indexes[product]
        candidates = self._indexes_by_key.get(normalize_code(product), [])
        return candidates[0] if len(candidates) == 1 else None

    def find_unlisted_products(self, table: SalesTable) -> list[str]:
        return [
            product for product in table.rows["product"].unique().sort() if self.find_index(product) is None
        ]

    def create_history(self, table: SalesTable) -> SalesHistory:
        """Return one store's history. Every product of `table` must be listed."""
        if unlisted_products := self.find_unlisted_products(table):
            raise ConfigurationError(f"the catalog lacks the products {unlisted_products[:10]}")
        rows = table.rows
        indexes = {product: self.find_index(product) for product in rows["product"].unique()}
        return SalesHistory.from_rows(
            rows["date"].to_numpy(),
            rows["product"].replace_strict(indexes, return_dtype=pl.Int64).to_numpy(),
            rows["units"].to_numpy(),
            rows["price"].to_numpy(),
            rows["promotion"].fill_null(0).to_numpy(),
        )


def normalize_code(product: str) -> str:
    return product.casefold().lstrip("0")


def read_catalog(path: str | os.PathLike[str]) -> Catalog:
    """Read the `product` column of a CSV, Excel or Parquet file."""
    try:
        cells = read_table(Path(path), TableLayout(["product"], [], {})).cells
        if cells.is_empty():
            raise ConfigurationError("there are no products below the header")
        return Catalog(clean_codes(cells["product"]))
    except ConfigurationError as error:
        raise ConfigurationError(f"catalog {path}: {error}") from error
