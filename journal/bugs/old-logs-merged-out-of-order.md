# Two logs of 0.2.0 were merged out of order

**Found by** an independent tester (a model) who followed up leads in the operator's tools.

**Symptom.** `resume` revived a replaced token and erased later uploads.

**Cause.** Whatever followed the backup's token in the concatenated list counted as later.

**Fix.** Order is proven only within one log, and only if the times agree. See [the explanation](../late-changes-and-branches.md#entries-of-020) for the alternatives and costs.

**Test.** `test_changes_of_release_0_2_0_are_repeated_only_if_their_order_is_proven`.
