# `FedkinDiskFull` stopped firing when the node restarted on its full disk

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** After the restart the node was `joining`, and `fedkin_disk_full` was 0.

**Cause.** `joining` took precedence, and a node whose etcd cannot run never leaves it. Free space was measured only after the join.

**Fix.** The metric no longer follows from the state, and `monitor_disk_space` runs from the start. Letting `disk_full` take precedence over
`joining` was tried first. A starting node then claimed a state in which it serves reads, and refused them.

**Test.** `test_full_disk_is_reported_before_the_node_has_joined`.
