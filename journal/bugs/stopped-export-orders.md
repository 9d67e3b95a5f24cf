# An export that had stopped 90 days ago gave an order

**Found by** a review of the code of 0.3.0, and reproduced by an independent tester (a model) who tested the store agent.

**Symptom.** Exit status 0, with one warning.

**Cause.** Any gap counted as a closure.

**Fix.** A gap of over 28 days, or of over 7 (14 if weekly) in a file of that age, is an error. A store that really was closed must pass `--closed`,
which the error spells out.

**Test.** `test_export_that_is_out_of_date_is_refused_unless_the_store_was_closed`.
