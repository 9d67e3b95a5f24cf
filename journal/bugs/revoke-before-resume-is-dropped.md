# A revocation before `resume` was undone

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** It reported success, and `resume` then repeated an older readmission.

**Cause.** Revoking a client without a token committed nothing.

**Fix.** Every revocation commits, and a change during the suspension outranks the log. See [the explanation](../late-changes-and-branches.md#branches) for the alternatives and costs.

**Test.** `test_change_before_the_resume_outranks_the_logged_ones_whatever_the_clock`.
