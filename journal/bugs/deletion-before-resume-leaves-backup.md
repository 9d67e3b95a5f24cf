# A deletion before `resume` leaves the backup and the tokens

**Found by** an independent tester (a model) who tested the archive.

**Symptom.** `federation delete` after `restore --replace` exited with 0. The continuous backup stayed, and a later restore revived the federation without
`--undelete`.

**Cause.** A suspended copy owns no chain, so its deletion wrote nothing, and a missing federation counts as archived.

**Fix.** The node refuses the deletion of such a copy while the chain's last record is active or suspended, unless another cluster is seen to serve the
federation. The two existing statements decide it: `resume` and then delete the federation, or `resume --rehearsal` and then delete only the copy.

**Test.** `test_deletion_of_an_unowned_copy_is_refused_unless_its_owner_serves` in `tests/transfer/test_suspended_copies.py`.

**Rejected.** Claiming the chain for the deletion. The claim would first have to repeat the archive's changes, which is a `resume`, and a deleted standby would
delete the real backup.

**Cost.** One more command, and the deletion of such a copy waits for the archive.
