# A rotation of 0.2.0 outranked a later revocation

**Found by** an independent tester (a model) who followed up leads in the operator's tools.

**Symptom.** A revoked token was valid after `resume`.

**Cause.** The rotation got the workstation's time, and the reported revocation had the time 0.

**Fix.** Old entries count only after the latest state that a cluster has reported. See [the explanation](../late-changes-and-branches.md#entries-of-020) for the alternatives and costs.

**Test.** `test_changes_of_release_0_2_0_are_repeated_only_if_their_order_is_proven`.
