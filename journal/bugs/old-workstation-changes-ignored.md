# The entries of a 0.2.0 workstation were ignored

**Found by** an independent tester (a model) who followed up leads in the operator's tools.

**Symptom.** A logged revocation and erasure were undone without a word.

**Cause.** They matched only federations without an origin.

**Fix.** They match by name. Since their order is unproven, `resume` names the clients and refuses. See [the explanation](../late-changes-and-branches.md#entries-of-020) for the alternatives and costs.

**Test.** `test_changes_of_an_old_workstation_are_not_ignored`.
