# `audit uploads` printed OK after checking a fraction of the uploads

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** With one node partitioned from its peers, 23 of 60 audits checked 30 or 66 of 200 uploads and missed a damaged one.

**Cause.** The audit must end under load, so it stops at a log position. It took that from `GET /v1/cluster`, a local read, which the partitioned node answered with its old position.

**Fix.** Each fragment report carries the position of its node after a read barrier, and the audit ends at that of its first report. Without one, as from an older node, it reads to the end.

Asking a node with a quorum for the status would not do: its position can lag too.

**Test.** `test_isolated_node_decides_neither_the_status_nor_the_end_of_the_audit`.
