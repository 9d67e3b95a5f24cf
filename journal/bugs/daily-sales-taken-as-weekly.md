# Daily rows after weekly ones were read as weeks

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** 61 units were ordered for 140, from a date nine days ahead.

**Cause.** The median gap of the whole file decided.

**Fix.** The weekly beginning is left out, with a warning. It can be weekly totals or one open day a week, and dropping it is right for both.

**Test.** `test_daily_rows_after_weekly_ones_are_days`.
