# A status during `restore --replace` reports a rollback

**Found by** an independent tester (a model) who read the last fixes of the operator's tools.

**Symptom.** Beside a loop of `cluster status`, 3 of 13 replacements made it print `ROLLED BACK` and advise `resume`. A proxy that delays its list of clients repeats that. A status after the replacement is right.

**Cause.** `check_federation` reads the old federation's phase and then the new one's clients.

**Open.** No fix was tried.

**Test.** `test_status_during_a_replacement_reports_no_rollback` is expected to fail.
