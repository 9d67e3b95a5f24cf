# Counters left the client

**Found by** the project's own review, and reproduced by an independent tester (a model) who tested the clients.

**Symptom.** A leaf `sample_count` could be read back from the cluster. A variance named `norm.var` decided the neighbors.

**Cause.** Integer tensors were exchanged like any other, and running statistics are known only by their names.

**Fix.** Both adapters keep counters in the state directory. To a federation that has one they upload the value that it already holds. Integer tables stay shared, since clients may get them from the initial parameters.

**Still open.** With the plain `Client`, statistics under unlisted names count toward similarity. The pattern also defines the `int8` layout and the stored sketches, so extending it needs a version in each federation's definition. That was not attempted (`test_running_variance_under_another_name_does_not_count_toward_similarity`).

**Test.** `test_counters_never_leave_and_survive_a_restart`, `test_counters_and_keys_never_leave_and_survive_a_restart`.
