"""Reads client ids from the command line, a spreadsheet, a CSV file or a plain list."""

import functools
import re
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

import click
import polars as pl

from fedkin.cli.options.parameter_types import EXISTING_FILE
from fedkin.forecast.sales.csv_text import decode_blocks
from fedkin.forecast.sales.headers import Cells, Header, TableLayout, normalize_header
from fedkin.forecast.sales.options import SalesOptions
from fedkin.forecast.sales.subtotals import TOTAL_PATTERN
from fedkin.forecast.sales.tables import Table, read_table
from fedkin.forecast.sales.text_columns import clean_codes
from fedkin.protocol.errors import ConfigurationError, InvalidRequestError
from fedkin.protocol.names import validate_name

_HEADER_ADVICE = "name the column of ids 'client_id', or pass --column HEADER"
_STATISTIC_PATTERN = r"(?i)^(?:count|average|mean|median|anzahl|durchschnitt|mittelwert)$"
_GENERIC_HEADERS = ("client", "store", "shop", "filiale", "id")
"""The aliases of `client_id` that also occur as values, or above a column of names."""


class _UncertainHeaderError(ConfigurationError):
    pass


class _ListLayout(TableLayout):
    def find_headers(self, tables: Mapping[str, Sequence[Cells]]) -> dict[str, Header]:
        """Refuse a header that may be a row of data, unless `--column` names it."""
        headers = super().find_headers(tables)
        for key, header in headers.items():
            index = header.candidates["client_id"][0]
            if not self.headers and _may_be_data(tables[key], header, index):
                raise _UncertainHeaderError(
                    f"{header.cells[index]!r} in row {header.row_index + 1} may be a header or a value: "
                    f"pass --column {header.cells[index]!r} if it is the header, or --no-header if each "
                    "line is an id. A table without a header needs a first row with 'client_id'"
                )
        return headers


def read_client_ids(path: Path, column: str | None = None, *, has_header: bool = True) -> list[str]:
    """Return the distinct ids in file order. Raises `ConfigurationError` unless every id is valid."""
    try:
        rows = _read_rows(path, column) if has_header else _read_lines(path)
        rows = rows.with_columns(clean_codes(rows["client_id"]).cast(pl.String).alias("client_id"))
        is_total = pl.col("client_id").str.contains(f"{TOTAL_PATTERN}|{_STATISTIC_PATTERN}")
        totals = rows.filter(is_total & has_header)
        for row, label in totals.select("row", "client_id").iter_rows():
            raise ConfigurationError(
                f"row {row}: {label!r} may be a total: delete the row, and pass such an id as an argument"
            )
        return _validate_ids(rows)
    except (ConfigurationError, OSError) as error:
        raise ConfigurationError(f"client list {path}: {error}") from error


def _read_rows(path: Path, column: str | None) -> pl.DataFrame:
    try:
        layout = _ListLayout(["client_id"], [], {"client_id": column} if column else {})
        table = read_table(path, layout, SalesOptions())
    except ConfigurationError as error:
        if column or isinstance(error, _UncertainHeaderError):
            raise
        rows = _read_lines(path)
        if rows["client_id"].str.contains(r"[,;\t|\x00]").any():
            raise
    else:
        return _select_ids(table)
    # A line without digits above lines that all have some is more likely a header than an id.
    has_digits = rows["client_id"].str.contains(r"\d")
    if len(rows) > 1 and not has_digits[0] and has_digits[1:].all():
        raise ConfigurationError(
            f"the first line {rows['client_id'][0][:80]!r} may be a header: {_HEADER_ADVICE}, "
            "or pass --no-header if it is an id"
        )
    return rows


def _may_be_data(rows: Sequence[Cells], header: Header, index: int) -> bool:
    """Only titles, which have fewer cells or are no ids, may precede a header."""
    filled = [[text for cell in row if (text := (cell or "").strip())] for row in rows]
    cells, is_generic = filled[header.row_index], normalize_header(header.cells[index]) in _GENERIC_HEADERS
    if len(cells) > 1:
        has_table_above = any(len(row) >= len(cells) for row in filled[: header.row_index])
        if not is_generic or has_table_above:
            return is_generic
        # In a first row of data, the cells of a column of numbers or codes have digits, as those below do.
        below = [row for row in rows[header.row_index + 1 :] if any(row)]
        # Without any digit, only the position speaks for a header: ids are usually in the first column.
        has_no_digits = not any(_have_digits(below, other) for other in range(len(header.cells)))
        return not _have_digits(below, index) and (
            (has_no_digits and any(header.cells[:index]))
            or any(_have_digits([header.cells, *below], other) for other in range(len(header.cells)))
        )
    if any(len(row) == 1 and re.fullmatch(r"[\w.-]+", row[0]) for row in filled[: header.row_index]):
        return True
    return is_generic and not _have_digits(list(filter(None, filled[header.row_index + 1 :])), 0)


