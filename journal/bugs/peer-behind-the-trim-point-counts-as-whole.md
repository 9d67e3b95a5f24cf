# A node gives up a suspected ledger for a peer that is behind the trim point

**Found by** an independent tester (a model) of the core, by reading.

**Symptom.** Node 2 of three is down until the log is trimmed beyond it. The others stop, node 2 starts, and node 0 starts with intermittent read errors. It moves its intact ledger to `damaged/`.
If node 1 does the same, no node can send a snapshot, and the current ledgers exist only in those directories.

**Cause.** A node [gives up a suspected file](intermittent-read-errors-discard-ledgers.md) if a peer has opened a ledger without a gap. The peer learns that it is behind the trim point only from etcd,
which has no quorum before the asking node has started.

**Considered, and not built.**

- Counting only a peer that has reached the log. It cannot without a quorum, so two nodes with torn pages could no longer recover from the third.
- Comparing the peer's position with the node's own. That is in the suspected file, and a usable peer is often somewhat behind it.
- Saving the trim point only on the node that trims. The others would still give up their files.

**Fix.** Each node computes the position to trim, syncs it to `trim-bound.1`, and only then announces it in its heartbeats. The log is trimmed up to what a quorum has announced. A starting node counts only a peer at or beyond its own bound,
so a quorum keeps its files until a usable peer exists. An unreadable bound accepts no peer. It costs one small synced write in 5 s, and delays a trim by up to 5 s. One node writes none, since it must trim on a full disk.

A second quarantine overwrote the first, which could be the last intact ledger. Later ones now go to `damaged/2` and so on.

**Tests.** `tests/ledger/test_trimmed_peer.py`, `tests/server/test_trimming.py` and `test_quarantine_overwrites_no_earlier_one`.
