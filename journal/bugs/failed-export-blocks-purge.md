# A failed export blocked every later purge

**Found by** an independent tester (a model) of the core.

**Symptom.** A partial file with an erased client's lineages stayed in `snapshots/`, and the purge stayed `pending`.

**Cause.** The file was deleted only after an error of SQLite, and its timer began only after success.

**Fix.** Any failure deletes it. If the writing thread still runs, it deletes the file when it ends.

**Tests.** `tests/cluster/test_snapshot_senders.py`.
