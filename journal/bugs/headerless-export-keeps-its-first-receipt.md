# The first receipt of an export without a header counted twice

**Found by** an independent tester (a model) of the client and the store agent, with a fuzzer. Another fuzzer repeated it in 2 files.

**Symptom.** With receipts that are numbered by day, no offered answer gave the true total: 118 or 230 for 115.

**Cause.** `_find_headerless_exports` placed the start of the appended export too late, for two reasons. Its first receipt continued the row above if both had the same number, although their dates differed.
And only the date of the last of three repeated receipts was searched, so a first day with one or two receipts was missed.

**Fix.** A new date starts a new receipt, and the dates of all three are searched.

**Failed attempt.** The first change alone repaired one of the two files.

**Test.** `test_headerless_export_may_start_with_the_receipt_number_of_the_row_above`.

**A regression of this fix,** found by an independent tester (a model) of the late client fixes. The test for alternating receipts still compared bare numbers, so days with one receipt each began no export: 35 or 50 for 30. It now compares the date too (`test_headerless_export_may_start_with_days_of_one_receipt`).
Of 200 generated appends with at most 6 receipts a day, `--overlap replace` or `replace-reports` gives the total in 196, and before in 105. The other 4 are still questions, and were not examined. 200 files without an append read as before.
