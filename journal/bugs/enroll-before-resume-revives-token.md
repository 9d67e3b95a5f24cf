# `client enroll` before `resume` revived a token

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** It registered the old file of a client that was enrolled and revoked after the backup.

**Cause.** The new credential's time was later than the logged revocation.

**Fix.** An enrollment during a suspension yields to the log, and the command reports the logged clients as such. See [the explanation](../late-changes-and-branches.md#branches) for the alternatives and costs.

**Test.** `test_enrollment_before_the_resume_readmits_nobody`.
