# A cluster without an archive grew without a word about old quorums

**Found by** the project's own review.

**Symptom.** After a growth, an isolated minority on snapshots from before it acknowledges uploads that are lost.

**Cause.** Without an archive, it has the state of a cluster that never grew: see [resizing](../resize.md#an-old-quorum-after-a-growth).

**Fix.** `cluster resize` grows such a cluster only after the operator's `--no-archive`, here or in `cluster init`. An old quorum that a later node can reach [no longer serves at
all](old-node-acknowledges-before-exit.md).

**Limits.** The loss remains for an operator who has made that statement, and the HTTP call does not ask for it.

**A second reading.** Another developer (a model) looked for a fix and found none. The snapshots precede the growth, so nothing that the growth records is on them, and an offline client has learned nothing either.
A confirmation after each start of all nodes would cover it, but would stop every cluster without an archive after a power loss, and would miss snapshots with memory.

**Tests.** `tests/server/test_restored_generations.py`. The remaining loss is an expected failure in `tests/server/test_old_quorum.py`, where a test used to assert it as right.
