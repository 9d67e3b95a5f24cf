# A damaged write-ahead log made one ledger diverge

**Found by** an independent tester (a model) who tested the ledger.

**Symptom.** After a crash and one flipped bit in `ledger.sqlite-wal`, the node was `ready`, and three quarters of its models had another lineage on the other nodes.

**Cause.** SQLite drops the log from the bad frame on, and lays the earlier frames over a database that has the later ones already. The cluster's row was then older than
many clients' rows, and each passed its checksum. The replay took their uploads for duplicates and assigned other upload ids.

**Fix.** A loaded checkpoint with an upload, a client or a federation from after its position is damaged. An imported client keeps its source's round id, so only its
uploads are checked. Whatever this misses changes an outcome, and so the digest ([histories.md](histories.md)).

**Test.** `test_checkpoint_with_rows_of_a_later_one_is_damaged`, `test_node_that_assigns_other_upload_ids_stops_and_is_rebuilt`.
