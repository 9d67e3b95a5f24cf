# A checkpoint that was trained after a rollback was replaced

**Found by** the maintainers, as a known issue of 0.5.0.

**Symptom.** An adapter loaded a rollback's model, trained and saved a checkpoint. After a restart, `keep_module=True` loaded the rollback's model over it.

**Cause.** Nothing showed whether a checkpoint preceded the rollback, so all were replaced until the next upload.

**Fix.** While an adapter's model is one that a rollback has assigned, its checkpoint digests are also recorded under that version. The constructor keeps exactly those values.

**Test.** `test_only_a_checkpoint_that_descends_from_the_last_rollback_is_kept`.

**Rejected.** Keeping every checkpoint that was recorded after the state directory saw the rollback. Another process can see it first, while a running adapter still saves replaced training. The test has that case.

**Limit.** A checkpoint that no `state_dict()` has read is still replaced.
