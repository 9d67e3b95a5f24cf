# One bad index entry spread through snapshots until an upload was gone

**Found by** an independent tester (a model) of the ledger.

**Symptom.** A bit flipped in the index `retained_uploads` of one node. Each node that copied its snapshot lacked a row, never fetched the bytes, and
became `ready`. After three replacements the upload was unrecoverable.

**Cause.** Snapshots, the repair scan and the collection all took that index for the list of retained uploads. Row checksums cover neither indexes nor
key columns.

**Fix.** All three use `list_verified_ids`, which requires that the index and the table agree on the ranges that the state retains, and then fetch the
rows by id. A sender checks its snapshot's checksums and key columns, and so finds its own damage. A file up to 256 MiB gets `integrity_check` at each
start. A node that lacks the row of a latest upload, as 0.3.0 could leave it, writes it again from the client's state.

**Test.** `tests/ledger/test_integrity.py`: `test_flipped_bit_deletes_no_retained_fragment_and_reaches_no_snapshot` flips a bit in every used byte of
the index and of the table, and `test_latest_upload_whose_row_an_earlier_release_lost_is_retained_again`.

## What did not work

- The first version verified the index with a full scan, and then listed the uploads through it in pages. The test found both ways in which that
  fails. A flipped key leaves the scan right but misleads the seek, so two retained fragments were deleted. Another flip made the paging loop for
  ever, which explains an audit that the tester saw hang. The audit's paging now treats a step backward as damage.
- Comparing the key columns as bytes missed a flip that turned TEXT into BLOB. The type is compared too.
- A receiver that refuses a snapshot without the rows of all model inputs was rejected. If 0.3.0 has lost such a row on all nodes, no wiped node could
  ever rejoin.
- Inferring damage from a missing row was rejected. Imports, restores, erasures and merged gaps all leave rows out legitimately, and a wrong verdict
  would make every node discard its database at once. Each check compares two stored copies of one fact instead.

**Still open.** In a file above 256 MiB, or one that is damaged while the node runs, another index can hide a receipt or lineage on that node:
`test_damaged_index_of_a_large_database_hides_no_receipt`.

`test_snapshot_with_a_damaged_row_is_refused` damaged the sender and expected the receiver to refuse. It now requires both refusals.
