"""Cuts a large workbook into smaller ones with consecutive rows.

The Excel library loads a whole sheet, at about 80 bytes per cell. See journal/agent-memory.md.
"""

import io
import re
import zipfile
from collections.abc import Iterator
from typing import IO

PART_BYTES = 2**24
"""Of a sheet's XML."""
END_MARKER = "fedkin: end of a part"
"""In column A below a part's rows. It aligns the parts, since the library trims empty columns."""
_DATA_START_PATTERN = rb"<((?:[\w.-]+:)?)sheetData\s*>"
"""The group is the namespace prefix that some writers use."""


def split_workbook(content: bytes) -> Iterator[bytes]:
    """Yield workbooks, the n-th with the n-th part of each large sheet and all of each other sheet."""
    if not content.startswith(b"PK"):
        yield content
        return
    archive = zipfile.ZipFile(io.BytesIO(content))
    sheets = {
        member.filename: _split_sheet(archive.open(member))
        for member in archive.infolist()
        if re.fullmatch(r"xl/worksheets/[^/]+\.xml", member.filename) and member.file_size > PART_BYTES
    }
    if not sheets:
        yield content
        return
    others = io.BytesIO()
    with zipfile.ZipFile(others, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as copy:
        for name in set(archive.namelist()) - sheets.keys():
            copy.writestr(name, archive.read(name))
    while any((parts := {name: next(sheet, b"") for name, sheet in sheets.items()}).values()):
        workbook = io.BytesIO(others.getvalue())
        with zipfile.ZipFile(workbook, "a") as copy:
            for name, part in parts.items():
                copy.writestr(name, part or b"<worksheet><sheetData/></worksheet>")
        yield workbook.getvalue()


def _split_sheet(file: IO[bytes]) -> Iterator[bytes]:
    rows = file.read(PART_BYTES)
    if (match := re.search(_DATA_START_PATTERN, rows)) is None:
        yield rows + file.read()
        return
    prefix = match[1]
    data_end = b"</%bsheetData>" % prefix
    # The library would reserve memory for the dimension of the whole sheet.
    opening, rows = re.sub(rb"<[\w.:-]*dimension [^>]*/>", b"", rows[: match.end()]), rows[match.end() :]
    while rows:
        block = file.read(PART_BYTES)
        is_last = not block or data_end in rows
        end = rows.rindex(data_end) if is_last else max(0, rows.rfind(b"<%brow" % prefix))
        if b"<%brow" % prefix in (part := rows[:end]):
            yield opening + part + _create_marker_row(part, prefix) + data_end + b"</%bworksheet>" % prefix
        rows = b"" if is_last else rows[end:] + block


def _create_marker_row(part: bytes, prefix: bytes) -> bytes:
    """A row or a cell without a reference follows the one before it."""
    row_reference = cell_reference = b""
    if match := re.match(rb"""(?s).*<[\w.:-]+\s(?:[^<>]*\s)?r=["'][A-Z]*(\d+)["']""", part):
        number = int(match[1]) + part.count(b"<%brow" % prefix, match.end()) + 1
        row_reference, cell_reference = b' r="%d"' % number, b' r="A%d"' % number
    cell = b'<c%b t="inlineStr"><is><t>%b</t></is></c>' % (cell_reference, END_MARKER.encode())
    return re.sub(rb"</?", rb"\g<0>" + prefix, b"<row%b>%b</row>" % (row_reference, cell))
