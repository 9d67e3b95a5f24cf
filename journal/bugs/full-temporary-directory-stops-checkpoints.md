# A full temporary directory stopped all checkpoints

**Found by** an independent tester (a model) who reviewed the code.

**Symptom.** With `TMPDIR` full and the data disks free, every checkpoint failed, and a restarted node stayed `repairing`.

**Cause.** SQLite spills a statement's journal to a temporary file above 64 KiB.

**Fix.** `temp_store = MEMORY` on the ledger and the embedded log. That also keeps deleted rows out of a directory that no purge covers.

**Test.** `tests/server/test_side_failures.py`: `test_node_creates_no_file_in_the_temporary_directory`.
