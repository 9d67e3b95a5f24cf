# A damaged index made a node answer `expired`

**Found by** the review of the known limits, and shown by an independent tester (a model) of the ledger.

**Symptom.** After one flipped bit in a unique index of `ledger.sqlite`, a retry got 410 on that node and its receipt on the others. A flipped key could also
lead to the receipt of another sequence, because SQLite does not compare a row with the index entry that found it.

**Cause.** A lookup that found nothing was taken for an expiry.

**First fix.** SQLite's integrity check at the start. It takes too long for a large file, so it stopped at 256 MiB, and it does nothing for a running node.

**Fix.** A node that misses the row of a used sequence or version asks its peers, and answers `expired` only if a quorum lacks it. If a peer has it, the node
checks whether its own table has the row while the index does not. That proves damage, and the node replaces its file. Otherwise the peer only deletes later,
and its row is the answer. A row from the index is compared with the key that was asked for.

**Rejected.** Proving each expiry from the horizons needs a stored bound for each client, which snapshots, imports, erasures and the gaps of a restore must all keep
right. A mistake there would call an intact file damaged on every node at once. A second index would have to be built over 70 GB during the upgrade.
A scan of the table for each miss takes minutes at that size.

**Open.** A one-node cluster has no peer to ask.

**Cost.** An answer `expired` for a receipt or lineage takes one more round trip, and is a retryable error while no quorum has the whole history.

**Tests.** `tests/ledger/test_history_damage.py`: `test_damaged_index_that_no_start_has_checked_hides_no_row`, `test_row_has_expired_only_if_a_quorum_lacks_it` and
`test_index_that_leads_to_another_upload_gives_no_wrong_receipt`.
