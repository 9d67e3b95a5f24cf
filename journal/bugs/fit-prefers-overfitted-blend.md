# `fit` prefers a blend that has overfitted its validation rows (open)

**Found by** the maintainers, as a known issue of 0.5.0.

**Symptom.** With fixed rows and few clients, `fit` returns the latest blend although an earlier one was up to 1.6 times better.

**Cause.** The blend has trained on every fold, so its validation loss never rises.

**Attempt.** Holding rows out of the upload would break the promise that uploads are those of `sync`. So each fold got a shadow of the blend that never sees it:
`shadow' = blend' + w (train(shadow, other folds) - upload) + (1 - w) (shadow - blend)`, where `w` is the own weight. It is exact for a client without neighbors.
`fit` would return the earlier blend whose shadows had a significantly lower loss. That costs 5 passes a call and 6 stored models.

On the 96 generated fleets with fixed rows, at most 12 clients and no upload noise (numbers 0 to 29), the error relative to today's `fit` was:

| Choice | Geometric mean | Best fleet | Worst fleet |
|---|---|---|---|
| The earlier blend, at the usual margin | 1.056 | 0.63 | 3.30 |
| At twice the margin | 1.037 | 0.63 | 3.30 |
| The mean of it and the latest | 1.006 | 0.73 | 1.47 |

Regressions gained, up to what the best round allows. Classifiers lost. The likely cause, not checked, is that their held-out cross-entropy rises while their error rate still falls;
noise of the minibatches may also accumulate in the shadows. A fix that makes another kind of fleet clearly wrong is a new bug, so it was dropped.

**Test.** Expected failure: `test_blend_that_has_overfitted_the_rows_is_not_preferred`.
