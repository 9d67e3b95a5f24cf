# A node whose rule wrote another client state served it, and the status exited with 0

**Found by** an independent reviewer (a model) who tried whether levels can carry fixes of the state machine.

**Symptom.** With `apply_erasure` changed on one node of three, as by a release that forgets to gate a fix, that node served another model for good.

**Cause.** The running digest covered each record's verdict and a round's rows, but the written state of only four types of record. An erasure is "applied" whatever it writes.

**Fix.** From level 2, the digest covers every client that a record marks as changed: its token, partition, sequences, base versions, latest receipt and model. The mark already exists for the checkpoints, so a new rule cannot forget it
without also losing its write at a restart. The entry that raises the level covers all clients, because two releases have applied the entries before it. A node that differs from a quorum stops, and its next start copies the ledger, as before.

Level 1 keeps its digest, since nodes of 0.5.0 must compute the same one. So a difference that arises during a rolling upgrade is found only at `cluster finalize`.

| Rejected | Why |
|---|---|
| Hashing whole rows | They have fields that the migrations of earlier releases filled in at different positions on each node. A false difference on all three nodes is an outage |
| Reading each client through its Python view | A finalization with a million clients would stall the event loop for many seconds. The columns are hashed as arrays instead |

**Cost.** A round marks no client, so a sync costs one empty list for each entry.

**Tests.** `test_node_whose_rule_writes_another_client_state_stops_and_is_rebuilt` and `test_finalization_compares_all_clients`.
`test_promises_hold_through_a_rollback_and_an_upgrade[True]` runs the real 0.5.0 from the repository's history: it upgrades under load, returns, wipes nodes of both releases and finalizes, so it also shows that the two releases reach equal states.
