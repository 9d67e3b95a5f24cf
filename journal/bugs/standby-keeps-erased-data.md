# A standby kept an erased upload

**Found by** an independent tester (a model) of resizes.

**Symptom.** The other nodes had purged it, and the status named no pending purge.

**Cause.** Collection, purge and scrubs began only when a machine acted as its node.

**Fix.** A standby starts them at once. A node's purge is finished only when both of [its machines](standbys-were-invisible.md) have finished.

**Limits.** The status lists no machine that a growth adds, nor the standby of a dead node. They purge like the others.

**Tests.** `tests/cluster/test_standbys.py`.
