# A returning node overwrote a restored majority

**Found by** an independent tester (a model) who followed up suspicions about the core.

**Symptom.** Two of three nodes started from copies, or were bootstrapped again and restored, and acknowledged 25 uploads. The third returned on its own disk. All 25
were then 404 on every node, versions fell, and a revoked token worked.

**Cause.** Its member had the same ids as before, a higher term and more entries, so it won an election and its Raft snapshot replaced committed entries. The disk check
asked only whether the own disk was old.

**Fix.** Each history has an id that is compared before etcd starts, and the node exits with its disk unchanged. [histories.md](histories.md) has the design, and the
case of a node that never stopped.

**Test.** `test_later_disk_is_refused_unchanged_by_a_new_history`, `test_running_node_with_a_higher_term_overwrites_no_new_history`.
