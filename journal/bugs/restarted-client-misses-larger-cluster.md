# A client whose first call after a restore was `upload` did not learn a larger cluster

**Found by** an independent tester (a model) of the client library, by reading.

**Symptom.** After its restart it kept the node count of the lost cluster.

**Cause.** The status no longer named the restore, and it raised the version floor before any model could show the jump.

**Fix.** A jump of the version in the status counts like one in a model.

**Test.** `test_running_client_accepts_more_nodes_after_a_restore[True]`.
