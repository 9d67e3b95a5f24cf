# One node converted its data without a majority

**Found by** an independent tester (a model) of upgrades.

**Symptom.** A node of three converted data of 0.4.0 at once, and could not return to that release.

**Cause.** Only the check for data from before 0.3.0 waited for a quorum. The other took an unreachable peer for a stopped one.

**Fix.** A node converts once a majority has completed this release's handshake. Its own space is checked first: otherwise nodes that exit for lack of space could leave the last one waiting.

**Tests.** `tests/compatibility/test_upgrade_order.py`.
