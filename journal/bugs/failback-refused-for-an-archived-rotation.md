# A failback is refused for a rotation that the archive has

**Found by** an independent tester (a model) of the operator's tools. It is a regression against 0.5.0, which has no such check.

**Symptom.** An owner was suspended, and rotated a client before another cluster took over. Its `restore --from-archive --replace` was then refused, "only this copy has the changes", and so was its `resume`.
After a revocation that the other cluster had replaced, `resume` listed that revocation as staying, and readmitted the client.

**Cause.** A client stays in `overriding_client_ids` after its change is archived. Only the node's `_add_changes` asked the archive, and neither `check_removal` nor the command's list did.

**Fix.** `check_removal` accepts a credential that `find_archived_overrides` has found, and still compares the erasure and the partition. The command treats no client as overriding to which the node's plan gives another token.

**Tests.** `test_archived_rotation_during_a_suspension_does_not_block_the_failback` and `test_failback_lists_the_readmission_that_replaces_its_archived_revocation`.
