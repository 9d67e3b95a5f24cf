# `Units Sold (actual)` lost to `Qty Ordered`

**Found by** an independent tester (a model) who retested the store agent's fixes.

**Symptom.** Twice the total, and a needless question where the column stood alone.

**Cause.** My fix for [qualified headers](header-qualifier-dropped.md) removed them from the candidates.

**Fix.** They stay candidates, and are a question if another column has small whole numbers.

**Test.** `test_export_gives_its_total` and `test_question_offers_the_right_total` in `tests/forecast/test_wrong_totals.py`.
