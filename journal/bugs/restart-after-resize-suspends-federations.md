# A restart long after a resize suspended every federation

**Found by** an independent tester (a model) of resizes.

**Symptom.** Most of the added machines moved their directories before the switch. At the next restart of any node, the cluster counted as restored from copies.

**Cause.** The copies founded a timeline in the next log, which was empty. After the switch, nothing told that timeline from a restore.

**Fix.** A copy joins a pending target's log only after a read barrier on the current one. If the resize is still not sealed, the timeline's id gets the prefix `unused-`, and is no restore.

**Rejected.** A field in the timeline, which 0.5.0 would drop, so that equal timelines would differ. Cancelling the resize, which needs an operator. Trusting the loaded state without the
barrier: copies from before a seal must count as a restore.

**Limits.** A cluster that 0.5.0 has left in this state needs one `resume`.

**Tests.** `tests/server/test_restored_generations.py`.
