# Returned units were subtracted wrongly

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** 64 units for 42 with cases, and returns that counted twice or not at all beside return rows and statuses.

**Cause.** The column was not converted with the units, and was subtracted before the rows were classified.

**Fix.** It is converted with them and subtracted afterwards. It overrides the status of its order, and beside return rows of the same product it is a
question.

**Test.** `test_export_gives_its_total`, `test_question_offers_the_right_total` and `test_export_is_refused_with_the_cause` in
`tests/forecast/test_wrong_totals.py`.
