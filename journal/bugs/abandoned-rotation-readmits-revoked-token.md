# Abandoned HTTP requests undid a revocation and a setting

**Found by** an independent tester (a model) who recorded clients' requests under faults.

**Symptom.** A paused node resumed, made a revoked token valid and shortened the retention again.

**Cause.** The requests named no state, and a disconnect cancelled nothing.

**Fix.** After it has read the state, a node drops a change whose connection is closed. Callers can also name the state. See [the explanation](../late-changes-and-branches.md#a-late-request) for the alternatives and costs.

**Test.** `test_request_without_a_precondition_is_dropped_once_its_sender_has_left`, `test_revocation_of_a_revoked_client_excludes_a_delayed_readmission`.
