# Before `finalize`, a resumption refuses a readmitted client's training (open)

**Found by** an independent tester (a model) who recorded clients' requests under faults.

**Symptom.** In an upgraded cluster at level 1, a client was erased, readmitted, and read its model. After `suspend` and `resume`, its first upload got `model_replaced`. It trains once more.

**Cause.** At level 1 the version of an erasure is the client's `base_version`, which a resumption raises. Only level 2 stores it apart.

**Not fixed.** A client's row must not differ from that of 0.5.0 at level 1. The version in the restore mark would be right here, but it precedes an erasure that `resume` has repeated, and the two rows look alike.
Using it would admit training from erased data, which is worse. No code was tried.

**Test.** `test_resumption_before_the_finalization_keeps_the_training_of_a_readmitted_client` in `tests/transfer/test_previous_release_nodes.py` is expected to fail.
