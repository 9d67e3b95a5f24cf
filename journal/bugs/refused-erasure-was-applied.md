# An erasure that got 503 had revoked the client

**Found by** an independent tester (a model) who followed up leads in the operator's tools.

**Symptom.** The API promises that only a 504 may have been applied.

**Cause.** A read barrier after the first commit raised its own error.

**Fix.** Every failure after a commit is an unknown outcome, also in a phase change. See [the explanation](../late-changes-and-branches.md#a-late-request) for the alternatives and costs.

**Test.** `test_erasure_that_fails_after_its_revocation_has_an_unknown_outcome`.
