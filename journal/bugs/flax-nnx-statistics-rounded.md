# `int8` rounded the running variances of Flax NNX to 0

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** 29 of 32 variances were 0 after one sync.

**Cause.** The pattern for running statistics lacks NNX's names, and is part of the format.

**Fix.** `export_parameters` gives the `mean` and `var` of one layer the prefix `batch_stats.`, unless they are `nnx.Param`. The adapter maps either name.

An existing federation keeps its names and encoding. There the adapter saves the variances of each upload, and returns the client's own wherever the blend is below 1/8 of the tensor's largest
change, which is at least 8 steps. Larger ones are blended with the encoding's usual error, and the adapter still warns. I rejected keeping the whole tensors local: a trained `mean` and `var` beside a `bias` would no longer be shared.

**Test.** `test_running_statistics_with_the_names_of_nnx_are_exact_in_int8`, `test_variance_is_exact_in_an_int8_federation_of_an_earlier_export`,
`test_only_small_variances_of_an_earlier_export_are_the_client_s_own`.
