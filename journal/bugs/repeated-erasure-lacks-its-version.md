# A repeated erasure accepts erased training, or refuses a readmitted client's

**Found by** an independent tester (a model) of the fixes of rollbacks and restores.

**Symptom.** After a restore from before a client's first upload, training from its erased version was applied. After a restore from between that upload and the erasure, the readmitted client lost all its new training.

**Cause.** The archive had only the erasure's time. `resume` derived the boundary from the restored state: none if it had no data, and otherwise the raised version, which is above all of the lost history.

**Fix.** One number served two purposes. `first_unerased_version` still says which lineages are erased here, which includes the restored version. The new `erasure_floor_version` says which training is refused. It travels with the credential, in the archive and in the saved state. If it is unknown (an erasure before level 2), or is not above the backup's data (another branch), all training since the backup is refused.

**Rejected.** Storing it in `min_base_version` needs no field, but then a repeated erasure cannot be told from one of release 0.5.0, which set nothing.

**A trap.** Release 0.5.0 drops unknown trailing fields of an imported row. So an import at level 1 drops them on every node, or the nodes would differ after `finalize`.

**Cost.** One trailing field in client rows and archived credentials. Level 2.

**Tests.** `test_each_restore_repeats_the_version_of_an_erasure`, and two former expected failures: `test_training_from_after_a_readmission_survives[repeated_erasure]` and `test_erased_training_stays_refused_after_a_restore_from_before_the_first_upload`.
