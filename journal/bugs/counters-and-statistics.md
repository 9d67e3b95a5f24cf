# Counters left the client

**Found by** the project's own review, and reproduced by an independent tester (a model) who tested the clients.

**Symptom.** A leaf `sample_count` could be read back from the cluster. A variance named `norm.var` decided the neighbors.

**Cause.** Integer tensors were exchanged like any other, and running statistics are known only by their names.

**Fix.** Both adapters keep counters in the state directory. To a federation that has one they upload the value that it already holds. Integer tables stay shared, since clients may get them from the initial parameters.

**Statistics with the plain `Client`.** The pattern of names defines the `int8` layout, so the sketch now has its own, smaller set of tensors. `attention/statistics.py` leaves out a positive vector `var` with its `mean`, and
any layer that starts as two vectors of ones and two of zeros. They are checked for outliers like listed statistics, also within `int8` blocks. Stored sketches [still contain them](upgrade-changes-the-projection.md) until each client's next upload;
in the test the weights are right in the third pass after the upgrade (`test_running_variance_under_another_name_does_not_count_toward_similarity`).

**Still open.** A lone vector of ones under another name may be a trained gain, such as a multiplier per product, and leaving that out would hide real differences. Deciding by each upload's values would compare
different tensors for different clients. A logarithmic scale still leaves a distance of 7.8 for the variances, against 4.5 for the kernels (both derived) (`test_lone_variance_under_an_unknown_name_does_not_count_toward_similarity`).

**Test.** `test_counters_never_leave_and_survive_a_restart`, `test_counters_and_keys_never_leave_and_survive_a_restart`.
