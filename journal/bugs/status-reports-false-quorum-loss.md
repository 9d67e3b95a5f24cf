# `cluster status` reported a lost quorum while uploads succeeded

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** With one node of five joining, one call in five exited with 1.

**Cause.** `has_quorum` described the answering node, and the command took the first answer.

**Fix.** `has_quorum` is true if any node in the view has a quorum, and the admin client tries the other endpoints before it accepts a view without one.
`fedkin_has_quorum` and the dashboard's `is_serving` still describe one node.

**Test.** `test_isolated_node_decides_neither_the_status_nor_the_end_of_the_audit`.
