# History that no node could read blocked erasures (the purge is open)

**Found by** the project's own review, and listed as a known issue.

**Symptom.** On a single node with a damaged file of receipts, every erasure in that federation got 503 until the file expired.

**Cause.** An erasure reads the receipts to find the client's uploads that current models have as inputs.

**Fix.** If all nodes are reachable and none is repaired, each model with a superseded input in the range of a damaged file is rebuilt, which its unreadable lineage needs anyway.

**Regression.** The first fix listed those inputs as the client's, and the ledger accepts no model with such an input. After a passing read error, a rollback made one of them another client's latest upload,
and its neighbors got no model. An independent tester (a model) of the changes found that. They are now in an `ErasedInputsRecord` of the same entry, which only marks the current models.

**Open.** The purge still fails, and the status says so: without the receipts, a sweep cannot tell the erased fragments from other clients' retained ones. Dropping the damaged rows would delete those, and turn a
passing read error into `expired`. That needs a statement by the operator and a replicated gap, which was not built. A declared gap would also have to keep `_was_never_applied` from reading a missing receipt as "never applied",
restore the receipts of latest uploads before the next sweep, and pass the checks of an export. `federation restore --replace` has all rows, and needs none of that.

**Tests.** `test_damaged_history_of_a_single_node_blocks_no_erasure` and `test_erasure_beside_unreadable_receipts_keeps_the_uploads_of_other_clients_usable`.
