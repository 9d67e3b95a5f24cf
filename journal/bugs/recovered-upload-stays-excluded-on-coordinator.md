# An upload that was readable again stayed no neighbor on some nodes

**Found by** an independent tester (a model) of the core, by reading. It is shown in a test, not on a running cluster.

**Symptom.** Above five nodes, an upload is lost for a while, as when several disks are unmounted. A node whose blend met it never chooses that client again, until the client uploads.

**Cause.** A coordinator excludes an input that a holder reports as lost. Only a node that lacked its own fragment tried the upload again, so a coordinator with an intact fragment never did.

**Fix.** Every 30 s a node tries to read the uploads that it has excluded. Letting the exclusion simply expire was rejected: after a real loss, blends would keep failing on the same inputs.

**Test.** `tests/server/test_holder.py`: `test_upload_that_only_another_node_reported_lost_is_a_neighbor_once_it_is_readable`.