def _have_digits(rows: Sequence[Cells], index: int) -> bool:
    """Whether most of the column's cells have a digit, including the first."""
    flags = [bool(re.search(r"\d", row[index] or "")) for row in rows if index < len(row)]
    return not flags or (flags[0] and 2 * sum(flags) > len(flags))


def _select_ids(table: Table) -> pl.DataFrame:
    index, cells = table.choose_index("client_id"), table.header.cells
    rows = table.drop_empty_rows([index]).cells.select("row", client_id=str(index))
    if table.layout.headers:
        return rows
    indexes = [each for rank in table.header.ranked_candidates["client_id"] for each in rank]
    if normalize_header(cells[index]) in _GENERIC_HEADERS and len({cells[each] for each in indexes}) > 1:
        options = " or ".join(f"--column {cells[each]!r}" for each in indexes)
        raise ConfigurationError(f"several columns could hold the ids: pass {options}")
    first_rows: dict[str, int] = {}
    for row, client_id in zip(rows["row"], clean_codes(rows["client_id"]), strict=True):
        if sum(map(bool, cells)) > 1 and (first_row := first_rows.setdefault(client_id, row)) != row:
            raise ConfigurationError(
                f"rows {first_row} and {row} both have the id {client_id!r} under {cells[index]!r}: pass "
                "--column with the header of the ids, even this one if such rows are the same client"
            )
    return rows


def _read_lines(path: Path) -> pl.DataFrame:
    """Read one id per line, without empty lines and '#' comments."""
    with path.open("rb") as file:
        text = "".join(decode_blocks(file, None))  # Valid ids are ASCII.
    lines = [re.sub(r'^"(.*)"$', r"\1", line.strip().rstrip(",;")) for line in text.splitlines()]
    rows = pl.DataFrame({"client_id": lines}, {"client_id": pl.String}).with_row_index("row", offset=1)
    return rows.filter((pl.col("client_id") != "") & ~pl.col("client_id").str.starts_with("#"))


def _validate_ids(rows: pl.DataFrame) -> list[str]:
    # Each id becomes a file name, and some file systems ignore letter case.
    ids_by_key: dict[str, str] = {}
    for row, client_id in rows.select("row", "client_id").iter_rows():
        try:
            validate_name("client_id", client_id)
        except InvalidRequestError as error:
            raise ConfigurationError(f"row {row}: {error}") from error
        if (other_id := ids_by_key.setdefault(client_id.lower(), client_id)) != client_id:
            raise ConfigurationError(
                f"row {row}: {client_id!r} differs from {other_id!r} only in letter case"
            )
    if not ids_by_key:
        raise ConfigurationError("there are no client ids")
    return list(ids_by_key.values())


def pass_client_ids(callback: Callable[..., None]) -> Callable[..., None]:
    """Add the argument CLIENT_IDS and the options of a list, and pass the distinct ids of both."""

    @click.argument("client_ids", nargs=-1)
    @click.option(
        "--list", "list_file", type=EXISTING_FILE, help="CSV, Excel or Parquet table, or one id per line."
    )
    @click.option("--column", metavar="HEADER", help="Header of the list's column of ids.")
    @click.option("--no-header", is_flag=True, help="Take every line of the list as an id.")
    @functools.wraps(callback)
    def call_with_ids(
        client_ids: tuple[str, ...],
        list_file: Path | None,
        column: str | None,
        no_header: bool,
        **arguments: Any,
    ) -> None:
        for client_id in client_ids:
            if Path(client_id).is_file():
                raise click.UsageError(f"client_id {client_id!r} names a file: pass it as --list {client_id}")
        listed_ids = read_client_ids(list_file, column, has_header=not no_header) if list_file else []
        if list_file and not (listed_ids or client_ids):
            raise click.UsageError(f"--list {list_file} has no client_id")
        callback(client_ids=list(dict.fromkeys([*client_ids, *listed_ids])), **arguments)

    return call_with_ids


def describe_client_ids(client_ids: list[str]) -> str:
    examples = client_ids if len(client_ids) <= 3 else [*client_ids[:2], "...", client_ids[-1]]
    count = f"{len(client_ids):,} client{'' if len(client_ids) == 1 else 's'}"
    return f"{count} ({', '.join(examples)})" if client_ids else count
