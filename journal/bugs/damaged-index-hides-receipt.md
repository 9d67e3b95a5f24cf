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

**One node** has no peer to ask, so every node also checks a miss in its own file, whatever the file's size (`verify_row_is_absent`):

| Damage | Check |
|---|---|
| A key or row id in the index | A binary search that it has misled ends beside that entry. Both neighbors of the missing key are compared with their rows |
| A page's cell count, or a pointer to a child | It hides consecutive entries. If they end within the client's, the table has one of them shortly before the client's next visible row, and 262,144 rows are read backwards from there |
| The same, up to the client's last entry | The client's latest row, which the state has, must be in the index exactly if it is in the table |
| The table's own tree, which hides an input | A receipt outlasts the lineages that list it. One node answers `expired` only for a lineage below the history horizon |

After a real expiry the client's next row is near the start of the table, so the scan is short. The first version returned at once if a second search found the key. A flipped
child pointer then led into the index of the other table, which has the same keys, and the row passed for present and for expired at once.
All 32,768 single flips in the two indexes of a file with two levels gave the right row or an error, with a scan of two rows.

**The whole table.** On one node, a damaged page header could still hide a row that was over 262,144 rows before the client's next, or had filled a gap after it. SQLite has no check of a single page, and a scan
without a bound had been rejected because it outlasts the request. But it need not end within it: the request gets a retryable error, the thread goes on, and the retry finds the result (`ledger/database/absence.py`).
Lineages are in the order of their versions, so their scan ends at the client's next. A missing receipt takes the whole table: 2.6 s for 2 million cached rows on busy cores (`experiments/ledger_state/measure_missing_row.py`), so about 95 s for 72 million.
A periodic `integrity_check` would only bound the time of the wrong answer. A stored highest deleted sequence proves nothing, since pinned receipts are deleted out of order. History with block checksums would make the scan unnecessary.

**A bound for receipts.** During that scan every other miss, of a lineage too, waited 1 s in one of the four threads that also serve hits, and then failed. Only an upload that filled a gap can follow the client's next
sequence in the table, so the state now has the highest such sequence (`Client.max_late_sequence`). Above it the scan ends at the client's next receipt. That one superseded a deleted receipt, so it is older than the retention, and near the table's start.
In the same 2 million rows that took 1.8 ms, against 653 ms for the whole table on idler cores. A scan of one step needs no lock, and a long one is refused at once while another runs.
`gap_start` alone cannot give the bound: the receipt that skipped the sequence may be deleted already. An upload id instead of the sequence would need a conversion in each import.
The whole table is still read for a sequence from before the client's first upload to 0.5.0, one up to a filled gap, and a client without a later receipt. Rows of a federation with a longer retention lengthen the scan.

**Cost.** An answer `expired` for a receipt or lineage takes one more round trip, and is a retryable error while no quorum has the whole history.
The local check took 1 ms in a table of 400,000 cached rows, and 0.12 s for a client without any row.

**Tests.** `tests/ledger/test_history_damage.py`: `test_damaged_index_that_no_start_has_checked_hides_no_row`, `test_row_has_expired_only_if_a_quorum_lacks_it` and
`test_index_that_leads_to_another_upload_gives_no_wrong_receipt`. For one node: `test_damaged_index_of_a_running_single_node_hides_no_receipt`,
`test_flipped_bit_in_a_unique_index_hides_no_row`, `test_damaged_page_header_hides_no_row_of_a_client_that_syncs_rarely` and `test_single_node_answers_expired_only_for_a_lineage_that_is_old`.
