# One read on a frozen disk stopped the whole node

**Found by** an independent tester (a model) who recorded clients' requests under faults.

**Symptom.** During an `fsfreeze`, one `GET /model` left uploads and `/healthz` without an answer until the thaw.

**Cause.** SQLite queries ran on the event loop. Even a reader writes to the mapped `-shm` file.

**Fix.** `ledger/lookups.py` runs them on four threads of their own, with a timeout of 2 s. The exports' file operations moved to threads too. On a
thread, a lookup races with the checkpoint, so it reads the recent changes, the unsynced ones and the database in the order in which rows move, and is
repeated if the history gap closed meanwhile. A retry of a client's latest upload needs no lookup.

**Test.** `tests/server/test_separate_failures.py`: `test_node_answers_while_reads_of_its_database_hang`.

**Cost.** A model read has one more handover to a thread. A sync has none. `/metrics` still calls `statvfs` on the loop, which a freeze does not
block.
