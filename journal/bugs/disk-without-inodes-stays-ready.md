# A node that could create no file stayed `ready`

**Found by** an independent tester (a model) who tested the ledger.

**Symptom.** A file system without inodes stored nothing more. The status exited with 0, and after another node was stopped all uploads were refused.

**Cause.** `is_full` compared only free bytes. Failed checkpoints were only logged.

**Fix.** No free inode counts as no capacity. After any `ENOSPC` or `EDQUOT` the store is full until a temporary file can be allocated, since `statvfs` does not
show every quota, and a full node is sent no write that could prove otherwise. A node whose last checkpoint failed is `disk_full` too.

**Tests.** `test_store_is_full_while_the_file_system_refuses_despite_free_bytes`, `test_node_whose_checkpoints_fail_is_not_ready`.
