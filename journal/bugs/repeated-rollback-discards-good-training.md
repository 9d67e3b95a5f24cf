# A repeated rollback discards the training after the original

**Found by** the review of release 0.5.0, as a known limit.

**Symptom.** The clients had reloaded after a rollback and trained well. A restore from before it, with `--keep-training`, refused all of that training.

**Cause.** The repetition is an ordinary rollback, which refuses every earlier version. The log had the original's versions, but they could only raise that boundary.

**Fix.** `resume` sets the boundary to the version of the client's last logged rollback, if all of them have versions and that one follows the backup. The rule lowers it only directly after a repetition, so it cannot undo a rollback of the operator.

**What stays.** `fit` and the adapters read before they upload, see a new rollback's version, and reload.

**Test.** `test_repeated_rollback_keeps_the_training_after_the_original`. `test_restore_repeats_a_later_rollback_once` now states the base version of its corrupt parameters: in its second pass the client had read a good model, and the upload counted as trained from that.
