"""Decides which header of a table holds which column."""

import collections
import dataclasses
import functools
import re
import statistics
import unicodedata
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from fedkin.forecast.sales.aliases import COLUMN_ALIASES
from fedkin.forecast.sales.dates import is_date
from fedkin.forecast.sales.numbers import COUNT_UNITS
from fedkin.forecast.sales.options import WeekDate
from fedkin.protocol.errors import ConfigurationError

_WEEK_START_PATTERN = r"start|begin|commenc"
_WEEK_END_PATTERN = r"ending|end(e|ed|s)?(date|day|on)?$|^we(date)?$"
COUNT_PATTERN = r"qty|quantit|sold|pieces|pcs|units|volume|menge|^count$"
_WEEK_PATTERN = r"week|^we(date)?$|^kw$|woche|semaine|semana"
_UNIT_WORD_PATTERN = (
    rf"(?i:{COUNT_UNITS}|k?g|[mc]?l|lbs?|oz|items|in|net|sold|sum|total|qty|kr|z\u0142)|[A-Z]{{3}}"
)
_ROW_KEY_COLUMNS = ("date", "year", "month", "store", "time")
_MAX_LISTED_HEADER_COUNT = 100

Cells = Sequence[str | None]
_RankedCandidates = dict[str, list[list[int]]]


@dataclass(frozen=True)
class Header:
    row_index: int
    """Of the header, or else of the first row of cells."""
    cells: list[str]
    ranked_candidates: _RankedCandidates
    """For each column that the header names, the indexes of the cells that do, by rank."""
    pivot_column: str | None = None
    """'date' or 'product', if the table has a column of units for each of its values."""
    pivot_indexes: Sequence[int] = ()
    """The cells that are those values."""
    date_indexes: Sequence[int] = ()
    """The columns that hold dates, if the header was found by them since it lacks a required name."""
    is_in_file: bool = True
    """Otherwise `cells` are the column numbers, from 1."""
    title_rows: Sequence[Cells] = ()
    """The rows above the header."""

    @property
    def candidates(self) -> dict[str, list[int]]:
        """The best rank of each column."""
        return {column: ranks[0] for column, ranks in self.ranked_candidates.items()}


