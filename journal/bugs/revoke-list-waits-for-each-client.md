# Beside a failed node, a list of revocations took 2 s for each client

**Found by** an independent tester (a model) who retested the fixes of the operator's tools.

**Symptom.** With one of three nodes down, the last of 40 tokens in one `client revoke` worked for 57 s instead of 2 s.

**Cause.** A regression of [the wait for plain HTTP callers](stale-model-for-old-token.md). Every request waited for the failed node, also that of a caller that polls `/v1/cluster/stale-reads` afterwards.

**Fix.** `AdminClient` passes `should_wait=0`. The route that it polls notifies the nodes in the same way. `is_logged` could not serve as the sign, since callers that do not poll pass it too.

**Cost.** None for the commands. A plain HTTP caller without the parameter still waits in each request.

**Test.** `test_change_without_should_wait_returns_while_a_failed_node_can_serve_stale_reads`.
