# An added node kept the history of an abandoned timeline

**Found by** an independent tester (a model) of resizes.

**Symptom.** A single node was restored while one added machine ran. After the next resize, that machine differed from the others in 119 of 182 answers.

**Cause.** A digest counts as confirmed if f peers have it, since the node's own vote completes the quorum. With one node f is 0, but an added machine has no vote. So it applied the new
timeline's entries to its old state, unnoticed.

**Fix.** It needs node 0's digest. It exits on a difference, and its next start copies the ledger.

**Rejected.** A timeline id in each read of the log. The digest already covers that, and every other divergence.

**Tests.** `tests/server/test_restored_generations.py`.
