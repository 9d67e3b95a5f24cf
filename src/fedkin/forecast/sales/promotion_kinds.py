"""The names in a promotion column, such as "BOGO", as numbers that are the same in every store."""

import re
import zlib

import polars as pl

from fedkin.forecast.history import PROMOTION_KIND_COUNT
from fedkin.forecast.sales.numbers import TRUE_FLAG_PATTERN, parse_flags
from fedkin.forecast.sales.text_columns import map_distinct

# More names identify single campaigns, and not kinds that recur.
_MAX_NAME_COUNT = 64
# After normalization: a number, or a word that says only that there is a promotion.
_UNNAMED_PATTERN = re.compile(rf"[\d.,]*|{TRUE_FLAG_PATTERN}|promo|promotion")


def parse_promotion_kinds(cells: pl.Series) -> list[pl.Series]:
    """Return the column `promotion_kind`, or no column if `cells` name no kind."""

    def hash_names(texts: pl.Series) -> pl.Series:
        names = [re.sub(r"[^\w.,]+", "", text.casefold()) for text in texts]
        kinds = [
            1 + zlib.crc32(name.encode()) % (PROMOTION_KIND_COUNT - 1)
            if flag and not _UNNAMED_PATTERN.fullmatch(name)
            else 0
            for name, flag in zip(names, parse_flags(texts), strict=True)
        ]
        return pl.Series(kinds, dtype=pl.UInt8)

    kinds = map_distinct(cells, hash_names).fill_null(0).alias("promotion_kind")
    return [kinds] if 0 < kinds.filter(kinds > 0).n_unique() <= _MAX_NAME_COUNT else []
