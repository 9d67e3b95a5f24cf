# A shortage of descriptors stopped the node

**Found by** an independent tester (a model) who reviewed the code.

**Symptom.** The node exited with `unable to open database file`.

**Cause.** Each new thread opens its own connection, and the catch-up let the error end the node.

**Fix.** A reader waits for up to 60 s for SQLITE_CANTOPEN to end. Probing with `os.open` was rejected, because closing any descriptor of the file
drops SQLite's locks. A failed `open` of a segment now counts as a read error.

**Test.** `tests/ledger/test_integrity.py`: `test_lookup_waits_for_a_free_descriptor`.

Opening the event loop's reader at the start was tried and removed. It kept the write-ahead log from being deleted at a clean stop, and the loop [no
longer reads](frozen-disk-blocks-event-loop.md).
