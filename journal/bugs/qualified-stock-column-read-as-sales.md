# `Qty (on hand)` was read as sales again

**Found by** an independent tester (a model) who rechecked the store agent's second round of fixes.

**Symptom.** 36,751 units for 2,048, without a question, where the true column had decimals or was missing.

**Cause.** The [question on qualified headers](qualified-units-header-loses-to-other-column.md) needed another column of whole numbers.

**Fix.** A column of decimals raises it too, unless it is the amount of the qualified column. A few English qualifiers, such as `on hand` and `returned`,
always do. Asking about every qualifier would again stop files with `Aantal (stuks)`. The cost is a needless question for such a header beside, say,
a unit cost. An unknown qualifier without any rival column is still accepted.

**Test.** `test_question_offers_the_right_total` and `test_export_gives_its_total` in `tests/forecast/test_wrong_totals.py`.
