# A layer's trained `var` was taken for a running statistic

**Found by** the project's own review of [an earlier fix](trained-mean-and-var-are-ignored.md). No release had it.

**Symptom.** `emission.var` was in no distance, so clients that differ only in it were averaged.

**Cause.** The [fix for `norm.var`](counters-and-statistics.md) left out every positive vector `var` of any layer.

**Fix.** It now needs a sign of normalization: a name with `norm`, `bn`, `running` or `moving`, or both a `mean` and a scale or bias in its layer. `normal.var` and `bnn.var` are no such names.

**The same mistake** took any layer of two vectors of ones and two of zeros for a batch normalization, as an independent tester (a model) noted. That layer now needs such a name too, and at most two vectors that are named as scales or biases.

**Cost.** The running variance of a layer with an arbitrary name and neither scale nor bias counts in the distance again, as in 0.3.0. So do statistics whose own names and layer's name are all unknown.

**Tests.** `test_trained_variance_of_a_layer_counts_toward_similarity`, `test_only_the_variance_of_a_normalization_is_a_running_statistic`, `test_layer_of_two_trained_scales_and_biases_counts_toward_similarity`.
