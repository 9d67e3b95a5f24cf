# An unquoted comma shifted the columns

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** 9,001 units for 10,200.

**Cause.** An empty extra cell was taken for a trailing delimiter.

**Fix.** It is accepted only if nearly all rows have one.

**Test.** `test_export_gives_its_total`, `test_question_offers_the_right_total` and `test_export_is_refused_with_the_cause` in
`tests/forecast/test_wrong_totals.py`.
