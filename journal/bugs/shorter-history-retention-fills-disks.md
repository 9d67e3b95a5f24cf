# A shorter `history_retention_s` filled every disk for good

**Found by** an independent tester (a model) of the ledger.

**Symptom.** With 40 MiB of history and 20 MiB free, all disks dropped to 0 bytes, every checkpoint failed, and no node served after a restart.

**Cause.** One transaction deleted all expired rows. With `secure_delete`, the write-ahead log takes every freed page. The checkpoint repeated that
transaction for ever.

**Fix.** `HistoryCleanup` marks and deletes after the checkpoint, in transactions of 256 rows, and in smaller ones after an error for a full disk. It
also removes the rows of deleted federations. After such an error the log is checkpointed, because with under 4 MB free it never reaches the size at
which SQLite reuses it. A start truncates the log, which gives back the space that 0.3.0 has filled.

**Test.** `tests/ledger/test_cleanup.py`. The log reached 28.7 MB without the fix, and stays below 8 MiB.

## A consequence that had to be handled

Marking can now lag. A snapshot leaves out the uploads that its sender has marked, and a history page had only those that its sender had marked, so a
receipt could have been in neither. A page now has all receipts of its range.

**Cost.** An expiry takes one more synced transaction for each 256 rows, and a checkpoint waits for up to about 0.25 s of them. An import under a
deleted federation's name still deletes that one's remaining rows at once.
