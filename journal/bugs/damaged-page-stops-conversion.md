# A damaged page stopped the conversion of the history forever

**Found by** an independent tester (a model) of upgrades.

**Symptom.** The node logged a warning every 5 s and stayed `ready`, with unreadable lineages.

**Cause.** Repairs go by the key ranges of pieces, and the earlier release's file is no piece.

**Fix.** After repeated failures, and only while a quorum of the others serves with the whole history, the node exits as with a suspected ledger. Its next start asks the peers again, and
copies the ledger. The number of failures grows with the node's index, so that two nodes do not exit together.

**Limits.** A single node has no peer, and keeps logging the failure.

**Tests.** `tests/compatibility/test_upgrade_order.py`.
