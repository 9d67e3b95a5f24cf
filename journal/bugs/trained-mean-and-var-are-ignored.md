# A fix left trained tensors named `mean` and `var` out of the distance

**Found by** an independent tester (a model) of the weights' fixes.

**Symptom.** In a factor analysis, two groups with different means were averaged: an RMSE of 1.4 instead of 0.06.

**Cause.** [The fix for running statistics under other names](counters-and-statistics.md) took every positive `var` and its `mean` for statistics. The JAX adapter had [the same mistake](jax-trained-mean-not-compared.md).

**Fix.** A variance must belong to a layer, and its mean counts only beside a scale or bias.

**Cost.** That fix still ignored a layer's trained vector `var`, [until it was narrowed](trained-variance-is-ignored.md).

**Test.** `test_trained_mean_beside_a_variance_counts_toward_similarity`.
