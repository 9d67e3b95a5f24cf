# A resumed disk with extra entries acknowledged entries that it did not store

**Found by** an independent tester (a model) who rechecked the [resumption of late disks](late-copy-gives-up-needed-member.md). The tester's script fails on 0.3.0 too.

**Symptom.** Nodes 0 and 1 started from snapshots of a running cluster. Node 2 kept its disk, which had run 0.3 s longer, and resumed its member while node 1 was down.
It never became ready. With 300 extra entries it was worse: node 0 committed an append that only its own disk held.

**Cause.** Raft never truncates committed entries. A follower answers an append below its commit index with that index, without comparing terms.
The leader then counts it for all its own entries up to that index, and beyond it their logs never match. Disk versions rise once a second, so they do not show such a disk.

**Fix.** Each copy reads the term and index of its last entry from etcd's write-ahead log (`cluster/etcd/wal.py`). The history records the (f + 1)th lowest,
which every leader that the founders elect has at least. A late disk whose last term and commit index are above that pair does not resume.
It logs `etcd_member_not_resumed`, keeps its data, and gets a new member once the others have a quorum.
If fewer than f + 1 founders have a log, they cannot elect a leader alone, and there is no limit.

| Tried | Why not |
|---|---|
| Abandoning a resumed member that has not caught up when f + 1 others commit | It made node 2 ready, but left the false acknowledgements |
| Comparing indexes only | A deposed leader among the founders can have a long log that the others overwrite |
| The ledger's position, or etcd's applied index | Both are saved later than the commit index |

**Cost.** Such a disk cannot stand in for a founder that is down. If that founder is lost for good, the cluster must start from copies again.
A copied or late disk reads its last log segment of 64 MB once (not timed). The reader verifies no checksums.

**Test.** `test_late_disk_with_extra_entries_acknowledges_nothing_and_is_replaced`, `test_end_of_the_write_ahead_log_is_that_of_the_member`.
