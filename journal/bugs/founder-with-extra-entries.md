# A copy with more entries than the other copies never became ready

**Found by** an independent tester (a model) who tested the core.

**Symptom.** Three nodes started from snapshots that were taken within a second. If the one with the last snapshot lost the first election, it never joined.

**Cause.** Its member had committed entries that the leader lacked, and Raft never replaces those. Only late disks were checked for that.

**Fix.** The [order of the starts](last-second-copy-loses-upload.md) lets no leader be elected without the most current copy. If that one's etcd is too late for it, the others go on. Its node then replaces the
member, once its log is ahead of the founders', it has not started for ten election timeouts, and the others have a quorum.

**Test.** `test_copy_with_extra_entries_is_replaced_if_the_other_copies_start_without_it`.
