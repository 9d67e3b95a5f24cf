"""The federation's product catalog, which gives each product the same embedding row in every store."""

import collections
import itertools
import os
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Self

import msgspec
import numpy as np
import polars as pl

from fedkin.forecast.history import SalesHistory
from fedkin.forecast.periods import align_periods
from fedkin.forecast.sales import SalesTable
from fedkin.forecast.sales.headers import TableLayout
from fedkin.forecast.sales.options import SalesOptions
from fedkin.forecast.sales.subtotals import TOTAL_PATTERN
from fedkin.forecast.sales.tables import Table, find_undecoded_code, read_table
from fedkin.forecast.sales.text_columns import clean_codes, decode_texts, list_distinct
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.schema import Bytes, compute_digest

FINGERPRINT_NAME = "catalog_fingerprint"
"""An integer tensor of the federation's initial parameters, which is never blended.

A store's model holds the fingerprint of the longest registered catalog that the store's own begins with.
"""
_COUNT_BYTES = 8
_MIN_COMPARED_CODE_COUNT = 5
_CODE_FENCE_PATTERN = r"^(```|~~~)\w*$"
"""Surrounds a table that was copied from Markdown."""


class Catalog:
    """Product codes in a fixed order. A catalog may only grow at its end."""

    def __init__(self, products: Iterable[str], total_labels: Iterable[str] = (), header: str = "") -> None:
        self.products = list(products)
        self.total_labels = list(total_labels)
        """The total rows and code fences of the file, which are not products."""
        self.header = header
        self._indexes = {product: index for index, product in enumerate(self.products)}
        if len(self._indexes) < len(self.products):
            duplicate = collections.Counter(self.products).most_common(1)[0][0]
            raise ConfigurationError(f"product {duplicate!r} is listed more than once")
        self._indexes_by_key = collections.defaultdict(list)
        self._indexes_by_words = collections.defaultdict(list)
        for index, product in enumerate(self.products):
            self._indexes_by_key[normalize_code(product)].append(index)
            self._indexes_by_words[tuple(normalize_code(product).split())].append(index)

    @classmethod
    def from_sales(cls, table: SalesTable) -> Self:
        return cls(table.rows["product"].unique().sort())

    def __len__(self) -> int:
        return len(self.products)

    def create_fingerprint(self) -> Bytes:
        """Return the product count, followed by a digest of the codes in order."""
        return _create_fingerprint(self.products)

    def match_fingerprint(self, fingerprint: Bytes) -> int | None:
        """Return the product count of `fingerprint` if this catalog begins with those products, else None."""
        count = int.from_bytes(fingerprint[:_COUNT_BYTES].tobytes(), "little")
        # A fingerprint of an earlier release counts such a label as its last product.
        # It also normalizes the codes that only their spelling tells apart.
        for labels, keeps_spellings in itertools.product(([], self.total_labels[-1:]), (True, False)):
            products = self.products[: count - len(labels)]
            if np.array_equal(_create_fingerprint(products + labels, keeps_spellings), fingerprint):
                return len(products)
        return None

    def check_fingerprint(self, fingerprint: Bytes) -> int:
        """Return the count of `match_fingerprint`. Raises `ConfigurationError` if there is none."""
        if (count := self.match_fingerprint(fingerprint)) is None:
            count = int.from_bytes(fingerprint[:_COUNT_BYTES].tobytes(), "little")
            raise ConfigurationError(
                f"the catalog does not begin with the {count} products of the federation in their order, and "
                "a catalog may only grow at its end: get the current one from head office, and do not sort it"
            )
        return count

    def find_index(self, product: str) -> int | None:
        """Match exactly, or else without letter case, leading zeros and spacing if that fits one product."""
        if product in self._indexes:
            return self._indexes[product]
        key = normalize_code(product)
        candidates = self._indexes_by_key.get(key) or self._indexes_by_words.get(tuple(key.split()), [])
        return candidates[0] if len(candidates) == 1 else None

    def find_unlisted_products(self, table: SalesTable) -> list[str]:
        return [
            product for product in table.rows["product"].unique().sort() if self.find_index(product) is None
        ]

    def create_history(self, table: SalesTable) -> SalesHistory:
        """Return one store's history. Every product of `table` must be listed."""
        if unlisted_products := self.find_unlisted_products(table):
            raise ConfigurationError(f"the catalog lacks the products {unlisted_products[:10]}")
        table = align_periods(table)
        rows = table.rows
        indexes = {product: self.find_index(product) for product in rows["product"].unique()}
        return SalesHistory.from_rows(
            rows["date"].to_numpy(),
            rows["product"].replace_strict(indexes, return_dtype=pl.Int64).to_numpy(),
            rows["units"].to_numpy(),
            rows["price"].to_numpy(),
            rows["promotion"].fill_null(0).to_numpy(),
            in_stock=rows["in_stock"].cast(pl.Float32).to_numpy() if rows["in_stock"].count() else None,
            promotion_kinds=rows["promotion_kind"].fill_null(0) if "promotion_kind" in rows.columns else None,
            period_days=table.period_days,
        )


