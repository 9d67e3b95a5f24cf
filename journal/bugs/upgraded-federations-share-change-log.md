# Staging's erasure was applied to production

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** Two upgraded federations of one name shared a log, and the advised `resume` erased production's client.

**Cause.** Federations of 0.2.0 have an empty origin, so they matched each other.

**Fix.** A federation's first branch is its cluster. See [the explanation](../late-changes-and-branches.md#branches) for the alternatives and costs.

**Test.** `test_federations_without_an_origin_can_share_a_log`.
