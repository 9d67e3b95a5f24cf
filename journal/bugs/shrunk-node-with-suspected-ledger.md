# A node that had shrunk to one could not start after a read error

**Found by** an independent tester (a model) of resizes, by reading.

**Symptom.** Each start raised `ValueError`.

**Cause.** The running process still counted three nodes, and left the marker of a suspected ledger. The next start asked its peers, with a thread pool of size 0.

**Fix.** The pool has one thread for each node.

**Tests.** `tests/server/test_resize_races.py`.
