# `int8` rounded the running variances of Flax NNX to 0

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** 29 of 32 variances were 0 after one sync.

**Cause.** The pattern for running statistics lacks NNX's names, and is part of the format.

**Fix.** `export_parameters` gives the `mean` and `var` of one layer the prefix `batch_stats.`, unless they are `nnx.Param`. The adapter maps either name.

**Still open.** An existing federation keeps its names and encoding, so there the adapter only warns (`test_variance_is_exact_in_an_int8_federation_of_an_earlier_export`).

**Test.** `test_running_statistics_with_the_names_of_nnx_are_exact_in_int8`.
