# A rehearsal on a lost and emptied cluster counted as the federation

**Found by** the seeded test of command sequences, in 2 of its first 6 seeds.

**Symptom.** A cluster was lost and replaced, and its machines were then used for a rehearsal. The next restore of an old backup repeated the rehearsal's erasure.

**Cause.** The rehearsal began in the last cluster that was proven to serve, since nothing proves the real replacement.

**Fix.** A branch is no successor if another one began between the last sighting of the federation and its own start. `restore --replace` logs such a sighting, so a restore in place is unaffected.

**Test.** `test_revoked_stays_revoked_and_only_erased_uploads_are_gone`. It runs uploads, rotations, revocations, erasures, backups, rehearsals, restores and replacements of the cluster, with
interruptions, late requests, a caller of plain HTTP and two logs. 30 seeds of 30 steps passed after the fix, and CI runs 6.