@dataclass(frozen=True)
class TableLayout:
    required_columns: Sequence[str]
    optional_columns: Sequence[str] = ()
    headers: Mapping[str, str] = field(default_factory=dict)
    """The header of a column, in place of its `COLUMN_ALIASES`. An empty header ignores the column."""
    option_prefix: str = "--"
    """What the command's options for this file begin with, for error messages."""
    has_column_per_product: bool = False
    has_no_header: bool = False
    ignored_headers: Sequence[str] = ()

    def find_headers(self, tables: Mapping[str, Sequence[Cells]]) -> dict[str, Header]:
        """Return the header of each alternative table, such as a sheet, that has one. Names go first."""
        tables = {
            key: [[(cell or "").strip() for cell in row] for row in rows] for key, rows in tables.items()
        }
        has_numbers = self.has_no_header or any(header.isdigit() for header in self.headers.values())
        finders = [self._find_named_header, self._find_header_by_dates]
        for find_header in reversed(finders) if has_numbers else finders:
            if headers := {key: header for key, rows in tables.items() if (header := find_header(rows))}:
                return {
                    key: dataclasses.replace(header, title_rows=tables[key][: header.row_index])
                    for key, header in headers.items()
                }
        return {}

    def match_again(self, header: Header) -> Header | None:
        """Return `header`, which another layout found, with the columns of this one."""
        match = self._match_partly(header) if header.date_indexes else self._find_named_header([header.cells])
        return match and dataclasses.replace(match, row_index=header.row_index, title_rows=header.title_rows)

    def create_header_error(self, rows: Iterable[Cells]) -> ConfigurationError:
        def rank_row(cells: Cells) -> tuple[int, int]:
            return len(self._match_names(cells)), sum(map(bool, cells))

        closest = max(rows, key=rank_row, default=[])
        if not any(closest):
            return ConfigurationError("the file is empty")
        missing = sorted(self._find_missing_columns(self._match_names(closest))) or [*self.required_columns]
        headers = [cell[:40] for cell in closest if cell][:_MAX_LISTED_HEADER_COUNT]
        prefix = self.option_prefix
        assignments = (f"{column}=" if self.optional_columns else "" for column in missing)
        advice = "pass " + " ".join(f"{prefix}column {assignment}HEADER" for assignment in assignments)
        if len(missing) == 3:
            advice += ". Without a header, HEADER is the column's number"
        if missing == ["units"]:
            advice += ", or pass --row-per-unit if each row is one unit"
        if missing == ["date", "units"]:
            advice += ". With a column per day or week, each header must be a whole date, with its year"
        if missing == ["product", "units"]:
            advice += ", or pass --column-per-product if the other headers are products"
        if re.search("[\ufffd\0]", "".join(cell or "" for cell in closest)):
            advice += f". If the file is not Excel, Parquet, or text in UTF-8, pass {prefix}encoding NAME"
        return ConfigurationError(
            f"no header names the column {' or '.join(missing)}; the closest row is {headers}. "
            f"Rename the header to {missing[0]!r}, or {advice}"
        )

    def _match_names(self, cells: Cells) -> _RankedCandidates:
        keys = [normalize_header(cell or "") for cell in cells]
        explicit = {column: find_cells(cells, header) for column, header in self.headers.items() if header}
        candidates = {column: [indexes] for column, indexes in explicit.items() if indexes}
        for header in (*filter(None, self.headers.values()), *self.ignored_headers):
            for index in find_cells(cells, header):
                keys[index] = ""
        for column in (*self.required_columns, *self.optional_columns):
            ranks = {} if column in self.headers else _get_alias_ranks(column)
            if found_ranks := sorted({ranks[key] for key in keys if key in ranks}):
                candidates[column] = [
                    [index for index, key in enumerate(keys) if ranks.get(key) == rank]
                    for rank in found_ranks
                ]
        if "units" in candidates and [keys[index] for index in candidates["units"][0]] == ["sales"]:
            # 'Sales' is as often money, so any header that resembles a count competes with it.
            used_indexes = {index for ranks in candidates.values() for index in ranks[0]}
            counts = (index for index, key in enumerate(keys) if re.search(COUNT_PATTERN, key))
            candidates["units"][0] += [index for index in counts if index not in used_indexes]
        return candidates

    def _find_named_header(self, rows: Sequence[Cells]) -> Header | None:
        """Return the first row that names all required columns, or else the first that implies the rest."""
        implied_header = None
        for row_index, row in enumerate(rows):
            cells = [cell or "" for cell in row]
            header = Header(row_index, cells, self._match_names(cells))
            if not (missing := self._find_missing_columns(header.ranked_candidates)):
                return self._add_product_columns(header)
            if implied_header or not missing <= {"date", "units"} - self.headers.keys():
                continue
            if "date" in missing:
                if len(indexes := [index for index, cell in enumerate(cells) if is_date(cell)]) > 1:
                    header.ranked_candidates.pop("units", None)  # The row's total.
                    implied_header = dataclasses.replace(header, pivot_column="date", pivot_indexes=indexes)
            elif is_receipt_log(header):
                implied_header = header
        return implied_header

    def _find_header_by_dates(self, rows: Sequence[Cells]) -> Header | None:
        """Return the row above the rows with dates, in any language, or column numbers if there is none."""
        if "date" not in self.required_columns:
            return None
        named_index = int(number) - 1 if (number := self.headers.get("date", "")).isdigit() else None

        def is_date_cell(index: int, text: str) -> bool:
            return text[:1].isdigit() if index == named_index else _is_formatted_date(text)

        date_indexes = {
            row_index: indexes
            for row_index, row in enumerate(rows)
            if (indexes := [index for index, cell in enumerate(row) if is_date_cell(index, cell or "")])
            and sum(map(bool, row)) > 1
        }
        if not date_indexes:
            return None
        counts = collections.Counter(index for indexes in date_indexes.values() for index in indexes)
        date_index, row_count = counts.most_common(1)[0]
        filled_counts = [sum(map(bool, row)) for row in rows]
        body = [row_index for row_index, indexes in date_indexes.items() if date_index in indexes]
        if len(body) == 1 and len(date_indexes[body[0]]) > 1 and any(filled_counts[body[0] + 1 :]):
            return self._match_date_columns(body[0], rows[body[0]], date_indexes[body[0]])
        usual_count = statistics.median_low(filled_counts[row_index] for row_index in body)
        start = next(row_index for row_index in body if filled_counts[row_index] > usual_count / 2)
        names = [
            Header(row_index, [cell or "" for cell in row], self._match_names(row))
            for row_index, row in enumerate(rows[:start])
            if sum(any(map(str.isalnum, cell or "")) for cell in row) > max(1, usual_count / 2)
        ]
        header = max(reversed(names), key=lambda each: len(each.ranked_candidates), default=None)
        if header is None or self.has_no_header:
            numbers = [str(index + 1) for index in range(max(len(rows[row_index]) for row_index in body))]
            header = Header(start, numbers, {}, is_in_file=False)
        indexes = sorted(i for i, count in counts.items() if count > row_count / 2 and i < len(header.cells))
        return self._match_partly(dataclasses.replace(header, date_indexes=indexes)) if indexes else None

    def _match_date_columns(self, row_index: int, row: Cells, date_indexes: list[int]) -> Header | None:
        """Return the header of a table with a column per date, if a single column precedes them."""
        if date_indexes[0] != 1 or self.headers or self.has_column_per_product:
            return None
        return Header(row_index, [cell or "" for cell in row], {"product": [[0]]}, "date", date_indexes)

    def _match_partly(self, header: Header) -> Header | None:
        candidates = self._match_names(header.cells)
        if any(name and column not in candidates for column, name in self.headers.items()):
            return None
        candidates.setdefault("date", [list(header.date_indexes)])
        header = dataclasses.replace(
            header, ranked_candidates=candidates, pivot_column=None, pivot_indexes=()
        )
        return self._add_product_columns(header)

    def _add_product_columns(self, header: Header) -> Header:
        if not self.has_column_per_product:
            return header
        candidates = {
            key: ranks for key, ranks in header.ranked_candidates.items() if key in _ROW_KEY_COLUMNS
        }
        used_indexes = {index for ranks in candidates.values() for rank in ranks for index in rank}
        used_indexes.update(*(find_cells(header.cells, name) for name in self.ignored_headers))
        indexes = [index for index, cell in enumerate(header.cells) if cell and index not in used_indexes]
        return dataclasses.replace(
            header, ranked_candidates=candidates, pivot_column="product", pivot_indexes=indexes
        )

    def _find_missing_columns(self, candidates: _RankedCandidates) -> set[str]:
        explicit_columns = (column for column, header in self.headers.items() if header)
        return {*self.required_columns, *explicit_columns} - candidates.keys()


