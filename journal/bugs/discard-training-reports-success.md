# A second `resume --discard-training` succeeds and discards nothing

**Found by** an independent tester (a model) who tested the fixes of rollbacks.

**Symptom.** After `resume --keep-training`, the operator ran `resume --discard-training`. It exited with 0, and the bad training was applied.

**Cause.** Any `resume` of an active federation counted as the repetition of a finished one.

**Fix.** With that option it counts so only if the present history has a rollback. Otherwise it fails, and names `federation rollback`.

**Test.** `test_second_resumption_reports_discarded_training_only_if_it_was` in `tests/transfer/test_suspended_copies.py`.
