# Negative values under `Total Contribution` counted as returns

**Found by** an independent tester (a model) who rechecked the store agent's second round of fixes.

**Symptom.** 1,840 units for 2,048, also under `Sales less cost`.

**Cause.** The words `total` and `sales` mark [a column of revenue](negative-margin-taken-as-return.md), whose negative values need no question.

**Fix.** `contribution` and phrases such as `less cost` mark a margin, which takes precedence. This is still a word list: another name for a margin
that contains `total` or `sales` is misread in a file without prices.

**Test.** `test_export_gives_its_total` in `tests/forecast/test_wrong_totals.py`.
