"""Finds a table in a CSV, Excel or Parquet file and returns its columns as text."""

import contextlib
import dataclasses
import datetime
import gzip
import io
import itertools
import zlib
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import IO

import fastexcel
import polars as pl

from fedkin.forecast.sales.child_process import run_parser
from fedkin.forecast.sales.csv_text import (
    DELIMITERS,
    MAX_FILE_BYTES,
    check_file_size,
    decode_blocks,
    read_batches,
    split_row,
)
from fedkin.forecast.sales.dates import is_date
from fedkin.forecast.sales.headers import Header, TableLayout, find_cells
from fedkin.forecast.sales.options import REPEATED_ROW_HEADER, SECTION_HEADER, RowFilter, SalesOptions
from fedkin.forecast.sales.questions import Question
from fedkin.forecast.sales.text_columns import (
    MAX_DISTINCT_COUNT,
    ColumnEncoder,
    list_distinct,
    match_pattern,
    match_values,
)
from fedkin.forecast.sales.workbooks import END_MARKER, split_workbook
from fedkin.protocol.errors import ConfigurationError

MAX_TITLE_ROW_COUNT = 100
BATCH_ROW_COUNT = 2**17

_Content = tuple[Header, pl.DataFrame, pl.Series]
"""`header`, `cells` and `receipt_words` of a `Table`."""


