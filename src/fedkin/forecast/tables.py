"""Finds a table in a CSV, Excel or Parquet file and returns its known columns as text."""

import csv
import gzip
import io
import itertools
import re
import unicodedata
import zlib
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import charset_normalizer
import fastexcel
import polars as pl

from fedkin.protocol.errors import ConfigurationError

MAX_FILE_BYTES = 2**30
MAX_TITLE_ROW_COUNT = 100

COLUMN_ALIASES = {
    "date": "date, sales date, sale date, business date, transaction date, order date, invoice date, datum, "
    "fecha, data, day, timestamp, datetime, week start, week ending, week",
    "product": "product id, product code, product number, product no, sku, item id, item code, item number, "
    "item no, item nbr, article number, artikelnummer, product, item, article, artikel, produkt, produit, "
    "producto, upc, ean, gtin, barcode, plu",
    "units": "units, units sold, unit sales, quantity, quantity sold, qty, qty sold, menge, anzahl, "
    "quantite, cantidad, aantal, sold, sales",
    "price": "price, unit price, selling price, sell price, sale price, preis, prix, precio, prijs",
    "promotion": "promotion, promo, on promotion, on promo, is promo, promo flag, deal, aktion",
    "in_stock": "in stock, is in stock, available",
    "out_of_stock": "out of stock, stockout, oos",
    "client_id": "client id, store id, store number, store no, store nbr, store code, shop id, client, "
    "store, shop, filiale, id",
    "store": "store, store id, store number, store nbr, shop, shop id, filiale",
}
"""Accepted headers. If a file has several for one column, the first in this order is used."""


@dataclass(frozen=True)
class TableLayout:
    required_columns: Sequence[str]
    optional_columns: Sequence[str]
    headers: Mapping[str, str]
    """The header of a column, where it is not one of `COLUMN_ALIASES`."""
    sheet: str | None = None

    def match_header(self, cells: Sequence[str | None]) -> dict[str, int]:
        """Return the index in `cells` of each column that they name."""
        keys = [_normalize_header(cell or "") for cell in cells]
        indexes = {}
        for column in (*self.required_columns, *self.optional_columns):
            aliases = [self.headers[column]] if column in self.headers else COLUMN_ALIASES[column].split(",")
            if key := next((key for key in map(_normalize_header, aliases) if key in keys), None):
                indexes[column] = keys.index(key)
        return indexes

    def find_header(self, rows: Iterable[Sequence[str | None]]) -> tuple[int, dict[str, int]] | None:
        """Return the index of the first row that names all required columns, and the columns' indexes."""
        for row_index, cells in enumerate(rows):
            indexes = self.match_header(cells)
            if indexes.keys() >= {*self.required_columns, *self.headers}:
                keys = [_normalize_header(cell or "") for cell in cells]
                for column, index in indexes.items():
                    if keys.count(keys[index]) > 1:
                        raise ConfigurationError(
                            f"row {row_index + 1} has several headers like {cells[index]!r}: "
                            f"rename all but the one that holds the column {column!r}"
                        )
                return row_index, indexes
        return None

    def create_header_error(self, rows: Iterable[Sequence[str | None]]) -> ConfigurationError:
        closest = max(rows, key=lambda cells: (len(self.match_header(cells)), any(cells)), default=[])
        if not any(closest):
            return ConfigurationError("the file is empty")
        missing = sorted({*self.required_columns, *self.headers} - self.match_header(closest).keys())
        return ConfigurationError(
            f"no header names the column {' or '.join(missing)}; the closest row is "
            f"{[cell[:40] for cell in closest if cell][:20]}. Rename the header to {missing[0]!r}"
            + (f", or pass --column {missing[0]}=HEADER" if self.optional_columns else "")
        )


@dataclass(frozen=True)
class Table:
    cells: pl.DataFrame
    """`row` (the 1-based row number in the file) and the layout's columns as stripped text, null if empty."""
    has_typed_numbers: bool
    """Whether the format stores numbers in binary, so that their text here has a decimal point."""


