# Clean files got a question or a refusal

**Found by** an independent tester (a model) who retested the store agent.

**Symptom.** Files that 0.3.0 read rightly stopped over `Order Type`, `Shift`, `Paid online` or `Return Customer`, or because only some rows ended
with a delimiter.

**Cause.** The fixes for [unknown statuses](wrong-totals.md) and [shifted cells](extra-cell-shifts-columns.md) were too wide.

**Fix.** No number tells `Takeout` from a word for cancelled, or `Paid online` from `Paid back`, so the existing lists of harmless headers and words
grew. An empty extra cell is refused only if a shift explains it: without that cell, the row would end in a column in which regular rows end, and so
would all rows next to it that have one.

**Test.** `test_export_is_read_without_a_question` in `tests/forecast/test_doubtful_exports.py`.