@dataclass(frozen=True)
class Table:
    cells: pl.DataFrame
    """`row` (the 1-based row number in the file), and stripped text or null by the header's index.

    An unused column is absent if it has too many distinct values. The column of receipts holds hashes.
    """
    header: Header
    layout: TableLayout
    has_typed_numbers: bool
    """Whether the format stores numbers in binary, so that their text here has a decimal point."""
    modified_at: datetime.datetime
    ends_with_line_break: bool | None
    """None for a binary or compressed file, which is unreadable if it is cut."""
    receipt_words: pl.Series
    """The cells in the column of receipts that may be titles."""

    def decode_receipts(self, hashes: pl.Series) -> pl.Series:
        """Return the text of each of `hashes` that is one of `receipt_words`, and otherwise null."""
        words = self.receipt_words
        return hashes.replace_strict(_hash_receipts(words), words, default=None, return_dtype=pl.String).cast(
            pl.String
        )

    def get_column(self, index: int) -> pl.Series:
        return self.cells[str(index)]

    def find_index(self, header: str) -> int:
        return _find_index(self.header, header)

    def add_column(self, header: str, texts: pl.Series) -> "Table":
        """Return the table with a derived column, unless the file has a column under `header`."""
        if header in self.header.cells:
            return self
        return dataclasses.replace(
            self,
            cells=self.cells.with_columns(texts.alias(str(len(self.header.cells)))),
            header=dataclasses.replace(self.header, cells=[*self.header.cells, header]),
        )

    def find_candidates(self, column: str, text_pattern: str = "") -> list[int]:
        """Return the indexes that compete for `column`: the best rank with a match of `text_pattern`.

        Duplicates count once. If no column matches, the result is the first of the best rank.
        """
        ranks = self.header.ranked_candidates.get(column, [[]])
        for rank in ranks:
            indexes: list[int] = []
            for index in (index for index in rank if str(index) in self.cells.columns):
                values = self.get_column(index)
                is_usable = match_pattern(values, text_pattern).any() if text_pattern else values.count()
                if is_usable and not any(values.equals(self.get_column(other)) for other in indexes):
                    indexes.append(index)
            if indexes:
                return indexes
        return ranks[0][:1]

    def choose_index(self, column: str) -> int:
        """Return the header index of a layout's only column. Raises if several compete."""
        names = [self.header.cells[index] for index in self.find_candidates(column)]
        if len(names) > 1:
            options = (f"{self.layout.option_prefix}column {name!r}" for name in names)
            raise ConfigurationError(
                f"row {self.header.row_index + 1} has several headers like {names[0]!r} that could hold the "
                f"column {column!r}: "
                + (f"pass {' or '.join(options)}" if len(set(names)) == len(names) else "rename all but one")
            )
        return self.find_candidates(column)[0]

    def create_row_mask(self, filters: Sequence[str]) -> pl.Series:
        """Return whether each row passes `filters`, which ignore letter case."""
        mask = pl.repeat(True, self.cells.height, eager=True)
        values: dict[tuple[int, bool], list[str]] = {}
        for each in map(RowFilter.from_text, filters):
            values.setdefault((self.find_index(each.header), each.is_negated), []).append(each.value)
        for (index, is_negated), texts in values.items():
            mask &= match_values(self.get_column(index), texts) != is_negated
        return mask

    def drop_empty_rows(self, indexes: Iterable[int]) -> "Table":
        """Drop the rows that are empty or repeat the header in all columns of `indexes`."""
        texts = {str(index): self.header.cells[index] for index in indexes}
        is_empty = pl.all_horizontal(pl.col(texts).is_null())
        self._check_repeated_headers(texts)
        is_dropped = self.cells.select(is_empty).to_series() | self.find_repeated_headers(map(int, texts))
        return dataclasses.replace(self, cells=self.cells.filter(~is_dropped)) if is_dropped.any() else self

    def find_repeated_headers(self, indexes: Iterable[int]) -> pl.Series:
        """Return whether each row repeats the header in all text columns of `indexes`."""
        is_header = pl.repeat(self.header.is_in_file, self.cells.height, eager=True)
        for index in indexes:
            if isinstance((cells := self.get_column(index)).dtype, pl.Enum) and is_header.any():
                is_header &= match_values(cells, [self.header.cells[index]])
        return is_header

    def _check_repeated_headers(self, texts: dict[str, str]) -> None:
        """Refuse a later header with other columns, since the rows below it would be misread."""
        texts = {name: text for name, text in texts.items() if isinstance(self.cells[name].dtype, pl.Enum)}
        if not self.header.is_in_file or len(texts) < 2:
            return
        cells = texts.values() if self.header.pivot_column else self.header.cells
        names = [cell for cell in cells if cell and not cell.isdigit()]
        counts = pl.sum_horizontal(match_values(self.cells[name], names).cast(pl.UInt16) for name in texts)
        candidates = self.cells.select("row", *texts).filter(
            counts >= (1 if self.header.pivot_column == "date" else 2)
        )
        # In a row of sales, a cell such as 'Promo' may repeat its header too.
        key = self.header.candidates.get("product" if self.header.pivot_column == "date" else "date", [])
        for name in {*map(str, key)} & texts.keys():
            is_word = (
                match_values(candidates[name], names)
                if self.header.pivot_column
                else match_pattern(candidates[name], r"^\D+$|^\p{L}[^\d(\[]*[(\[].*[)\]]$")
            )
            candidates = candidates.filter(is_word)
        for row, *row_cells in candidates.head(1000).iter_rows():
            if any(
                cell and cell.lower() != text.lower()
                for cell, text in zip(row_cells, texts.values(), strict=True)
            ):
                raise ConfigurationError(
                    f"row {row} is a header with other columns than row {self.header.row_index + 1}: give "
                    "all rows the same columns"
                )

    def apply_layout(self, layout: TableLayout, options: SalesOptions) -> "Table | None":
        """Return what `read_table` would for the same sheet and encoding, or None if it must read again."""
        header = layout.match_again(self.header)
        if header is None:
            return None
        text_indexes, receipt_index = _list_used_indexes(header, options)
        hashed = {name for name, dtype in self.cells.schema.items() if dtype == pl.UInt64}
        if hashed != {str(receipt_index)} - {"None"} or set(map(str, text_indexes)) - {*self.cells.columns}:
            return None
        added_indexes = text_indexes - {*itertools.chain(*self.header.candidates.values())}
        if any(self.get_column(index).n_unique() > MAX_DISTINCT_COUNT for index in added_indexes):
            return None  # Its amounts are rounded.
        return dataclasses.replace(self, header=header, layout=layout)


