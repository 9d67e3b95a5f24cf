# Today was the computer's, not the store's

**Found by** an independent tester (a model) who tested the store agent.

**Symptom.** With `--time-zone`, a running day counted as complete.

**Cause.** `get_business_date` applied `--day-start` but not the zone.

**Fix.** It applies both, also to the time of the export.

**Test.** `test_today_and_the_export_date_are_those_of_the_stores_zone`.
