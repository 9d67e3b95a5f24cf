# After `finalize`, a repeated restore that replaced nothing counts as a replacement

**Found by** an independent tester (a model) of the cluster. **Open.**

**Symptom.** At level 1, a cluster that never had the federation restored a backup, and repeated that with `--replace`. After `cluster finalize`, `resume` was refused "because it has replaced a later state", which is false.

**Cause.** The second import deletes the first, which sets `is_name_reused`. [The finalization](replacement-flag-differs-after-finalize.md) takes that for a replacement.

**No fix was tried.** It would change a replicated rule just before the release, and undoing the rule would let nodes skip the checks of `resume`. Nothing is lost, and `--keep-training` resumes the federation.

**Test.** The strict xfail `test_repeated_restore_needs_no_training_statement_after_the_finalization`.
