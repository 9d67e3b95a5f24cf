# A bad sector in the ledger's first page or its write-ahead log kept a node down

**Found by** an independent tester (a model) of the core's fixes.

**Symptom.** Every start ended in a traceback, although the other nodes had a quorum. The same fault in another page was repaired in 5 s.

**Cause.** SQLite reports EIO as damage only inside a running statement. While it opens a file the code stays `SQLITE_IOERR_*`, and the check of the header raised `OSError`.

**Fix.** These are suspected damage too, under the rule of [transient-ledger-read-error-stops-cluster](transient-ledger-read-error-stops-cluster.md).

**Test.** `tests/ledger/test_ledger_read_errors.py`: `test_file_that_is_unreadable_at_the_start_is_replaced_beside_a_quorum`.