def read_table(path: Path, layout: TableLayout, options: SalesOptions) -> Table:
    """Read a file, whose format is recognized by its content."""
    try:
        modified_at = datetime.datetime.fromtimestamp(path.stat().st_mtime, datetime.UTC)
        with _open_file(path) as file:
            is_binary = file.peek(4).startswith((b"PAR1", b"PK\3\4", b"\xd0\xcf\x11"))
            header, cells, receipt_words = (
                run_parser(_read_binary_file, path, layout, options)
                if is_binary
                else _read_csv(file, layout, options)
            )
        ends_with_line_break = None if is_binary else _ends_with_line_break(path)
    except (OSError, EOFError, zlib.error, pl.exceptions.PolarsError) as error:
        cause = str(error).partition("\n")[0][:300]
        raise ConfigurationError(f"the file is unreadable: {cause}") from error
    cells = cells.with_row_index("row", offset=header.row_index + 1 + header.is_in_file)
    return Table(cells, header, layout, is_binary, modified_at, ends_with_line_break, receipt_words)


def find_undecoded_code(codes: pl.Series, row_numbers: pl.Series) -> str | None:
    """Describe a code of another encoding. A few truncated characters among valid ones are accepted."""
    distinct_codes = list_distinct(codes)
    invalid_count = distinct_codes.str.count_matches("\ufffd").sum()
    if invalid_count <= distinct_codes.str.count_matches(r"[^\x00-\x7f\ufffd]").sum():
        return None
    index = match_pattern(codes, "\ufffd").arg_true()[0]
    return f"{codes[index][:60]!r} in row {row_numbers[index]} is not UTF-8"


@contextlib.contextmanager
def _open_file(path: Path) -> Iterator[io.BufferedReader]:
    with path.open("rb") as file:
        yield io.BufferedReader(gzip.GzipFile(fileobj=file)) if file.peek(2).startswith(b"\x1f\x8b") else file


def _ends_with_line_break(path: Path) -> bool | None:
    if not path.is_file():
        return None
    with path.open("rb") as file:
        if file.read(2) == b"\x1f\x8b":
            return None
        file.seek(max(0, path.stat().st_size - 2))
        return file.read().rstrip(b"\0").endswith((b"\n", b"\r"))


def _find_index(header: Header, name: str) -> int:
    if len(matches := find_cells(header.cells, name)) != 1:
        raise ConfigurationError(f"the header {name!r} must match exactly one of {header.cells[:100]}")
    return matches[0]


def _hash_receipts(texts: pl.Series) -> pl.Series:
    """Hash numbers without their leading zeros, which a spreadsheet removes."""
    return texts.str.strip_chars_start("0").zip_with(texts.str.contains(r"^0\d*$"), texts).hash()


def _list_used_indexes(header: Header, options: SalesOptions) -> tuple[set[int], int | None]:
    """Return the columns that are needed as text, and that of the receipts, whose hashes suffice."""
    candidates = header.candidates
    receipt_indexes = candidates.pop("receipt", [])
    indexes = {*itertools.chain(*candidates.values()), *header.pivot_indexes, *header.date_indexes}
    names = set(options.list_filtered_headers()) - ({SECTION_HEADER, REPEATED_ROW_HEADER} - {*header.cells})
    indexes.update(_find_index(header, name) for name in names)
    return indexes, next((index for index in receipt_indexes[:1] if index not in indexes), None)


