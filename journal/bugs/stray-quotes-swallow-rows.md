# Stray double quotes swallowed rows

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** 4 units for 7, and no row left out.

**Cause.** A cell that begins with a quote and a later one that ends with one are valid CSV for a single cell of several lines.

**Fix.** A quoted cell is refused if it has the delimiters of a row for each line break, and a date or three numbers. An address or a note has fewer.
Reading the quotes as text would be a guess, so the error names the row. The same change refuses a second header that has a digit, such as `Date
(UTC+1)`, and swapped columns.

**Test.** `test_export_is_refused_with_the_row` in `tests/forecast/test_doubtful_exports.py`.
