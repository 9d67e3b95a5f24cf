# A copy from a node's last second lost an acknowledged upload

**Found by** an independent tester (a model) who tested the ledger, from a limit in the manual.

**Symptom.** One disk was replaced by a copy from under a second before a crash. Its member and a lagging one elected a leader, which overwrote the entry on the third.

**Cause.** The disk version rises once a second, so the copy passed the disk check. The marker that recognizes a copy was read only after the member had voted.

**Fix.** The marker is read first, and a copy never votes in the history that it was taken from ([histories.md](histories.md)). The cost is that a copy waits for a
quorum of the others.

**Still open:** a snapshot of the file system or machine keeps the marker. Advancing the version with each commit would put a synced write on f peers before every etcd
acknowledgement, inside etcd. Starting only the member with the longest log and f others would cover the case in which all nodes are up, but needs a parser of etcd's
write-ahead log on the path of every restart; it was not built. With the node that has the entry down, nothing can know of it.

**Test.** `test_copy_with_the_current_disk_version_does_not_vote`. The open case is `test_file_system_rolled_back_to_its_last_second_does_not_vote`, which is expected to
fail.
