# A node that was behind passed the upgrade's space check without space

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** A node that had missed most uploads under 0.2.0 converted its ledger, stayed `disk_full`, and kept every node from deleting `fragments/`.

**Cause.** The estimate counted the uploads in the node's own old segments, but the catch-up writes all of the cluster's.

**Fix.** Before it converts anything, a node also asks its peers for their estimates, and checks the largest. It waits for a quorum, and then 3 s for the rest. Waiting nodes and
running ones both answer. Its own ledger and etcd member could not tell, since they lag as much as its segments.

The largest estimate is still too low if every node has missed a different part.

**Cost.** The first node of an upgrade from 0.1.0 or 0.2.0 opens no HTTP port until a quorum has been started.

**Test.** `test_node_that_has_missed_the_uploads_is_refused_by_the_size_of_its_peers`.
