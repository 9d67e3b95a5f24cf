# An Excel sheet without row numbers was loaded whole

**Found by** a developer (a model) who fixed an earlier bug of the reader.

**Symptom.** Such a sheet, or one with a namespace prefix, took about 80 bytes for each cell.

**Cause.** The splitter searched for the bytes `<row r="`.

**Fix.** It takes the prefix from `sheetData`, and places the marker row after the last reference of a row or a cell, or without a reference if the
part has none.

**Test.** `test_sheet_of_another_writer_is_read_in_parts` in `tests/forecast/test_doubtful_exports.py`.
