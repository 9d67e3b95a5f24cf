# A node that kept running could win the first election of a history of copies

**Found by** a developer (a model), with a test that was meant to guard another change.

**Symptom.** Two nodes started from copies while the third kept running. In one run of three, they then had an entry from after the copies.

**Cause** (inferred from the code; the logs were not kept). The founders raise their Raft term only after their first election, and the survivor takes up to a second to see them and exit. In that second its member has the longest log.

**Fix.** A founder starts etcd only once no node of another history answers, or after 10 s.

**Still open.** Copies keep their etcd cluster id, so a survivor's member is heard if its node is frozen or cannot reach a quorum of founders.
On etcd 3.6 the leader then panics and restarts. `test_members_of_copies_reject_the_messages_of_a_surviving_member` is expected to fail.

**Test.** `test_second_restore_of_a_majority_does_not_join_the_survivor_of_the_first`. Without the fix it fails only when the survivor wins the race.
