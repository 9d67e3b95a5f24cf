# One refused request with nested JSON broke every later revocation

**Found by** an independent tester (a model) of the changes to access. [A fix](revocation-reaches-tokens-of-a-namesake.md) caused it.

**Symptom.** After a refused `POST /v1/tokens` whose body was nested about 970 levels deep, revocations failed, or the nodes hung or exited.

**Cause.** A ledger rule decoded the `details` of audit entries, which a sender chooses, and got a `RecursionError`.

**Fix.** It finds the name with a regular expression. Catching the error would have been worse: it depends on the depth of
each node's stack, so nodes could have diverged.

**Test.** `test_nested_body_of_a_refused_creation_does_not_affect_a_revocation`.
