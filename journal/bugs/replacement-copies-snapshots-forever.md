# A replacement with a slow snapshot never joined

**Found by** an independent tester (a model) of resizes.

**Symptom.** The log was trimmed past each snapshot before it was installed.

**Cause.** The trimmer waits for nodes that copy a snapshot, but saw only the old machine of a replaced node.

**Fix.** It also reads [the standby's status](standbys-were-invisible.md).

**Tests.** `tests/server/test_trimming.py`.
