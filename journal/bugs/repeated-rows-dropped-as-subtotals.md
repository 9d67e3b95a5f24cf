# Second sales were dropped as subtotals

**Found by** an independent tester (a model) who rechecked the store agent's second round of fixes.

**Symptom.** 1,247 units for 1,836 in a report with the date once per day, where most rows were one case of six.

**Cause.** [70% of the repeated rows](rounded-subtotals-counted-as-sales.md) had to equal an earlier sum, and the sum of one row is that row.

**Fix.** A copy of a single row is evidence only if nearly every product has a repeated row. Otherwise only sums of several rows are. The tester proposed
to accept copies if all rows match, which still drops sales if every row is a case. A file with exactly two equal rows for every product later
became [a question](equal-rows-taken-as-subtotals.md).

**Test.** `test_export_gives_its_total` in `tests/forecast/test_wrong_totals.py`.
