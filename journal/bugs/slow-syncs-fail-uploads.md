# With slow disks on all nodes, uploads failed

**Found by** an independent tester (a model) who tested the ledger, from a limit in the manual.

**Symptom.** With 300 ms for each disk sync and `election_timeout_ms` at 1,500, 101 of 267 syncs failed on three nodes, with none down.

**Cause.** One commit in etcd then takes about a second. A node had one entry in flight, so an upload waited for two, against a fixed 2.5 s. One timeout then made the node refuse the next uploads for a lost quorum.

**Fix.** The next entry starts after 0.2 s, even if the previous one is not applied yet. No caller relies on the order of concurrent commits, which other nodes can reorder anyway. That alone left 1 failure in 151.
The timeout also starts again, once, when another of the node's entries is applied, since that shows a quorum, and it is at least two election timeouts. With all three, 0 of 245 failed (one run each).
A single node keeps one entry in flight, because its log syncs them in turn.

**Cost.** A node whose commits take over 0.2 s appends up to five smaller entries a second. With `election_timeout_ms` above 1,250, an admin's change waits longer for a lost quorum, and an upload can
get `outcome_unknown` after 4 s instead of a refusal after 2.5 s.

**Test.** `test_commit_does_not_wait_for_a_slow_earlier_entry`, `test_uploads_succeed_with_slow_commits_and_a_matching_election_timeout`.