def is_receipt_log(header: Header) -> bool:
    """Return whether the rows are lines of receipts, and no unknown header could hold their units."""
    known_indexes = {index for indexes in header.candidates.values() for index in indexes}
    return bool(header.candidates.keys() & {"time", "receipt"}) and len(known_indexes) == sum(
        map(bool, header.cells)
    )


def has_qualifier(header: str) -> bool:
    """Return whether parentheses change the meaning, as in 'Qty (on hand)' and unlike 'Qty (pcs)'."""
    match = re.search(r"[(\[](.*)[)\]]\s*$", header[:200])
    words = re.findall(r"[^\W\d_]+", match[1]) if match else []
    return not all(re.fullmatch(_UNIT_WORD_PATTERN, word) for word in words)


def _is_formatted_date(text: str) -> bool:
    """A number of up to seven digits is more often a code than a date."""
    return not re.fullmatch(r"\d{0,7}([.,]\d*)?", text) and is_date(text, allows_time=True)


def normalize_header(header: str) -> str:
    """Drop case, accents, punctuation and a trailing unit such as '(EUR)'."""
    header = re.sub(r"\s*[(\[].*[)\]]\s*$", "", header[:200])
    return "".join(filter(str.isalnum, unicodedata.normalize("NFKD", header).casefold()))


def find_cells(cells: Cells, header: str) -> list[int]:
    """Return the indexes of the cells that equal `header`, or else that equal it after normalization."""
    indexes = [index for index, cell in enumerate(cells) if (cell or "").strip() == header.strip()]
    key = normalize_header(header)
    return indexes or [
        index for index, cell in enumerate(cells) if key and normalize_header(cell or "") == key
    ]


def is_week_header(header: str) -> bool:
    return bool(re.search(_WEEK_PATTERN, normalize_header(header)))


def find_week_date(header: str) -> WeekDate | None:
    """Return which day of its week a date under `header` is, if the header states it."""
    if re.search(_WEEK_START_PATTERN, key := normalize_header(header)):
        return "first"
    return "last" if re.search(_WEEK_END_PATTERN, key) else None


def is_store_header(header: str) -> bool:
    return normalize_header(header) in _get_alias_ranks("store")


@functools.cache
def _get_alias_ranks(column: str) -> dict[str, int]:
    ranks = enumerate(COLUMN_ALIASES[column].split(";"))
    return {normalize_header(alias): rank for rank, aliases in ranks for alias in aliases.split(",")}
