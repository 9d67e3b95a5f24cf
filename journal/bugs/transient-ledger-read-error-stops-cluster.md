# Seconds of read errors made every node give up its intact ledger

**Found by** an independent tester (a model) of the core.

**Symptom.** Reads of `ledger.sqlite` failed with EIO for 5 s on all three nodes. Each exited, moved its file to `damaged/` at the next start, and waited for good for a
peer's. All three files passed the integrity check.

**Cause.** A running statement reports EIO as `SQLITE_CORRUPT`. The node took that for proof, and acted on its marker without reading the file again or asking
whether any peer had a ledger.

**Fix.** Such a report, and a failed integrity check, now only mark the file as suspected. At its start the node gives the file up at once if a peer serves in a quorum and has
the whole history. Otherwise it reads the file whole, and checks it in full. It exits with the cause if the read fails, and gives the file up only if the check fails
again after a successful read. A wrong checksum is still proof, since no failed read can produce one.

A node asks only after it has exited, so the last one to fail finds no peer that serves, and keeps its file. Asking for a quorum alone was the first draft: two rebuilt
nodes that are still copying the history have one, and the third would have given up the only complete history.

**Rejected.** Never giving up an unreadable file leaves a node with one bad sector down until an operator acts, which is the commonest kind of damage. Waiting for some
minutes first only moves the limit.

**Cost.** Without a quorum, such a start reads the whole file. A node with a bad sector stays down while the others have no quorum.

**Test.** `tests/ledger/test_ledger_read_errors.py`. The tester's case with errors on all three nodes passes too. The test stops one node instead, because the last node without a
quorum may never read its file again.
