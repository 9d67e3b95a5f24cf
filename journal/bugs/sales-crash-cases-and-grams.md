# Cases beside grams crashed the reader

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** A `TypeError` instead of two questions.

**Cause.** The proposed factors were an integer and a float.

**Fix.** All are floats.

**Test.** `test_export_gives_its_total`, `test_question_offers_the_right_total` and `test_export_is_refused_with_the_cause` in
`tests/forecast/test_wrong_totals.py`.
