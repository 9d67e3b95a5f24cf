# A rollback to a time before `resume` revives replaced models

**Found by** an independent tester (a model) of the models' lifecycle.

**Symptom.** `resume` repeats a rollback. A later rollback to a time between the original and its repetition gives the backup's bad models, marked as exact.

**Cause.** The copies have the time of the repetition, so that point counted as an undo.

**Fix.** A time is refused if a logged rollback from before it took effect after it. The models of that time are lost, so the message names the round of the repetition.

**Test.** `test_time_between_a_rollback_and_its_repetition_is_refused`.