def read_table(path: Path, layout: TableLayout) -> Table:
    """Read a file, whose format is recognized by its content. Empty rows and repeated headers are dropped."""
    try:
        content = _read_content(path)
        is_parquet, is_excel = content.startswith(b"PAR1"), content.startswith((b"PK\3\4", b"\xd0\xcf\x11"))
        read_cells = _read_parquet if is_parquet else _read_excel if is_excel else _read_csv
        cells = read_cells(content, layout)
    except (
        OSError,
        EOFError,
        zlib.error,
        csv.Error,
        pl.exceptions.PolarsError,
        fastexcel.FastExcelError,
    ) as error:
        raise ConfigurationError(f"the file is unreadable: {str(error).splitlines()[0][:300]}") from error
    columns = [column for column in cells.columns if column != "row"]
    cells = cells.with_columns(
        pl.col(columns).str.strip_chars().str.strip_chars("\u200b\ufeff\x1a").replace("", None)
    )
    is_header = pl.all_horizontal(pl.col(columns).eq_missing(pl.col(columns).first()))
    cells = cells.filter(~is_header & pl.any_horizontal(pl.col(columns).is_not_null()))
    absent_columns = [column for column in layout.optional_columns if column not in columns]
    cells = cells.with_columns(pl.lit(None, pl.String).alias(column) for column in absent_columns)
    return Table(cells, has_typed_numbers=is_parquet or is_excel)


def _normalize_header(header: str) -> str:
    """Drop case, accents, punctuation and a trailing unit such as '(EUR)'."""
    header = re.sub(r"\s*[(\[].*[)\]]\s*$", "", header[:200])
    return "".join(filter(str.isalnum, unicodedata.normalize("NFKD", header).casefold()))


def _read_content(path: Path) -> bytes:
    with path.open("rb") as file:
        is_compressed = file.peek(2).startswith(b"\x1f\x8b")
        content = (gzip.GzipFile(fileobj=file) if is_compressed else file).read(MAX_FILE_BYTES + 1)
    if len(content) > MAX_FILE_BYTES:
        raise ConfigurationError(f"the file exceeds the limit of {MAX_FILE_BYTES} bytes")
    return content


def _select_columns(frame: pl.DataFrame, indexes: Mapping[str, int], header_row: int) -> pl.DataFrame:
    """Return the columns at `indexes` with row numbers. The first row of `frame` is the header."""
    columns = (pl.nth(index).alias(column) for column, index in indexes.items())
    return frame.select(columns).with_row_index("row", offset=header_row)


def _read_parquet(content: bytes, layout: TableLayout) -> pl.DataFrame:
    names = list(pl.read_parquet_schema(io.BytesIO(content)))
    if (header := layout.find_header([names])) is None:
        raise layout.create_header_error([names])
    frame = pl.read_parquet(content, columns=[names[index] for index in header[1].values()])
    frame = frame.select(
        pl.col(names[index]).cast(pl.String).alias(name) for name, index in header[1].items()
    )
    return pl.concat([pl.DataFrame({name: [name] for name in frame.columns}), frame]).with_row_index("row")


def _read_excel(content: bytes, layout: TableLayout) -> pl.DataFrame:
    workbook = fastexcel.read_excel(content)
    if layout.sheet is not None and layout.sheet not in workbook.sheet_names:
        raise ConfigurationError(f"sheet {layout.sheet!r} is not one of {workbook.sheet_names}")
    tables = {}
    first_rows: list[Sequence[str | None]] = []
    for name in workbook.sheet_names if layout.sheet is None else [layout.sheet]:
        frame = workbook.load_sheet(name, header_row=None, skip_rows=0, dtypes="string").to_polars()
        rows = frame.head(MAX_TITLE_ROW_COUNT).rows()
        first_rows += rows
        if header := layout.find_header(rows):
            tables[name] = _select_columns(frame.slice(header[0]), header[1], header[0] + 1)
    if not tables:
        raise layout.create_header_error(first_rows)
    if len(tables) > 1:
        raise ConfigurationError(
            f"the sheets {list(tables)} all have the columns {list(layout.required_columns)}: keep one"
            + (", or choose one with --sheet" if layout.optional_columns else "")
        )
    return next(iter(tables.values()))


