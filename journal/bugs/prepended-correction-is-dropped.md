# A corrected report at the top of a file lost to the older one

**Found by** an independent tester (a model) of the store agent's fixes.

**Symptom.** With 30 daily reports added at the top, and 200 units voided in a second export of the last day, `--overlap replace-reports` gave 5,019 units for 4,819. No release had the bug.

**Cause.** Since [the fix of the direction](replace-keeps-older-export.md), the upper of two blocks with the same last date was newer only if it had more units.

**Fix.** If the last dates descend through all blocks, the upper block is newer whatever its units.

**Cost.** In such a file, a second export of the oldest day that is appended at the bottom counts as the older one.

**Test.** `test_prepended_correction_replaces_the_report_below_it`.
