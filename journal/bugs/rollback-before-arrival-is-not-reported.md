# A rollback to before a federation existed is not reported

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** A move's destination was rolled back to before the arrival. Clients got 401, and `cluster status` exited with 0. A repeated `move` did say that the destination lacks the federation.

**Cause.** The status compares only the cluster's federations with the change log.

**Open.** No fix was tried. The status could report a federation whose last logged event in this cluster is no end. It would have to tell that from a deletion of which neither the log nor the cluster has an entry, such as one by plain HTTP in 0.3.0.

**Test.** `test_status_reports_a_rollback_to_before_a_federation_existed` is expected to fail.
