# An erasure of 0.2.0 was repeated on later uploads

**Found by** an independent tester (a model) who followed up leads in the operator's tools.

**Symptom.** An upload that followed the erasure and the readmission was gone after `resume`.

**Cause.** Any erasure within 300 s before the backup counted as later.

**Fix.** An erasure is repeated only if it follows the backup's token. The backup's own erasure explains an earlier one. See [the explanation](../late-changes-and-branches.md#entries-of-020) for the alternatives and costs.

**Test.** `test_changes_of_release_0_2_0_are_repeated_only_if_their_order_is_proven`.
