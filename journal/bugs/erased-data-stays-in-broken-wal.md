# Deleted data stayed in etcd's leftover files

**Found by** an independent tester (a model) who checked the project's assumptions against its dependencies' sources.

**Symptom.** After a torn write, `wal/*.wal.broken` held a deleted federation's parameters at `purge_finished`.

**Cause.** etcd copies a log file before it repairs it, and never deletes the copy. An interrupted snapshot or defragmentation leaves a whole database in `snap/`.

**Fix.** The purge lists such files first, and deletes them after the member has replaced its log files and its database. Deleting them at once could remove a snapshot that etcd is receiving.

**Test.** `test_purge_removes_the_files_that_etcd_leaves_behind`.
