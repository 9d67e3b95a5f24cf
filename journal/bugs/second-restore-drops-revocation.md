# A second restore drops a revocation made after the first

**Found by** an independent tester (a model) who tested whether earlier fixes still hold.

**Symptom.** With an archive, a client was revoked and another erased between `restore` and `resume`. After `restore --replace` of a better backup, both were
back.

**Cause.** Those changes exist only in the suspended copy, which the import deleted without looking.

**Fix.** The node refuses to replace or delete a copy that has enrollments, rotations, revocations or erasures of its own, and names a client. `resume` archives
them first. The deletion expects the credential time that the check has seen, so a concurrent revocation rejects it.

**Test.** `test_second_restore_discards_no_change_since_the_first` in `tests/transfer/test_suspended_copies.py`.

**Rejected.** Carrying the changes into the new import needs a place in the ledger that survives an interrupted import, and so a new level.

**Cost.** The first backup serves between that `resume` and the second restore.

**Elsewhere.** Partitions and settings that were changed during the suspension count too. Without an archive, so does every change that the command has not saved.
`tests/transfer/test_site_sequences.py` runs seeded actions between `restore` and `resume`, with one archive, two and none.

**Rollbacks of models** were missing from that list, as two independent testers (models) found. They count now: `test_replacement_does_not_drop_a_rollback_of_the_suspended_copy`.
