# `Qty (on hand)` was read as the units sold

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** 945 units for 20.

**Cause.** Any parentheses were removed before matching.

**Fix.** Such a header is [a question](qualified-units-header-loses-to-other-column.md) beside other whole numbers. Other columns still match without their parentheses.

**Test.** `test_export_gives_its_total`, `test_question_offers_the_right_total` and `test_export_is_refused_with_the_cause` in
`tests/forecast/test_wrong_totals.py`.
