# A crash at the end of etcd's quota alarm shifted one member's log

**Found by** an independent tester (a model) who read etcd's source.

**Symptom.** At one Raft index the revisions were 1063, 268 and 268. All nodes were `ready`, and each retry on the first got another round id.

**Cause.** etcd 3.4 saves the end of an alarm without its applied index. The restarted member replayed, without the alarm, the appends that all members had rejected.
Nodes trusted the revisions of one member.

**Fix.** A member is compared with the others after each start, and replaced if a quorum differs ([histories.md](histories.md)).

**Test.** `test_member_that_skips_entries_at_its_start_is_replaced` shifts a member the other way, which needs no timing. The comparison is the same for both directions.
