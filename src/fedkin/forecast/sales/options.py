"""The options that say how to read a sales file, and the file in which a chain saves them."""

import datetime
import re
import shlex
from pathlib import Path
from typing import Annotated, Any, Literal, NamedTuple, Self, TypeAlias

import msgspec

from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import write_atomically

DateOrder: TypeAlias = Literal["dmy", "mdy", "ymd"]
DecimalMark: TypeAlias = Literal["point", "comma"]
WeekDate: TypeAlias = Literal["first", "last"]
Overlap: TypeAlias = Literal[
    "sum", "sum-sections", "replace", "replace-reports", "replace-sections", "replace-blocks"
]
CopyKind: TypeAlias = Literal["days", "rows", "lines", "omitted"]

REQUIRED_COLUMNS = ("date", "product", "units")
KIND_COLUMNS = ("status", "transaction_type", "voided", "returned")
"""The columns that say whether a row is a sale, a return or void."""
OPTIONAL_COLUMNS = (
    "price", "promotion", "store", "in_stock", "out_of_stock", "year", "month", "time", "time_zone",
    "unit_of_measure", "weight", "returned_units", "receipt", *KIND_COLUMNS,
)  # fmt: skip
SECTION_HEADER, REPEATED_ROW_HEADER = "section title", "repeated row"
"""Columns that the reader derives from a report's layout, so that a row filter can name them."""
FORMAT_VERSION = 1
OPTIONS_FILE_NAME = "sales-options.toml"


class RowFilter(NamedTuple):
    """Matches the rows whose cell under `header` is `value`, or with `is_negated` the others."""

    header: str
    value: str
    is_negated: bool

    @classmethod
    def from_text(cls, text: str) -> Self:
        if not (match := re.fullmatch(r"(.+?)(!?)=(.*)", text, re.DOTALL)):
            raise ConfigurationError(f"{text!r} is not HEADER=VALUE or HEADER!=VALUE")
        return cls(match[1], match[3], bool(match[2]))


class SalesOptions(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """A field's encoded name is its command-line option, and its key in an options file."""

    date_order: DateOrder | None = msgspec.field(name="date-order", default=None)
    decimal_mark: DecimalMark | None = msgspec.field(name="decimal-mark", default=None)
    headers: dict[str, str] = msgspec.field(name="column", default_factory=dict)
    """The header of a column, in place of its aliases. An empty header disables the aliases."""
    sheet: str | None = None
    encoding: str | None = None
    """The encoding of a text file without a byte order mark. None means UTF-8."""
    filters: tuple[str, ...] = msgspec.field(name="where", default=())
    """Values to keep under one header are alternatives. All other filters must hold together."""
    return_filters: tuple[str, ...] = msgspec.field(name="subtract", default=())
    accepted_headers: tuple[str, ...] = msgspec.field(name="count-unknown", default=())
    ignored_headers: tuple[str, ...] = msgspec.field(name="ignore-column", default=())
    unit_factors: dict[str, Annotated[float, msgspec.Meta(gt=0, le=1e6)]] = msgspec.field(
        name="unit-factor", default_factory=dict
    )
    time_zone: str | None = msgspec.field(name="time-zone", default=None)
    day_start: str | None = msgspec.field(name="day-start", default=None)
    has_no_header: bool = msgspec.field(name="no-header", default=False)
    has_row_per_unit: bool = msgspec.field(name="row-per-unit", default=False)
    has_column_per_product: bool = msgspec.field(name="column-per-product", default=False)
    negates_units: bool = msgspec.field(name="negate-units", default=False)
    counted_titles: tuple[str, ...] = msgspec.field(name="count-section", default=())
    section_ends: tuple[str, ...] = msgspec.field(name="end-section", default=())
    """Each is TITLE=LINE: the section under TITLE, which a filter drops or subtracts, ends at LINE."""
    section_continuations: tuple[str, ...] = msgspec.field(name="continue-section", default=())
    overlap: Overlap | None = None
    week_date: WeekDate | None = msgspec.field(name="week-date", default=None)
    copies: dict[CopyKind, Literal["keep", "drop"]] = msgspec.field(default_factory=dict)

    def __post_init__(self) -> None:
        for column, header in self.headers.items():
            if not (column in OPTIONAL_COLUMNS or (column in REQUIRED_COLUMNS and header)):
                columns = ", ".join((*REQUIRED_COLUMNS, *OPTIONAL_COLUMNS))
                raise ConfigurationError(f"--column expects COLUMN=HEADER with a COLUMN of {columns}")
        for text in (*self.filters, *self.return_filters):
            RowFilter.from_text(text)
        if not re.fullmatch(r"([01]?\d|2[0-3])(:(00|15|30|45))?", self.day_start or "0"):
            raise ConfigurationError(
                f"--day-start {self.day_start!r} is not a time of day in quarters of an hour, such as 04:00"
            )

    def get_day_offset(self) -> datetime.timedelta:
        """Return how long after midnight a business day starts. A start after noon is on the day before."""
        hours, _, minutes = (self.day_start or "0").partition(":")
        offset = datetime.timedelta(hours=int(hours), minutes=int(minutes or 0))
        return offset - datetime.timedelta(days=int(hours) > 12)

    def list_filtered_headers(self) -> list[str]:
        return [RowFilter.from_text(text).header for text in (*self.filters, *self.return_filters)]

    def merge(self, other: "SalesOptions") -> "SalesOptions":
        """Return the options of both. Where only one value is possible, it is that of `other`."""
        fields: dict[str, Any] = {}
        for name in self.__struct_fields__:
            value, other_value = getattr(self, name), getattr(other, name)
            if isinstance(value, dict):
                fields[name] = value | other_value
            elif isinstance(value, tuple):
                fields[name] = tuple(dict.fromkeys((*value, *other_value)))
            else:
                fields[name] = other_value or value
        return SalesOptions(**fields)

    def format_arguments(self) -> str:
        """Return the options as they are typed in a shell."""
        arguments: list[str] = []
        for name, value in msgspec.to_builtins(self).items():
            if isinstance(value, dict):
                value = [f"{key}={each}" for key, each in value.items()]
            for each in value if isinstance(value, list | tuple) else [value]:
                arguments += [f"--{name}"] if each is True else [f"--{name}", each]
        return shlex.join(arguments)


def find_options_file(neighbor_path: Path) -> Path | None:
    path = neighbor_path.with_name(OPTIONS_FILE_NAME)
    return path if path.exists() else None


def load_options(path: Path) -> SalesOptions:
    try:
        fields = msgspec.toml.decode(path.read_text("utf-8-sig"))
        if (version := fields.pop("format_version", FORMAT_VERSION)) != FORMAT_VERSION:
            raise ConfigurationError(f"format_version is {version!r}, expected {FORMAT_VERSION}")
        return msgspec.convert(fields, SalesOptions)
    except (OSError, UnicodeError, msgspec.DecodeError, ConfigurationError) as error:
        raise ConfigurationError(f"options file {path}: {error}") from error


def save_options(path: Path, options: SalesOptions) -> None:
    if path.exists():
        load_options(path)  # Refuses to overwrite a file of another kind.
    fields = {"format_version": FORMAT_VERSION, **msgspec.to_builtins(options)}
    try:
        write_atomically(path, msgspec.toml.encode(fields))
    except OSError as error:
        raise ConfigurationError(f"options file {path}: {error}") from error
