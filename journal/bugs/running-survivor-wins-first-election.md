# A node that kept running could win the first election of a history of copies

**Found by** a developer (a model), with a test that was meant to guard another change.

**Symptom.** Two nodes started from copies while the third kept running. In one run of three, they then had an entry from after the copies.

**Cause** (inferred from the code; the logs were not kept). The founders raise their Raft term only after their first election, and the survivor takes up to a second to see them and exit. In that second its member has the longest log.

**First fix.** A founder started etcd only once no node of another history answered, or after 10 s. But copies kept their etcd cluster id, so a survivor's member was still heard if its
node was frozen or could not reach a quorum of founders. On etcd 3.6 the leader then panicked and restarted.

**Fix.** Before each start of etcd, a member of a history of copies derives its cluster id from the history's id ([wal-edits.md](wal-edits.md)). etcd rejects every message with
another one, in both directions. The wait is removed.

**Test.** `test_members_of_copies_reject_the_messages_of_a_surviving_member`, `test_second_restore_of_a_majority_does_not_join_the_survivor_of_the_first`.