def normalize_code(product: str) -> str:
    return product.casefold().lstrip("0")


def decode_fingerprint(text: str) -> Bytes:
    """Return the tensor of an entry of the federation setting `catalog_fingerprints`."""
    return np.frombuffer(bytes.fromhex(text), np.uint8)


def _create_fingerprint(products: Sequence[str], keeps_spellings: bool = True) -> Bytes:
    """With `keeps_spellings`, a swap of two codes that have the same normalized code changes the result."""
    keys = list(map(normalize_code, products))
    counts = collections.Counter(keys if keeps_spellings else ())
    keys = [code if counts[key] > 1 else key for code, key in zip(products, keys, strict=True)]
    digest = compute_digest(msgspec.json.encode(keys))
    return np.frombuffer(len(products).to_bytes(_COUNT_BYTES, "little") + bytes.fromhex(digest), np.uint8)


def read_catalog(
    path: str | os.PathLike[str],
    sales: SalesTable | None = None,
    *,
    header: str | None = None,
    sheet: str | None = None,
    encoding: str | None = None,
    filters: Sequence[str] = (),
    is_for_registration: bool = False,
) -> Catalog:
    """Read the `product` column of a CSV, Excel or Parquet file.

    If several headers compete and only one has codes that occur in `sales`, that one is read.
    `is_for_registration` refuses a last code that seems cut, since a registered code cannot be corrected.
    """
    layout = TableLayout(["product"], [], {"product": header} if header else {}, "--catalog-")
    options = SalesOptions(sheet=sheet, encoding=encoding, filters=tuple(filters))
    try:
        table = read_table(Path(path), layout, options)
        index = _choose_product_index(table, sales)
        table = table.drop_empty_rows([index])
        if encoding is None and (cause := find_undecoded_code(table.get_column(index), table.cells["row"])):
            raise ConfigurationError(
                f"{cause}: pass --catalog-encoding with the file's encoding, such as cp1252 (Western "
                "European Windows), cp1250 (Central European), or utf-8 if only this character is damaged"
            )
        codes = decode_texts(clean_codes(table.get_column(index).filter(table.create_row_mask(filters))))
        # A single label between products keeps its row, since removing it would move the rows below.
        is_total = codes.str.contains(f"{TOTAL_PATTERN}|{_CODE_FENCE_PATTERN}")
        is_total &= (codes.is_duplicated() | is_total.reverse().cum_min().reverse()) & (len(codes) > 1)
        if is_total.all():
            raise ConfigurationError("there are no products below the header")
        if is_for_registration and table.ends_with_line_break is False and not is_total[-1]:
            _check_last_code(codes)
        return Catalog(codes.filter(~is_total), codes.filter(is_total), table.header.cells[index])
    except ConfigurationError as error:
        raise ConfigurationError(f"catalog {path}: {error}") from error


def _check_last_code(codes: pl.Series) -> None:
    lengths = codes.str.len_chars()
    if len(codes) > _MIN_COMPARED_CODE_COUNT and (lengths.head(-1) > lengths[-1]).all():
        raise ConfigurationError(
            f"the file ends without a line break, and its last code {codes[-1]!r} is shorter than all "
            "others: export it again, or add a line break if it is complete"
        )


def _choose_product_index(table: Table, sales: SalesTable | None) -> int:
    indexes = table.find_candidates("product")
    if sales is not None and len(indexes) > 1:
        sold_codes = set(map(normalize_code, sales.rows["product"].unique()))
        codes = {index: list_distinct(clean_codes(table.get_column(index))) for index in indexes}
        indexes = [index for index in indexes if not sold_codes.isdisjoint(map(normalize_code, codes[index]))]
    return indexes[0] if len(indexes) == 1 else table.choose_index("product")
