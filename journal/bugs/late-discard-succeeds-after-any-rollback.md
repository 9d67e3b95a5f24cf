# A late `--discard-training` succeeds after any rollback

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `resume --keep-training` and a rollback of one client, `resume --discard-training` exited with 0 and discarded nothing.

**Cause.** The command and the node each had a rule for "the training is discarded", and the command's accepted any rollback of the present history. It could not do better, since only the server could decode a rollback's scope.

**Fix.** The scope's format is in `protocol/rollback_log.py`, and both call `has_discarded_training`. The command also no longer prints "so its clients reload" for a repeated rollback, which was false where only replaced versions are refused.

**Not done.** The scope still follows the zlib stream of `compressed_mask`. `LoggedRollback` forbids unknown fields in release 0.5.0, which would take a backup or an archive with a further one for damaged, and a field beside the log would be dropped by its nodes during an upgrade.

**Test.** `test_late_discard_fails_also_after_another_rollback`.
