# Intermittent read errors made every node give up its intact ledger

**Found by** an independent tester (a model) of the core, with random errors of system calls. A page cache that holds the whole file would hide most such errors of a disk.

**Symptom.** For 6 s, 6% of the reads failed on all three nodes. Each moved its ledger to `damaged/`, and no node served again. One did so twice, which overwrote its intact file with the empty one.

**Cause.** Without a quorum, a node [took a failed check after a successful read for proof of damage](transient-ledger-read-error-stops-cluster.md).
Intermittent errors spare the few large reads of the whole file, and fail one of SQLite's many small ones each time.

**Fix.** The node gives up such a file only if a peer has opened a ledger with the whole history. It waits 20 s for peers that are starting too, and otherwise exits and keeps the file.
So the last node with a ledger keeps it. Requiring a quorum was rejected: two copies with torn pages could no longer recover from the third.

**Limits.** A peer that is behind the log's trim point counts until it has reached the log. If all others give up their files in that time, those stay in `damaged/`.

**Cost.** A node with a damaged page needs a second start if no peer opens its ledger within 20 s. If every peer has a history gap, it stays down until the operator moves the file away.

**Tests.** `tests/ledger/test_ledger_read_errors.py`: `test_intermittent_read_errors_discard_no_ledger_while_no_peer_has_one`.
`test_majority_with_damaged_pages_copies_the_ledger_of_the_remaining_node` covers the recovery that must keep working.
