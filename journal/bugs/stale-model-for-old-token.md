# A node without a quorum served a stale model to an invalid token

**Found by** the project's own review, and reproduced by an independent tester (a model) who checked a record of requests against the promises.

**Symptom.** After `revoke`, `rotate` or `delete` had returned, a node that had missed the change served the old token for up to 60 s.

**Cause.** A node that is cut off cannot tell whether the others are down or have committed a change. So either it serves no stale read, or the change is not complete until its window has ended.

**Fix.** The window is a lease. It begins with the node's last committed progress report, which states its `max_stale_read_s`. `GET /v1/cluster/stale-reads` asks each node whose lease is open whether it has applied the current position, and returns the remaining time of the others. `AdminClient` and the commands poll it after the change. A node that has just started does not know when the last reports were made, and counts from its own start.

**Rejected designs.** Waiting inside the changing request would hold it for 60 s, beyond the timeouts of existing callers and proxies, which would then repeat it. A node that notices its own pause could refuse stale reads, but that does nothing for a partition. A refused connection does not prove that a node is down, since a firewall can cause it too.

**Cost.** While a node has been down for less than `max_stale_read_s`, these commands wait for the rest of it. The change itself is committed first.

**Plain HTTP.** Such a caller got its response at the commit. Now the handler first asks every node with an open lease, for up to 2 s. A node that cannot apply the change gives up its lease.
So does one that finds that it has not run for 1.5 s while it saw a quorum: any shorter pause ends before the handler stops asking. The cost is those 2 s while a node has just failed,
and no stale reads on a node that was paused.

**Still open.** A node behind a partition hears nothing (`test_plain_http_revocation_has_ended_stale_reads_behind_a_partition`). The others cannot tell it from a dead node, and it cannot
tell them from dead nodes. So either no node serves stale reads, or every plain revocation beside a dead node blocks for the rest of `max_stale_read_s`, beyond its caller's timeout.

**Attempt, undone.** The handler answered 504 instead of success while any lease was open, so that callers would repeat the request until it ended. With one of three nodes killed 2 s earlier (one run), a plain revocation
got 28 such answers and succeeded after 57 s. `client revoke` of 0.3.0 gave up after 33 s with "may have been applied". Two testers' reproductions that revoke beside a paused node ended in their set-up. So every node
failure would break programs that work today, and a failed command stops a list of revocations at its first client. What it prevents is rarer and smaller: the old token reads, marked as stale, a model from before its revocation, which it was entitled to until then.

**Test.** `test_node_that_missed_a_change_serves_nothing_to_the_old_token_once_the_command_returns`, `test_command_does_not_wait_for_the_stale_reads_of_nodes_that_have_applied_the_change`,
`test_plain_http_revocation_has_ended_stale_reads_when_it_returns`, `test_node_without_etcd_serves_no_stale_model_once_a_plain_http_revocation_returns`.

**Release 0.5.0.** A plain request now gets 202 while a lease is open, and 204 afterwards. See [the control archive](../control-archive.md).
