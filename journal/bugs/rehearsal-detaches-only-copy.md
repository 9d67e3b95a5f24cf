# A rehearsal detaches the only real copy

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them. Another found the case without an archive by reading.

**Symptom.** `resume --rehearsal` with the real cluster's admin file succeeded after `restore --replace`, and without an archive after a plain `suspend`. All stores got 503
for good, and every later backup was a rehearsal's.

**Cause.** The guard took a live chain for the only sign of ownership. A replacement ends the chain, and a cluster without an archive has none.

**Fix.** A cluster is the owner if it wrote the archive's last record and has not given the federation up. Without a record, it is the owner if an administrator suspended
the federation there, or replaced it by that cluster's own backup. Copied disks, a move's source and another cluster's backup can still become rehearsals.

**Test.** `test_only_real_copy_does_not_become_a_rehearsal` in `tests/transfer/test_outdated_copies.py`.

**Cost.** A clone that no node recognizes as one can no longer become a rehearsal through `suspend` or `restore --replace`.

**A bug in this fix.** An independent tester (a model) who read this fix found that a move's source without an archive could not rehearse its own backup. The redirect now shows that it is not the owner.
`test_source_of_a_move_without_an_archive_can_rehearse_its_own_backup` shows it.
