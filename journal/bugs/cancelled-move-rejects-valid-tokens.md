# A cancelled move's destination answered 401

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** Clients that waited there got a permanent error for valid tokens.

**Cause.** The cancellation deletes the import, and a deleted federation has no valid token.

**Fix.** The name of an abandoned import gets a retryable refusal. See [the explanation](../late-changes-and-branches.md#a-late-request) for the alternatives and costs.

**Test.** `test_destination_of_a_cancelled_move_refuses_valid_tokens_retryably`.
