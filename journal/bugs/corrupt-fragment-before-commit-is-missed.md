# A fragment that was found corrupt before its commit was not repaired

**Found by** an independent tester (a model) of the storage, by reading. It is shown in a test, not on a running cluster.

**Symptom.** A node counts as a holder of an upload that it lacks, until its next scan, and reports no backlog.

**Cause.** A blend can read a fragment from the disk between its store and its commit. If it is corrupt, the node drops it and scans the ledger, which
does not list the upload yet. At the commit, `CatchUp.handle_upload` trusted the record, which names the node as a holder.

**Fix.** A node that has ever dropped a fragment looks up every new upload in its index.

**Test.** `tests/server/test_catch_up.py`: `test_fragment_that_was_dropped_as_corrupt_before_its_commit_is_copied`.
