# A `resume` that expired inputs refuse has already repeated an erasure

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The command failed because a rollback could not be repeated, and `--skip-erasure` was no longer possible.

**Cause.** The [checks before the first change](refused-resume-applies-changes.md) chose the rollbacks to repeat, but did not plan them.

**Fix.** They plan each one, which also finds a pending backfill. An input that expires between that plan and the repetition still refuses late.

**Cost.** Each repeated rollback is planned once more. An expired input of a client that `resume` would erase now needs `--allow-expired` too.

**Test.** `test_resume_that_expired_inputs_refuse_repeats_no_erasure`.
