"""The federation's product catalog, which gives each product the same embedding row in every store."""

import collections
import os
from collections.abc import Iterable
from pathlib import Path
from typing import Self

import msgspec
import numpy as np
import polars as pl

from fedkin.forecast.history import SalesHistory
from fedkin.forecast.sales import SalesTable, clean_codes
from fedkin.forecast.tables import TableLayout, read_table
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Bytes, compute_digest

FINGERPRINT_NAME = "catalog_fingerprint"
"""An integer tensor of the federation's initial parameters: the same for all stores, and never blended."""
_COUNT_BYTES = 8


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

    def create_fingerprint(self) -> Bytes:
        """Return the product count, followed by a digest of the codes in order."""
        digest = compute_digest(msgspec.json.encode([normalize_code(product) for product in self.products]))
        return np.frombuffer(len(self).to_bytes(_COUNT_BYTES, "little") + bytes.fromhex(digest), np.uint8)

    def check_fingerprint(self, fingerprint: Bytes) -> None:
        """Raise `ConfigurationError` unless this catalog begins with the one of `fingerprint`."""
        count = int.from_bytes(fingerprint[:_COUNT_BYTES].tobytes(), "little")
        if not np.array_equal(Catalog(self.products[:count]).create_fingerprint(), fingerprint):
            raise ConfigurationError(
                f"the catalog does not begin with the {count} products of the federation in their order: "
                "get the current catalog from head office, and do not sort it"
            )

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
