# A shrink to the surviving machines never ended

**Found by** an independent tester (a model) of resizes.

**Symptom.** With nodes 0 and 1 of five dead, a resize to the other three began with nodes 0, 1 and 2, and stayed in `joining`.

**Cause.** A shrink removes the highest indexes, and nothing checked that the step had a running quorum.

**Fix.** [Each step is validated](resize-steps-were-not-validated.md). With one spare machine the request succeeds, and without one it is refused.

**Tests.** `tests/cluster/test_resize_targets.py`.
