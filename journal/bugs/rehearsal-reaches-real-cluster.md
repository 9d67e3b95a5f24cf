# A rehearsal from copies reached the real cluster through its admin file

**Found by** an independent tester (a model) who tested the operator's tools.

## Behind a load balancer: open

**Symptom.** The cluster directory was copied and given other addresses, as the manual said. `resume` with the copy's admin file printed "is active", and `client erase` erased the real client.

**Cause.** `cluster move` keeps the load balancer in the admin file, as a real node's move requires. The manual's procedure did not replace it.

**No fix in the code.** The procedure now does. A copy after `cluster move` equals, byte for byte, the real directory after the move of a real node, so no command can tell them apart,
and its requests never reach the copied nodes.

**Test.** `test_rehearsal_behind_a_load_balancer_erases_no_real_client` is expected to fail.

## With the real admin file: fixed on the original disks

**Symptom.** Copies ran at the real addresses, and a client was erased in them with the real admin file, against the manual. On the original disks, the status said "ROLLED BACK", and `resume` listed and repeated the erasure.

**Cause.** The log and the disks are the same as after [a real restore that is followed by a rollback](rehearsal-from-copies-erases-real-client.md), where the erasure must be repeated.

**Fix.** Each start from copies raises the restore count in the history id. An erasure that is logged only with a higher count than the disks have is unproven, so `resume` names the clients and refuses. `--accept-branch` repeats it, and `--trust-credentials` repeats only its revocation. The log keeps either decision, in the second case as `dismissed_erasures`.

Dismissing all of the copies' changes was rejected on reasoning: after a real rollback, a `--trust-credentials` for another cause would readmit revoked tokens. A needless revocation can be undone.

**Cost.** A real rollback to before a restore from copies needs `--accept-branch` if a client was erased in between. Log entries have a new optional field.

**Open.** The status still reports a rollback, and `resume` repeats the rehearsal's other credential changes. A restore in another cluster or from copies, before that `resume`, repeats the erasure too.
No fix is possible there: the backup and the log are those of a real restore from copies, whose erasures must be repeated, and the original disks are not consulted.

**Tests.** `test_rehearsal_from_copies_with_the_real_admin_file_erases_no_real_client`, `test_erasure_in_accepted_copies_is_repeated`. `test_restore_after_a_rehearsal_with_the_real_admin_file_erases_no_real_client` is expected to fail.
