# A rehearsal from copies reached the real cluster through its admin file

**Found by** an independent tester (a model) who tested the operator's tools.

## Behind a load balancer: open

**Symptom.** The cluster directory was copied and given other addresses, as the manual said. `resume` with the copy's admin file printed "is active", and `client erase` erased the real client.

**Cause.** `cluster move` keeps the load balancer in the admin file, as a real node's move requires. The manual's procedure did not replace it.

**No fix in the code.** The procedure now does. A copy after `cluster move` equals, byte for byte, the real directory after the move of a real node, so no command can tell them apart,
and its requests never reach the copied nodes.

**Test.** `test_rehearsal_behind_a_load_balancer_erases_no_real_client` is expected to fail.

## With the real admin file: open

**Symptom.** Copies ran at the real addresses, and a client was erased in them with the real admin file, against the manual. On the original disks, the status said "ROLLED BACK", and `resume` listed and repeated the erasure.

**Cause.** The log and the disks are the same as after [a real restore that is followed by a rollback](rehearsal-from-copies-erases-real-client.md), where the erasure must be repeated.

**Not tried.** `resume` could refuse in both cases, and ask which it was. That needs a branch for each start from copies.

**Test.** `test_rehearsal_from_copies_with_the_real_admin_file_erases_no_real_client` is expected to fail.
