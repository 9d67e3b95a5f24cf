"""Reads delimited text in blocks, so that memory does not grow with the size of the file."""

import codecs
import csv
import io
import re
from collections.abc import Callable, Iterator, Sequence
from typing import IO

import polars as pl
import webencodings

from fedkin.forecast.sales.dates import is_date
from fedkin.protocol.errors import ConfigurationError

MAX_FILE_BYTES = 2**30
BLOCK_BYTES = 2**23
MAX_ROW_LENGTH = 2**20
DELIMITERS = ",;\t|"
_QUOTED_CELL = r'"[^"]*(?:""[^"]*)*"'
_OPEN_CELL = re.compile(r' *"[^"]*(?:""[^"]*)*')


def decode_blocks(file: IO[bytes], encoding: str | None) -> Iterator[str]:
    """Decode by the byte order mark, or else by `encoding`. An invalid byte becomes U+FFFD."""
    try:
        "".encode(encoding := encoding or "utf-8")
        decoder = webencodings.IncrementalDecoder(webencodings.Encoding(encoding, codecs.lookup(encoding)))
        newlines = io.IncrementalNewlineDecoder(None, translate=True)
        size_bytes = 0
        while block := file.read(BLOCK_BYTES):
            check_file_size(size_bytes := size_bytes + len(block))
            yield newlines.decode(decoder.decode(block))
        yield newlines.decode(decoder.decode(b"", final=True), final=True)
    except (LookupError, UnicodeError) as error:
        raise ConfigurationError(f"encoding {encoding!r} is not a text encoding such as cp1252") from error


def check_file_size(size_bytes: int) -> None:
    if size_bytes > MAX_FILE_BYTES:
        raise ConfigurationError(f"the file exceeds the limit of {MAX_FILE_BYTES} bytes")


def split_row(lines: Sequence[str], delimiter: str) -> list[str]:
    """Return the first row, which spans several lines if a quoted cell does."""
    texts = (line + "\n" for line in lines)
    try:
        return next(csv.reader(texts, delimiter=delimiter, skipinitialspace=True))
    except csv.Error:  # A cell exceeds the module's size limit.
        return []


def read_batches(
    blocks: Iterator[str],
    delimiter: str,
    first_row: int,
    cell_count: int,
    required_cell_count: int,
    list_indexes: Callable[[], list[int]],
) -> Iterator[pl.DataFrame]:
    """Yield the columns that `list_indexes` returns at the time, with their indexes as names."""
    # One column more than the header has receives the cells of rows that are too long.
    names = delimiter.join(map(str, range(cell_count + 1))) + "\n"
    rest = tail = ""
    block: str | None = ""
    while block is not None:
        if (block := next(blocks, None)) is None:
            _check_last_line(tail, delimiter, required_cell_count)
        tail = (tail + (block or "")[-65536:])[-65536:]
        text, rest = _take_rows(rest + (block or ""), delimiter, first_row, is_last=block is None)
        if len(rest) > MAX_ROW_LENGTH:
            raise ConfigurationError(
                f"row {first_row + text.count(chr(10))} has an unclosed double quote, or more than "
                f"{MAX_ROW_LENGTH} characters"
            )
        frame = pl.read_csv(
            (names + text).encode(),
            separator=delimiter,
            infer_schema=False,
            truncate_ragged_lines=True,
            columns=[*list_indexes(), cell_count],
        )
        long_indexes = (frame.drop_in_place(str(cell_count)).str.strip_chars() != "").arg_true()
        if len(long_indexes) or len(long_indexes := _find_shifted_rows(text, delimiter, cell_count)):
            raise ConfigurationError(
                f"row {first_row + long_indexes[0]} has more cells than the header's {cell_count}: a value "
                f"that contains {delimiter!r} must be in double quotes"
            )
        if text.count("\n") + (not text.endswith("\n")) > frame.height:
            min_cell_count = required_cell_count if required_cell_count > 2 else cell_count
            _check_enclosed_rows(text, delimiter, first_row, min_cell_count)
        first_row += frame.height
        yield frame


def _check_enclosed_rows(text: str, delimiter: str, first_row: int, min_cell_count: int) -> None:
    """Refuse a quoted cell whose lines have the delimiters of rows, and a date or several numbers."""
    cells = pl.Series([text]).str.extract_all(_QUOTED_CELL)[0]
    break_counts = cells.str.count_matches(r"\n+").cast(pl.Int64)
    has_rows = cells.str.count_matches(delimiter, literal=True) >= break_counts * (min_cell_count - 1)
    for cell in cells.filter(has_rows & (break_counts > 0) & (min_cell_count > 2)):
        values = re.split(f"[{re.escape(delimiter)}\n]", cell[1:-1])[1:]
        if sum(map(str.isdigit, values)) > 2 or any(
            not value.strip().isdigit() and is_date(value.strip(), allows_time=True) for value in values[:100]
        ):
            row = first_row + re.sub(_QUOTED_CELL, "", text[: text.index(cell)]).count("\n")
            raise ConfigurationError(
                f"row {row} has a double quote that encloses the following rows in the cell {cell[:60]!r}: "
                "remove that quote, or the line breaks within the cell"
            )


