# History that no node could read blocked erasures (the purge is open)

**Found by** the project's own review, and listed as a known issue.

**Symptom.** On a single node with a damaged file of receipts, every erasure in that federation got 503 until the file expired.

**Cause.** An erasure reads the receipts to find the client's uploads that current models have as inputs.

**Fix.** If all nodes are reachable and none is repaired, each superseded input in the range of a damaged file counts as the client's. Those models are rebuilt, which their unreadable lineages need anyway.

**Open.** The purge still fails, and the status says so: without the receipts, a sweep cannot tell the erased fragments from other clients' retained ones. Dropping the damaged rows would delete those, and turn a
passing read error into `expired`. That needs a statement by the operator and a replicated gap, which was not built.

**Test.** `test_damaged_history_of_a_single_node_blocks_no_erasure`.
