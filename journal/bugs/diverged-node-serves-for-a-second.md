# A diverged node serves until its next comparison (open)

**Found by** the project's own review, and listed as a known issue. Only a node with a patched rule has shown it.

**Symptom.** A node whose rule writes another state answers from it for up to a second.

**Cause.** Nodes compare their digests once a second, not before each answer.

**Attempt.** After its handler, each authorized request waited for a comparison at the present position, and all waiting requests shared one. The patched node then refused the read of the test.

| Three nodes on three shared cores, 1,000 parameters, three runs each | Before | With the comparison |
|---|---|---|
| Syncs per second of 16 clients | 524 to 534 | 342 to 382 |
| CPU time of the nodes for each of them | 3.1 to 3.2 ms | 4.6 to 4.9 ms |
| Median of one client's syncs | 12.5 to 12.6 ms | 12.6 to 14.5 ms |

**Why it was not kept.** It does not close the window. A comparison to which no peer replies has no verdict, and a stale read has no peer at all. Answering then leaves the bug. Refusing makes each answer depend on the event loops of f peers,
for up to two calls of 3 s, where a client is promised an answer in 5 s. That variant was not run under faults.

**Not tried.** Waiting only after entries that change a client outside a round. It would cost syncs nothing, has the same choice to make, and misses a divergence in a round.

**Test.** `test_diverged_node_gives_no_other_answer_than_its_peers`, which is expected to fail.
