"""Holds a column of text as a polars `Enum`: one or two bytes per row, and each distinct value once.

Parsers then run on the distinct values.
"""

import unicodedata
from collections.abc import Callable

import polars as pl

MAX_DISTINCT_COUNT = 65_000
MAX_DISTINCT_BYTES = 2**22
"""Of the values in an unused column. Labels and amounts are shorter."""

TextFunction = Callable[[pl.Series], pl.Series]


class ColumnEncoder:
    """Builds a stripped column from batches.

    Beyond `MAX_DISTINCT_COUNT` values, the times in a required column are rounded down to quarters of an
    hour. In any other column, amounts are rounded to four digits, and other values are dropped.
    """

    def __init__(self, is_required: bool) -> None:
        self.is_dropped = False
        self._is_required = is_required
        self._has_amounts = False
        self._values = pl.Series(dtype=pl.String)
        """The texts that `_batches` has indexes of. They are distinct up to `MAX_DISTINCT_COUNT`."""
        self._batches = [pl.Series(dtype=pl.UInt8)]

    def append_batch(self, texts: pl.Series) -> None:
        if self.is_dropped:
            return
        if len(self._values) <= MAX_DISTINCT_COUNT:
            distinct = texts.unique().drop_nulls()
            self._append_values(distinct.filter(~distinct.is_in(self._values.implode())))
            indexes = texts.cast(pl.Enum(self._values)).to_physical()
        else:
            texts = _round_amounts(texts) if self._has_amounts else _round_times(texts)
            added = texts.unique().drop_nulls()
            indexes = texts.cast(pl.Enum(added)).to_physical().cast(pl.UInt32) + len(self._values)
            self._append_values(added)
        is_large = (
            len(self._values) > MAX_DISTINCT_COUNT or self._values.str.len_bytes().sum() > MAX_DISTINCT_BYTES
        )
        if is_large and not (self._is_required or self._has_amounts):
            self._has_amounts = _are_amounts(self._values)
            self.is_dropped = not self._has_amounts
        if self.is_dropped:
            self._values, self._batches = self._values.clear(), []
        else:
            self._batches.append(indexes)

    def finish_column(self) -> pl.Series:
        values = self._values.str.strip_chars().str.strip_chars("\u200b\ufeff\x1a").replace("", None)
        values = encode_texts(values.str.normalize("NFC"))
        return pl.concat([values.gather(indexes) for indexes in self._batches], rechunk=True)

    def _append_values(self, texts: pl.Series) -> None:
        # The round trip through a list releases the batch's buffer, which its strings refer to.
        self._values.append(pl.Series(texts.to_list(), dtype=pl.String))


def encode_texts(texts: pl.Series) -> pl.Series:
    """Return `texts` as an `Enum` that sorts as they do."""
    return texts.cast(pl.Enum(texts.drop_nulls().unique().sort()))


def create_constant_column(text: str | None, row_count: int) -> pl.Series:
    return encode_texts(pl.Series([text], dtype=pl.String)).new_from_index(0, row_count)


def list_distinct(cells: pl.Series) -> pl.Series:
    """Return the texts that occur, in the order of the rows."""
    return cells.unique(maintain_order=True).drop_nulls().cast(pl.String)


def map_distinct(cells: pl.Series, convert: TextFunction) -> pl.Series:
    """Return `convert` of each cell, null where the cell is null. `convert` may get unused values too."""
    if not isinstance(cells.dtype, pl.Enum):
        cells = encode_texts(cells)
    assert isinstance(cells.dtype, pl.Enum)
    return convert(cells.dtype.categories).gather(cells.to_physical()).alias(cells.name)


def edit_texts(cells: pl.Series, edit: TextFunction) -> pl.Series:
    return map_distinct(cells, lambda texts: encode_texts(edit(texts)))


def unify_letter_case(cells: pl.Series) -> pl.Series:
    """Give all texts that differ only in letter case the same spelling."""
    text = pl.col("text")
    return edit_texts(
        cells,
        lambda texts: texts.to_frame("text").select(text.first().over(text.str.to_lowercase())).to_series(),
    )


def unify_time_precision(cells: pl.Series) -> pl.Series:
    """Round all times of a column in which `ColumnEncoder` may have rounded the later ones."""
    return edit_texts(cells, _round_times) if cells.n_unique() > MAX_DISTINCT_COUNT else cells


def match_pattern(cells: pl.Series, pattern: str) -> pl.Series:
    return map_distinct(cells, lambda texts: texts.str.contains(pattern)).fill_null(False)


def match_values(cells: pl.Series, values: list[str]) -> pl.Series:
    """Return whether each cell is one of `values`, without letter case. An empty value matches null."""
    keys = [unicodedata.normalize("NFC", value).strip().lower() for value in values]
    return map_distinct(cells, lambda texts: texts.str.to_lowercase().is_in(keys)).fill_null("" in keys)


def clean_codes(codes: pl.Series) -> pl.Series:
    """Undo what spreadsheets add to a code: `="007"`, `'007` and `7.0`. Leading zeros are kept."""
    pattern = r"""^(?:="(.+)"|'(.+)|(\d+)\.0)$"""
    return edit_texts(codes, lambda texts: texts.str.replace(pattern, "${1}${2}${3}").str.normalize("NFC"))


def decode_texts(cells: pl.Series) -> pl.Series:
    """Return `cells` as a `String` column, whose rows share the bytes of each distinct value."""
    return map_distinct(cells, lambda texts: texts)


def _are_amounts(texts: pl.Series) -> bool:
    """Unlike the numbers of lines or customers, amounts have decimals or signs."""
    numbers = texts.filter(texts.str.contains(r"^\D{0,5}\d[\d.,' \u00a0]*\D{0,5}$"))
    is_code = numbers.str.contains(r"^\p{L}*[^-(.,]*$|^\p{L}+-\d+$")
    return len(numbers) > 0.9 * len(texts) and not is_code.all()


def _round_amounts(texts: pl.Series) -> pl.Series:
    head = texts.str.extract(r"^([^1-9]*(?:\d\D*){0,4})")
    return head + texts.str.strip_prefix(head).str.replace_all(r"\d", "0")


def _round_times(texts: pl.Series) -> pl.Series:
    """UTC offsets and the start of a day are whole quarters of an hour, so no row changes its date."""
    head, tail = pl.col("field_0"), pl.col("field_1")
    minutes = (tail.str.slice(0, 2).cast(pl.UInt8, strict=False) // 15 * 15).cast(pl.String).str.zfill(2)
    rounded = pl.concat_str(head, pl.lit(":"), minutes, tail.str.replace(r"^\d\d(?::\d\d(?:[.,]\d+)?)?", ""))
    parts = texts.str.splitn(":", 2).struct.unnest()
    return (
        parts.select(pl.when(head.str.contains(r"(?:^|[ T])\d\d?$")).then(rounded))
        .to_series()
        .fill_null(texts)
    )
