# A node that was restored over its crashed directory served old versions

**Found by** an independent tester (a model) of the core. Release 0.3.0 has it too.

**Symptom.** One of three nodes crashed while the cluster was idle, and an earlier copy was put over its directory with `cp -a`. It became `ready`, served version 2 to a client that had 7, and accepted a revoked token.

**Cause.** A copy from a clean stop has no `ledger.sqlite-wal`, so that of the crash stayed, and SQLite laid it over the old file. The cluster's row, with the position and the digest, was then current, and the clients' rows were old.
The existing check found only rows that are [newer than the cluster's](damaged-wal-diverges-ledger.md).

**Fix.** The cluster's row holds the sum of the clients' last round ids and the federations' generations. A file with another sum is damaged: the node copies a peer's, and a single node refuses to start.
Leaving an empty write-ahead log at each stop was rejected at first, and [added later](leftover-wal-hides-history.md).

**Cost.** Each checkpoint visits every client. A checkpoint of an earlier release has no sum, and earlier commits cannot read the new row, also in a snapshot.

**Test.** `tests/ledger/test_divergence.py`: `test_copy_below_the_write_ahead_log_of_a_later_crash_is_damaged`.

The fix first kept version 6, so that `1bf1886` would have taken the longer row for damage. `ledger.sqlite` and the peer protocol have version 7 for that reason. Log entries keep version 6.
