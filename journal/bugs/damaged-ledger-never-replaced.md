# A flip in the first page of `ledger.sqlite` crashed every start

**Found by** an independent tester (a model) of the ledger.

**Symptom.** The node exited with `UnicodeDecodeError`, `no such column`, `readonly database` or `unsupported file format`, and never copied a peer's
file.

**Cause.** Only SQLITE_CORRUPT and SQLITE_NOTADB counted as damage.

**Fix.** The start checks the header's format bytes and compares the stored schema with the release's. Widening the list of error codes was rejected,
since those errors also have causes that affect all nodes at once. A flip in `user_version` still refuses the start: it cannot be told from a later
release's file.

**Test.** `tests/ledger/test_integrity.py`: `test_file_with_a_damaged_header_or_schema_is_replaced`.
