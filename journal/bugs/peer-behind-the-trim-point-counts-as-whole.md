# A node gives up a suspected ledger for a peer that is behind the trim point

**Found by** an independent tester (a model) of the core, by reading. **Open.**

**Symptom.** Node 2 of three is down until the log is trimmed beyond it. The others stop, node 2 starts, and node 0 starts with intermittent read errors. It moves its intact ledger to `damaged/`.
If node 1 does the same, no node can send a snapshot, and the current ledgers exist only in those directories.

**Cause.** A node [gives up a suspected file](intermittent-read-errors-discard-ledgers.md) if a peer has opened a ledger without a gap. The peer learns that it is behind the trim point only from etcd,
which has no quorum before the asking node has started.

**Considered, and not built.**

- Counting only a peer that has reached the log. It cannot without a quorum, so two nodes with torn pages could no longer recover from the third.
- Comparing the peer's position with the node's own. That is in the suspected file, and a usable peer is often somewhat behind it.
- Saving a bound of the trim point outside the ledger on every node, and sending positions in the check. That should work, but needs a new file that is synced before each trim.

**Test.** `tests/known_issues/test_trimmed_peer.py`.
