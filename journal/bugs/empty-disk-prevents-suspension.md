# An empty disk kept a restored cluster from being suspended

**Found by** an independent tester (a model) who tested the ledger.

**Symptom.** Two nodes started from copies, one of them slowly, and the third on an empty disk. Nothing was suspended: a version fell from 4 to 1 and a revoked token
worked.

**Cause.** The ledger counted reports of copies, and took the progress of any other node as proof that the history went on. An empty disk proves nothing.

**Fix.** The copies decide among themselves, before etcd starts, that they found a history. Whichever node serves first commits the suspension
([histories.md](histories.md)). Entries of earlier releases replay by the old rule.

**Test.** `test_copies_are_suspended_although_a_node_with_an_empty_disk_serves_first`.