def _find_shifted_rows(text: str, delimiter: str, cell_count: int) -> pl.Series:
    """Return the indexes of rows with an empty extra cell that an unquoted delimiter would explain.

    Without it, such a row would have its last value in a column in which regular rows have theirs.
    """
    if f"{delimiter}\n" not in text and not text.endswith(delimiter):
        return pl.Series(dtype=pl.UInt32)
    lines = pl.Series([text]).str.replace_all(_QUOTED_CELL, "x").str.split("\n")[0]
    filled_parts = lines.str.strip_chars_end(f"{delimiter} ")
    rows = pl.DataFrame(
        {
            "extra_count": lines.str.count_matches(delimiter, literal=True).cast(pl.Int64) + 1 - cell_count,
            "last_index": filled_parts.str.count_matches(delimiter, literal=True).cast(pl.Int64),
        }
    )
    rows = rows.with_row_index().filter(filled_parts != "")
    extra_count, last_index = pl.col("extra_count"), pl.col("last_index")
    regular_indexes = rows.filter(extra_count == 0)["last_index"]
    # The exporter may end nearly all rows so. The header, or a footer, may lack the delimiter.
    if len(regular_indexes) - 2 <= (rows["extra_count"] > 0).sum() / 10:
        return pl.Series(dtype=pl.UInt32)
    could_be_shifted = pl.any_horizontal(
        (last_index > index) & (last_index - extra_count <= index) for index in regular_indexes.unique()
    )
    # One row that is not shifted shows that the rows around it end with a delimiter too.
    rows = rows.with_columns(run=extra_count.rle_id(), could_be_shifted=could_be_shifted)
    return rows.filter(pl.col("could_be_shifted").all().over("run"))["index"]


def _check_last_line(tail: str, delimiter: str, required_cell_count: int) -> None:
    """Refuse a file that ends in a row before its required cells. A footer begins unlike the rows."""
    *lines, last_line = tail.split("\n")
    # An empty last cell shows a cut only if no other row has one.
    has_empty_cells = any(line.strip(delimiter) and line.endswith(delimiter) for line in lines[1:])
    cells = split_row([last_line if has_empty_cells else last_line.removesuffix(delimiter)], delimiter)
    if 0 < len(cells) < required_cell_count and any(line.startswith(last_line[:4]) for line in lines[1:]):
        raise ConfigurationError(
            f"the file ends in the middle of the row {last_line[:60]!r}: the export is incomplete"
        )


def _take_rows(text: str, delimiter: str, first_row: int, *, is_last: bool) -> tuple[str, str]:
    """Return the complete rows of `text` as well-formed CSV, and the remainder."""
    end = len(text) if is_last else text.rfind("\n") + 1
    separators = re.escape(delimiter).replace("\\\t", "\t") + r"\n"
    regular_cell = rf'(?:{_QUOTED_CELL}|[^{separators}"]*)[{separators}]'
    rows = text[:end]
    if '"' not in rows or pl.Series([rows]).str.contains(rf"\A(?:{regular_cell})*\z").item():
        return rows, text[end:]
    # Spreadsheets accept what polars does not: spaces around quotes, and `TV 55"` without quotes.
    # One match spans many regular cells and then one other cell, so that few matches need Python.
    pattern = rf"((?:{regular_cell}){{0,1000}})(?: *({_QUOTED_CELL}) *|([^{separators}]*))([{separators}]|\Z)"
    parts: list[str] = []
    for match in re.finditer(pattern, rows):
        regular_cells, cell, unquoted_cell, separator = match.groups()
        if cell is None and not is_last and _OPEN_CELL.fullmatch(rows, match.start(3)):
            # The block ends within a quoted cell, whose row waits for the next block.
            repaired = "".join(parts) + regular_cells
            start = _find_row_start(repaired)
            return repaired[:start], repaired[start:] + text[match.start(3) :]
        if cell is None and unquoted_cell.startswith('"'):
            row = first_row + rows.count("\n", 0, match.start(3))
            raise ConfigurationError(f"row {row} has a misplaced double quote in {unquoted_cell[:60]!r}")
        if cell is None:
            cell = '"{}"'.format(unquoted_cell.replace('"', '""')) if '"' in unquoted_cell else unquoted_cell
        parts += [regular_cells, cell, separator]
    return "".join(parts), text[end:]


def _find_row_start(cells: str) -> int:
    """Return the index after the last line break of well-formed `cells` that is outside quotes."""
    index = cells.rfind("\n")
    while index >= 0 and cells.count('"', index) % 2:
        index = cells.rfind("\n", 0, index)
    return index + 1
