# A rehearsal of release 0.4.0 takes over after its upgrade

**Found by** an independent tester (a model) who tested upgrades.

**Symptom.** The test cluster was upgraded first, and both got one archive. The copy founded the chain, the real federation was suspended, and `resume` repeated
the rehearsal's erasure.

**Cause.** Any serving federation founded a chain. Before 0.5.0, a rehearsal was resumed like the real federation.

**Fix.** A federation that was restored from another cluster's backup of those releases, and has never had a chain, keeps serving but founds none. The status
names it and exits with 7, until `suspend` and `resume` state which it is.

**Test.** `test_copy_that_an_earlier_release_has_resumed_founds_no_chain_by_itself` in `tests/transfer/test_rehearsals.py`.

**Cost.** A real federation with that past has no continuous backup, and its revocations fail their commands, until those two commands. Clones of disks from
those releases are not recognized.
