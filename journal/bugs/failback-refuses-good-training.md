# A failback refuses the training that followed the other cluster's rollback (open)

**Found by** an independent tester (a model) who read the fixes of rollbacks.

**Symptom.** A successor had a rollback, and its clients trained on. `resume --keep-training` in the former owner refused all of that training once.

**Cause.** The logged versions of the rollback are above those of the suspended copy, so `find_versions` drops them, and the repetition refuses everything before the resumption.

**Fix.** None yet. The counters would have to rise before the repetition, and not with the last step of `resume`, which changes a replicated rule. That was not attempted. The refusal is
the safe side, and the restore that keeps the successor's uploads avoids it.

**Test.** `test_failback_keeps_the_training_after_a_rollback_in_the_other_cluster` in `tests/replacement/test_repetition.py` is expected to fail.