def _read_csv(content: bytes, layout: TableLayout) -> pl.DataFrame:
    match = charset_normalizer.from_bytes(
        content, cp_isolation=["utf_8", "utf_16", "cp1252"], threshold=1
    ).best()
    if match is None:
        raise ConfigurationError("the file is not Excel, Parquet, or text in UTF-8, UTF-16 or Windows-1252")
    text = str(match).replace("\r\n", "\n").replace("\r", "\n")
    first_lines = text[: 2**20].split("\n")[:MAX_TITLE_ROW_COUNT]
    candidates = {
        delimiter: [
            next(csv.reader([line[:65536]], delimiter=delimiter, skipinitialspace=True))
            for line in first_lines
        ]
        for delimiter in ",;\t|"
    }
    headers = {
        delimiter: header for delimiter, rows in candidates.items() if (header := layout.find_header(rows))
    }
    if not headers:
        raise layout.create_header_error(itertools.chain(*candidates.values()))
    delimiter = min(headers, key=lambda delimiter: headers[delimiter][0])
    row_index, indexes = headers[delimiter]
    header_cells = candidates[delimiter][row_index]
    # One column more than the header has receives the cells of rows that are too long.
    names = [str(index) for index in range(len(header_cells) + 1)]
    body = text.split("\n", row_index)[-1]
    body = _repair_quotes(body, delimiter, row_index + 1) if '"' in body else body
    frame = pl.read_csv(
        f"{delimiter.join(names)}\n{body}".encode(),
        separator=delimiter,
        infer_schema=False,
        truncate_ragged_lines=True,
        columns=sorted({*indexes.values(), len(header_cells)}),
    )
    long_rows = frame.with_row_index("row", offset=row_index + 1).filter(
        pl.col(names[-1]).str.strip_chars() != ""
    )
    if long_rows.height:
        raise ConfigurationError(
            f"row {long_rows['row'][0]} has more cells than the header's {len(header_cells)}: "
            f"a value that contains {delimiter!r} must be in double quotes"
        )
    selected = {column: frame.get_column_index(str(index)) for column, index in indexes.items()}
    return _select_columns(frame, selected, row_index + 1)


def _repair_quotes(body: str, delimiter: str, first_row: int) -> str:
    """Accept what spreadsheets accept and polars does not: spaces around quotes, and `TV 55"` unquoted."""
    separators = re.escape(delimiter) + r"\n"
    quoted_cell = r'"[^"]*(?:""[^"]*)*"'
    # One match spans many regular cells and then one other cell, so that few matches need Python.
    pattern = (
        rf'((?:(?:{quoted_cell}|[^{separators}"]*)[{separators}]){{0,1000}})'
        rf"(?: *({quoted_cell}) *|([^{separators}]*))([{separators}]|\Z)"
    )

    def repair_cell(match: re.Match[str]) -> str:
        regular_cells, cell, unquoted_cell, separator = match.groups()
        if cell is None and unquoted_cell.startswith('"'):
            row = first_row + body.count("\n", 0, match.start(3))
            raise ConfigurationError(f"row {row} has a misplaced double quote in {unquoted_cell[:60]!r}")
        if cell is None:
            cell = '"{}"'.format(unquoted_cell.replace('"', '""')) if '"' in unquoted_cell else unquoted_cell
        return regular_cells + cell + separator

    return re.sub(pattern, repair_cell, body)