class _TableEncoder:
    def __init__(self, header: Header, layout: TableLayout, options: SalesOptions) -> None:
        used_indexes, self._receipt_index = _list_used_indexes(header, options)
        ranks = itertools.chain(*header.ranked_candidates.values())
        indexes = range(len(header.cells)) if layout.optional_columns else used_indexes.union(*ranks)
        self._encoders = {index: ColumnEncoder(index in used_indexes) for index in sorted(indexes)}
        self._receipts = [pl.Series(dtype=pl.UInt64)]
        self._receipt_words: set[str] = set()
        self._key_indexes = [
            header.candidates[key][0] for key in ("date", "product") if key in header.candidates
        ]

    def collect_receipt_words(self, frame: pl.DataFrame) -> None:
        """Keep the receipts' text in rows without a date or a product. `frame` has indexes as its names."""
        if (name := str(self._receipt_index)) in frame.columns:
            keys = pl.selectors.by_name(*map(str, self._key_indexes), name, require_all=False)
            cells = frame.select(pl.col(name).filter(pl.any_horizontal(keys.fill_null("") == ""))).to_series()
            self._receipt_words.update(cells.filter(cells.str.contains(r"\p{L}")))

    def list_receipt_words(self) -> pl.Series:
        return pl.Series(list(self._receipt_words), dtype=pl.String)

    def list_indexes(self) -> list[int]:
        return [index for index, encoder in self._encoders.items() if not encoder.is_dropped]

    def append_batch(self, index: int, texts: pl.Series) -> None:
        if index == self._receipt_index:
            self._receipts.append(_hash_receipts(texts).set(texts.fill_null("") == "", None))
        else:
            self._encoders[index].append_batch(texts)

    def append_column(self, index: int, cells: pl.Series) -> None:
        for start in range(0, len(cells), BATCH_ROW_COUNT):
            self.append_batch(index, cells.slice(start, BATCH_ROW_COUNT).cast(pl.String))

    def finish_table(self) -> pl.DataFrame:
        return pl.DataFrame(
            {
                str(index): pl.concat(self._receipts)
                if index == self._receipt_index
                else self._encoders[index].finish_column()
                for index in self.list_indexes()
            }
        )


def _read_csv(file: IO[bytes], layout: TableLayout, options: SalesOptions) -> _Content:
    blocks = decode_blocks(file, options.encoding)
    text = next(blocks) + next(blocks, "")
    lines = text[: 2**20].split("\n", MAX_TITLE_ROW_COUNT)[:MAX_TITLE_ROW_COUNT]
    # Each line is tried as a row's first, so an unclosed quote in a title does not hide the header.
    first_rows = {
        delimiter: [split_row(lines[start : start + 20], delimiter) for start in range(len(lines))]
        for delimiter in DELIMITERS
    }
    if not (headers := layout.find_headers(first_rows)):
        raise layout.create_header_error(itertools.chain(*first_rows.values()))
    delimiter, header = min(headers.items(), key=lambda item: (item[1].row_index, -len(item[1].cells)))
    candidates, encoder = header.candidates, _TableEncoder(header, layout, options)
    required_indexes = [candidates[column][0] for column in layout.required_columns if column in candidates]
    blocks = itertools.chain([text.split("\n", header.row_index)[-1]], blocks)
    del text
    skipped_count = int(header.is_in_file)
    for frame in read_batches(
        blocks,
        delimiter,
        header.row_index + 1,
        len(header.cells),
        max(required_indexes, default=0) + 1,
        encoder.list_indexes,
    ):
        encoder.collect_receipt_words(frame)
        for column in frame.slice(skipped_count):
            encoder.append_batch(int(column.name), column)
        skipped_count = max(0, skipped_count - frame.height)
    return header, encoder.finish_table(), encoder.list_receipt_words()


def _read_binary_file(path: Path, layout: TableLayout, options: SalesOptions) -> _Content:
    with _open_file(path) as file:
        content = file.read(MAX_FILE_BYTES + 1)
    check_file_size(len(content))
    return (_read_parquet if content.startswith(b"PAR1") else _read_excel)(content, layout, options)


def _read_parquet(content: bytes, layout: TableLayout, options: SalesOptions) -> _Content:
    schema = pl.read_parquet_schema(io.BytesIO(content))
    names = [name for name, dtype in schema.items() if not (dtype.is_nested() or dtype == pl.Binary)]
    first_rows = _read_parquet_columns(content, names, MAX_TITLE_ROW_COUNT).cast(pl.String).rows()
    if (header := layout.find_headers({"": [names, *first_rows]}).get("")) is None or header.row_index:
        raise layout.create_header_error([names])
    encoder = _TableEncoder(header, layout, options)
    for index in encoder.list_indexes():
        encoder.append_column(index, _read_parquet_columns(content, [names[index]]).to_series())
    return header, encoder.finish_table(), encoder.list_receipt_words()


