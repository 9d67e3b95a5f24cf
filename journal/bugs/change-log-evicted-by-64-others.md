# A log in use was dropped after 64 others

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** `resume` did not ask for it, and a revoked token was valid.

**Cause.** The list kept the last 64 silently.

**Fix.** A marker replaces the dropped ones, and `resume` refuses while it is listed. A higher limit would only move the problem. See [the explanation](../late-changes-and-branches.md#branches) for the alternatives and costs.

**Test.** `test_resume_learns_that_logs_were_dropped_from_the_list`.
