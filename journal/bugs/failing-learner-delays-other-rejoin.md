# A node whose etcd could not run delayed another node's replacement

**Found by** an independent tester (a model) who tested the core.

**Symptom.** Two of five nodes started on empty disks, one of them too small for etcd. The other was ready after 43 to 102 s instead of 3.

**Cause.** The failing node kept its learner, which is the lock, and at each retry removed it and at once added another. Each new id reset the waiting node's timeout.

**Fix.** A node removes its learner as soon as etcd has exited, so the lock is free during its diagnosis and its backoff.

**Test.** `test_node_whose_etcd_fails_holds_no_learner_between_its_attempts`.
