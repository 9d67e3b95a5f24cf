# A row whose cells repeat their headers was refused as a second header

**Found by** an independent tester (a model) who retested the store agent's fixes.

**Symptom.** `Promo` under Promo beside `In Stock` under In Stock stopped the agent.

**Cause.** My check for [a second header](sales-dropped-data.md) only counted matching cells.

**Fix.** Its date cell must be a word too, or with a column per date its product must be the header's.

**Test.** `test_export_gives_its_total` and `test_question_offers_the_right_total` in `tests/forecast/test_wrong_totals.py`.
