# A node served another cluster's ledger

**Found by** an independent tester (a model) who followed up suspicions about the core.

**Symptom.** After `etcd/` was deleted from another cluster's data directory, the node applied the new log to the old state. The old token worked, and the valid one got
401.

**Cause.** Only `etcd/membership` named the cluster.

**Fix.** A node serves and exports only after comparing its digest with its peers' ([histories.md](histories.md)). It exits, and its next start moves the file to
`damaged/`.

**Test.** `test_ledger_of_another_cluster_is_never_served`.
