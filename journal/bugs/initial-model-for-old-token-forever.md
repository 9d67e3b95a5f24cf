# `/initial-model` accepted an invalid token without a time limit

**Found by** an independent tester (a model) who checked a record of requests against the promises.

**Symptom.** A node without a quorum had missed a revocation or a deletion, and still returned the initial parameters after 70 s, even with `max_stale_read_s = 0`.

**Cause.** Authentication waits for the ledger only if a token fails, and this route had no barrier of its own.

**Fix.** The route is linearizable. The dashboard's history and neighbor routes had the same gap for an erased client's lineages, and now need a barrier once `max_stale_read_s` has ended. The fleet views still answer the administrator from the local state.

**Cost.** The route needs a quorum. Clients save its result, so their stale reads do not depend on it.

**Test.** `test_node_that_missed_a_change_serves_nothing_to_the_old_token_once_the_command_returns`.
