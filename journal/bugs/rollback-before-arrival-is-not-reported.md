# A rollback to before a federation existed is not reported

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** A move's destination was rolled back to before the arrival. Clients got 401, and `cluster status` exited with 0. A repeated `move` did say that the destination lacks the federation.

**Cause.** The status compares only the cluster's federations with the change log.

**Fix.** The status also reports a federation whose last logged event in this cluster is a state, and of which the cluster has no record. A cluster keeps the names of all deleted federations, also in 0.3.0, so an unlogged deletion is not reported. A restore ends the report, and so does `federation delete`, which logs the end.

**Cost.** The status reads the log once more.

**Tests.** `test_status_reports_a_rollback_to_before_a_federation_existed`, with the controls `test_deletion_without_any_entry_is_no_rollback` and `test_federation_of_another_cluster_is_no_rollback`.
