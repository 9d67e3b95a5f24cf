# A `resume` that expired inputs refuse has already repeated an erasure

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The command failed because a rollback could not be repeated, and `--skip-erasure` was no longer possible.

**Cause.** The [checks before the first change](refused-resume-applies-changes.md) chose the rollbacks to repeat, but did not plan them.

**Fix.** They plan each one, which also finds a pending backfill. An input that expires between that plan and the repetition still refuses late.

**Cost.** Each repeated rollback is planned once more. An expired input of a client that `resume` would erase now needs `--allow-expired` too.

**Test.** `test_resume_that_expired_inputs_refuse_repeats_no_erasure`.

**A bug in this fix.** An independent tester (a model) who read this fix found two valid resumptions that the early plan refused. It counted the expired input of a client whose erasure was still to be repeated,
and took a large listed rollback for one of all clients while a later client was missing. It now ignores the clients that will change, and a rollback whose order is not known yet. The later check
still has those cases. `test_expired_inputs_that_the_repeated_rollback_does_not_need_refuse_no_resume` in `tests/replacement/test_repetition.py` shows both.
