"""The files that the store agent writes. Each is replaced atomically."""

import datetime
import io
from contextlib import ExitStack
from pathlib import Path
from typing import Literal

import msgspec
import polars as pl
import xlsxwriter

from fedkin.forecast.local_data import Backtest, BulkSale
from fedkin.forecast.output_paths import get_lead_time_path, get_report_path
from fedkin.protocol.errors import ConfigurationError
from fedkin.protocol.files import open_atomically, remove_temporary_files


class CycleReport(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    created_at: datetime.datetime
    product_count: int
    first_date: datetime.date
    last_date: datetime.date
    period_days: int
    adopted_model: str
    holdout_wapes: dict[str, float]
    backtest: Backtest | None
    cloud_version: int | None
    """The version that this cycle's sync returned, or None if it did not sync."""
    out_of_stock_products: list[str]
    """Forecast at their demand before they ran out."""
    discontinued_products: list[str]
    """Forecast as 0."""
    new_products: list[str]
    """Forecast from other stores' sales."""
    returning_products: list[str]
    """Relisted, or at the start of their season. Forecast from their earlier sales."""
    bulk_sales: list[BulkSale]
    """Left out of the estimates."""
    warnings: list[str]


def write_forecast(path: Path, forecast: pl.DataFrame, lead_time: pl.DataFrame, report: CycleReport) -> None:
    """Write Excel workbooks if `path` ends in .xlsx, else CSV, and the report beside them."""
    encode_table = _encode_workbook if path.suffix.lower() == ".xlsx" else _encode_csv
    contents = {
        path: encode_table(forecast),
        get_lead_time_path(path): encode_table(lead_time),
        get_report_path(path): msgspec.json.format(msgspec.json.encode(report)) + b"\n",
    }
    try:
        # No file is replaced until all are written, and the forecast is the last.
        with ExitStack() as stack:
            for link, data in contents.items():
                target = link.resolve()
                target.parent.mkdir(parents=True, exist_ok=True)
                remove_temporary_files(target.parent, target.name)
                file = stack.enter_context(open_atomically(target))
                file.write(data)
                file.flush()
    except OSError as error:
        raise ConfigurationError(f"cannot write {error.filename2 or target}: {error.strerror}") from error


def _encode_csv(forecast: pl.DataFrame) -> bytes:
    # The apostrophe keeps a spreadsheet from running a product code as a formula. A semicolon starts a
    # cell where it is the list separator.
    product = pl.col("product").str.replace_all(r'(^|[;\t\r\n])([\s"]*[=+\-@])', "${1}'${2}")
    return forecast.with_columns(product).write_csv().encode()


def _encode_workbook(forecast: pl.DataFrame) -> bytes:
    buffer = io.BytesIO()
    options = {"in_memory": True, "default_date_format": "yyyy-mm-dd"}
    with xlsxwriter.Workbook(buffer, options) as workbook:
        sheet = workbook.add_worksheet("forecast")
        sheet.set_column(0, forecast.width - 1, 16)
        sheet.freeze_panes(1, 0)
        sheet.write_row(0, 0, forecast.columns)
        # A writer per type, since `write` would take a product code for a formula or a link.
        writers = {
            datetime.date: sheet.write_datetime,
            str: sheet.write_string,
            float: sheet.write_number,
            bool: sheet.write_boolean,
        }
        for row_index, row in enumerate(forecast.iter_rows(), start=1):
            for column_index, value in enumerate(row):
                writers[type(value)](row_index, column_index, value)
    return buffer.getvalue()
