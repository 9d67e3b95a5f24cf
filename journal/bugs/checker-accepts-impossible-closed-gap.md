# The fault checker accepted conflicts where no gap could be closed

**Found by** an independent tester (a model) of the client library's fixes.

**Symptom.** After 63 higher sequences whose first attempt got no receipt, any false `sequence_conflict` of an uncommitted upload passed. Before [closed gaps had that code](old-gap-expires.md), none did.

**Cause.** The exception also counted attempts after the conflict, adjacent sequences, and those that a retry had committed before the next.

**Fix.** It requires 64 possible starts of ranges above the sequence, each sent before the conflict ended. It accepted all 4,327 conflicts in gaps that `add_sequence` closed in 30 random histories.
Since [a later check](../fault-testing.md#are-the-changed-tests-as-strict), those ranges must be able to exist together, and a refused upload starts none.

**Test.** The cases "conflict below too few gaps" and "conflict before the gaps" in `tests/faults/test_checker.py`. The permitted case now has 127 sequences, since its 63 could close no gap.
