# A grouped store column mixed the stores

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** `--where` gave 10 or 340 units for 40.

**Cause.** The column was filled only if each store was named once.

**Fix.** It is also filled if no store is repeated on the next row.

**Test.** `test_export_gives_its_total`, `test_question_offers_the_right_total` and `test_export_is_refused_with_the_cause` in
`tests/forecast/test_wrong_totals.py`.
