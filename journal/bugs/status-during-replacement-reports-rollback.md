# A status during `restore --replace` reports a rollback

**Found by** an independent tester (a model) who read the last fixes of the operator's tools.

**Symptom.** Beside a loop of `cluster status`, 3 of 13 replacements made it print `ROLLED BACK` and advise `resume`. A proxy that delays its list of clients repeats that. A status after the replacement is right.

**Cause.** `check_federation` reads the old federation's phase and then the new one's clients.

**Fix.** The history id is read again after the clients, and the check starts over if it has changed. The status of a suspended federation had the same race, and could log the new one's clients in the old branch.

**Cost.** One more request for each check.

**Test.** `test_status_during_a_replacement_reports_no_rollback`.
