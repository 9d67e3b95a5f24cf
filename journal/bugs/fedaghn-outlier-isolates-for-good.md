# One large upload isolated `fedaghn` clients for good

**Found by** an independent tester (a model) who tested the weights.

**Symptom.** 59 passes after one upload that was 100 times too large, three other clients had no neighbor.

**Cause.** The rule's weights ignore distances, so the outlier was blended. The next gradient step took `p` to 1000, where all neighbors are dropped and the gradient is 0.

**Fix.** An upload over ten times as distant as both the median candidate and the initial parameters is no neighbor. A step at most doubles 1 + `p` and 1 + `q`, and learning does not raise `p` above 100.
The upgrade [resets states with a larger `p`](upgrade-resets-fedaghn.md).

My first bound was 0 for an untrained client with one candidate, which then got no neighbor. An existing test of the PyTorch adapter showed it. Such a client now drops nobody.

**Test.** `test_one_large_upload_reaches_no_other_model_and_isolates_nobody`.
