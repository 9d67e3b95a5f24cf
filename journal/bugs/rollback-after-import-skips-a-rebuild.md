# After a restore or move, a rollback copies the version before an earlier rebuild

**Found by** an independent tester (a model) of the core, with a fuzzer and an exact oracle. Release 0.5.0 does not have it.

**Symptom.** An erasure had rebuilt a model. After `restore --replace`, a rollback to a later round copied the version before that rebuild, which had an upload that an earlier rollback had discarded.

**Cause.** An imported model has lost its round, so it must stay the source. `_skip_later_rebuilds` recognized one by its round id, which precedes the source's last one only if the destination's log is shorter.

**Fix.** A model is imported if its position is not after the import's last page. The comparison of round ids stays for the imports of releases that did not record that position.

**Test.** `test_model_that_was_rebuilt_before_the_point_stays_the_source_after_a_restore`.
