# Deep nesting raised `RecursionError`

**Found by** the project's own review, and shown by an independent tester (a model) of the HTTP server.

**Symptom.** An imported row with 5,000 nested arrays got a retryable 504. The same nesting, written directly to etcd, ended all nodes with a
traceback.

**Cause.** msgspec raises `RecursionError` while it skips unknown fields, and no caller expected that.

**Fix.** The row is invalid. For an entry that it cannot decode, a node exits with the position and the cause. It does not skip the entry: the
embedded log has no checksum and a later release may have written it, so skipping could lose acknowledged uploads. No request is known to commit such
an entry, since a node decodes each record before it appends it.

**Test.** `tests/ledger/test_integrity.py`: `test_deeply_nested_entry_or_row_is_invalid`.
