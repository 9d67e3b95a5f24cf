# `1,500` became 1500, and `Is Returned` was ignored

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** 19,000 units for 19, and 28 for 4.

**Cause.** One column's decimal point proved that another's comma groups thousands. A flag under an unknown header was judged by size.

**Fix.** Thousands need hundreds in the same column or a value such as `1,099.99`; otherwise it is a question, also in a workbook. Yes and no under a
header that mentions returns or voids is a question that offers subtraction.

**Test.** `test_export_gives_its_total`, `test_question_offers_the_right_total` and `test_export_is_refused_with_the_cause` in
`tests/forecast/test_wrong_totals.py`.