def _read_parquet_columns(content: bytes, names: list[str], row_count: int | None = None) -> pl.DataFrame:
    """A `Duration` has no cast to text, and may hold a time of day. It becomes a `Time`, modulo 24 hours."""
    midnight = pl.lit(datetime.datetime(1970, 1, 1))
    times = (pl.col(pl.Duration) + midnight).dt.time()
    return pl.read_parquet(content, columns=names, n_rows=row_count).with_columns(times)


def _read_excel(content: bytes, layout: TableLayout, options: SalesOptions) -> _Content:
    workbooks = map(fastexcel.read_excel, split_workbook(content))
    name, header, frame = _choose_sheet(next(workbooks), layout, options)
    encoder = _TableEncoder(header, layout, options)
    is_split = frame[-1, 0] == END_MARKER
    frame = frame.slice(header.row_index + header.is_in_file)
    while not frame.is_empty():
        frame = frame.head(frame.height - is_split)
        frame.columns = list(map(str, range(frame.width)))
        encoder.collect_receipt_words(frame)
        for index in encoder.list_indexes():
            cells = frame.to_series(index) if index < frame.width else frame.to_series().clear(frame.height)
            encoder.append_column(index, cells)
        workbook = next(workbooks, None) if is_split else None
        frame = pl.DataFrame() if workbook is None else _load_sheet(workbook, name, skip_rows=None)
    return header, encoder.finish_table(), encoder.list_receipt_words()


def _load_sheet(workbook: fastexcel.ExcelReader, name: str, skip_rows: int | None) -> pl.DataFrame:
    """Without `skip_rows`, the library starts at the first row that is not empty."""
    return workbook.load_sheet(name, header_row=None, skip_rows=skip_rows, dtypes="string").to_polars()


def _choose_sheet(
    workbook: fastexcel.ExcelReader, layout: TableLayout, options: SalesOptions
) -> tuple[str, Header, pl.DataFrame]:
    if options.sheet is not None and options.sheet not in workbook.sheet_names:
        raise ConfigurationError(f"sheet {options.sheet!r} is not one of {workbook.sheet_names}")
    names = workbook.sheet_names if options.sheet is None else [options.sheet]
    sheets = {name: _load_sheet(workbook, name, skip_rows=0) for name in names}
    first_rows = {name: frame.head(MAX_TITLE_ROW_COUNT).rows() for name, frame in sheets.items()}
    headers = layout.find_headers(first_rows)
    # A sheet with a column per date beside a plain one is a pivot table of it.
    headers = {name: header for name, header in headers.items() if not header.pivot_indexes} or headers
    if not headers:
        raise layout.create_header_error(itertools.chain(*first_rows.values()))
    if len(headers) > 1:
        text = f"the sheets {list(headers)} all have the columns {list(layout.required_columns)}"
        if layout.optional_columns:
            raise Question(f"{text}.", [SalesOptions(sheet=name) for name in headers])
        raise ConfigurationError(f"{text}: keep one, or choose one with {layout.option_prefix}sheet")
    ((name, header),) = headers.items()
    for index in header.candidates.get("date", [])[:1]:
        for other_name, rows in first_rows.items():
            has_same_width = other_name != name and sheets[other_name].width == sheets[name].width
            first_row = next(filter(any, rows), None)
            if has_same_width and first_row and is_date(first_row[index] or "", allows_time=True):
                raise ConfigurationError(
                    f"the sheet {other_name!r} has no header, and seems to continue {name!r}: export all "
                    "rows to one sheet or as CSV, or to leave it out pass "
                    + SalesOptions(sheet=name).format_arguments()
                )
    return name, header, sheets[name]
