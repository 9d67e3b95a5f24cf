# A node restored from a live copy answered `expired` for new lineages

**Found by** an independent tester (a model) of the ledger.

**Symptom.** `ledger.sqlite` was copied over 15 s while the node ran. Restored, the node became `ready` and answered 410 for 3 to 19 of 3,000
lineages.

**Cause.** The copy's pages date from different times. The disk check discarded only etcd's data.

**Fix.** A file that the disk marker shows to be a copy gets `PRAGMA integrity_check` before use, whatever its size, and is replaced from a peer if it
fails. Any file up to 256 MiB gets it at each start.

**Test.** `tests/ledger/test_integrity.py`: `test_copy_whose_pages_date_from_different_times_is_replaced` puts one old index page into a copy. The
tester's copies showed the bug only in 3 of 7 tries.

**Cost.** A restored node reads its whole database before it starts. A large file is not checked after a crash: SQLite's log makes that safe, and the
check would add the time of reading 73 GB to a recovery from a power loss.
