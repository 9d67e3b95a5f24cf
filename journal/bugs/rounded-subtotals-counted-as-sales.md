# Rounded subtotals of a grouped report counted as sales

**Found by** an independent tester (a model) who retested the store agent's fixes.

**Symptom.** Twice the total.

**Cause.** My fix for [merged dates](sales-dropped-data.md) required every subtotal to be exact.

**Fix.** 70% of them must match within 2%.

**Test.** `test_export_gives_its_total` and `test_question_offers_the_right_total` in `tests/forecast/test_wrong_totals.py`.
