# Discarded models return with a later backup

**Found by** an independent tester (a model) of the fixes of rollbacks, as a lead.

**Symptom.** After `resume --discard-training`, a restore of a later backup of the original history printed "rolled back", and served the discarded models.

**Cause.** The discard was logged with a round of the new history, which the later backup does not share.

**Fix.** A rollback to the restored state is logged with the backup's round, which both histories have. Two further causes showed in the test: of several rollbacks that no later one undoes, the first was repeated and not the one with the earliest point, and a rollback of all clients missed those that only the later backup has.

**Cost.** An operator who restores the later backup because the first was too early must pass `--skip-rollbacks`.

**Test.** `test_discarded_models_do_not_return_with_a_later_backup`.
