# A hidden receipt of an input made a lineage `expired`

**Found by** an independent tester (a model) of the core's fixes.

**Symptom.** After one flipped bit in a row id of the table `uploads`, one node answered 410 for lineages that its peers returned.

**Cause.** [The confirmation by a quorum](damaged-index-hides-receipt.md) covered the lookup of a model, but not that of its inputs.

**Fix.** It covers both. The local check now fails whichever of the table and the index lacks the row.

**Test.** `tests/ledger/test_history_damage.py`: `test_input_that_one_node_lacks_does_not_expire_a_lineage`.
