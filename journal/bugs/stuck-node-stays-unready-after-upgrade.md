# A node that 0.3.0 could not rejoin stayed unready after the upgrade (one case is open)

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Under 0.3.0, two of three nodes started from copies, and the third on its own later disk. After the upgrade the two served. The third reached its peers, but neither became ready nor logged a cause.

**Cause.** Its etcd member had committed an entry at an index where the leader's log has another term. Raft never replaces a committed entry, so the member rejected every append and never opened its client port.
If the terms are equal by chance, the member joins, and the comparison of ledgers rebuilds the node. The existing check for this needs `last_raft_entry`, which a history that began before 0.4.0 lacks.
The tester's etcd data was not kept; a reproduction with unequal terms has the same symptom.

**Fix.** In such a history, a member that has not started is replaced if, in 8 consecutive checks 2 s apart, it knows a later term than its log has, its log and snapshot files are unchanged, and the others commit without it.

**Cost.** A member that waits for its start reads the last segment of its write-ahead log every 2 s.

**Test.** `test_member_whose_committed_entries_conflict_with_the_leader_is_replaced`.

**Open.** If the later disk has the higher term, it can win an election. Then the copies reject its appends, and no node serves, under 0.3.0 and after the upgrade. The fix does not apply: a member is replaced
through a quorum, and there is none. Stop the node with the later disk until the others serve, and start it again; the test above does that.
That is [a limit](../cluster-limits.md).

**Failed attempt.** A member that stays the leader of one term and commits nothing could stop until the others serve. Its client port is closed, so only its write-ahead log shows that, and the log of a former leader
that restarts without a quorum looks the same. The rule would have stopped the only intact node of a cluster that has lost two disks. It was written, and dropped before a run.
