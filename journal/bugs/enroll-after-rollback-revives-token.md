# `enroll` after an unnoticed rollback revived a revoked token for good

**Found by** an independent tester (a model) who read the operator's tools. The test below confirmed it.

**Symptom.** A client was enrolled and revoked after a snapshot. After the rollback, the same `enroll` registered its saved file again, and neither the status nor `resume` objected any more.

**Cause.** The enrollment got a later time than the logged revocation. Only the status and backups compared the federation with the log.

**Fix.** If the log has another credential for a client that is to be enrolled, the command makes that comparison first, and refuses.

**Cost.** An enrollment reads the phase and the log once more.

**Test.** `test_enrollment_after_a_rollback_readmits_no_revoked_client`.
