# Healthy nodes asked a node that could not open connections to lead etcd

**Found by** the long fault suite, once, on nine nodes ([lenient-fault-checks.md](lenient-fault-checks.md)).

**Symptom.** With the outbound connections of four nodes blocked, healthy nodes refused requests for 2.7 s. A run of only that episode, 18 of 24 with the leader among the four, showed it once more.

**Cause,** from the nodes' logs of that episode. At 0.84 s four healthy nodes asked a blocked one to stand for election. It had answered their status calls and had the longest log. It had noticed its partition
20 ms earlier, but the askers had read the heartbeats before their calls. Commits then passed for a moment, in which three healthy nodes selected members of blocked nodes. A second election was needed, and after it nodes again
selected such members, which commit until their streams stall.

**Fix.** Before a node asks another to stand, that one must show that a quorum of members answers on its own connections. And a node selects no member of another node whose heartbeats say that it is partitioned.

| Nine nodes on four cores, 50 syncs a second, one run each | Episodes | Violations | Syncs over 3 s | Longest request to a healthy node |
|---|---|---|---|---|
| Before | 24 | 1 | 9 | 2.0 s, a timeout |
| After | 30 | 0 | 1 | 1.5 s |

One episode in 24 is too rare for these runs to prove the fix, and the two changes were not measured apart. Raft's own election can still choose a blocked node.

**Cost.** An early election takes two more round trips (not measured).

**Test.** `test_successor_that_opens_no_connections_is_not_asked_before_its_heartbeats_show_it`, `test_member_of_a_partitioned_node_is_not_selected_although_it_commits_first`.
