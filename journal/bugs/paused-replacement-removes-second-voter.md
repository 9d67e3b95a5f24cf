# A paused replacement could remove a second voter

**Found** in the design of the replacement, and listed as a limit in [returning-nodes.md](../returning-nodes.md).

**Symptom.** A node that paused between reading the member list and sending its removal could leave N - 2 voters until the next promotion. It was never observed.

**Cause.** Each node removed the retired voter with the lowest id. A node that took over during the pause could retire one with a lower id, and so remove another.

**First fix.** A retired URL holds the Raft index of the retirement, and every node removes the earliest, so the late request names a member that is gone.

That index is read before the retirement is sent. If a second node paused between those two steps, the order still differed.

**Fix.** The choice is made once, and stored where it cannot change: the learner's URL names the voter that it replaces. Whoever removes a learner, its own node included, first removes that voter
if there are still N (`plan_eviction`). So a voter's removal is either the current learner's, or names a member that is gone, however late it arrives. A learner whose voter has gone meanwhile, after a delayed addition,
starts again. A URL of an earlier release names none, and gets the first fix's rule.

The model in `tests/cluster/test_membership_rules.py` had assumed that a learner's timeout outlasts the requests of its node. It now delays them without a bound.

**Cost.** After a failed attempt, the cluster has N - 1 voters instead of N with a retired one. The quorum is f + 1 either way.

**Still open: a late eviction.** A node decides to remove a slow learner and pauses. The learner is promoted, a third node's replacement removes its voter, and only then the eviction arrives.
etcd has no conditional removal, and promoting before removing loses the quorum at a second wipe (../returning-nodes.md). The window is the milliseconds between a removal and a promotion, and Raft stays safe in it.

**Why no acknowledged upload is lost within the promise.** With N - 2 voters, an entry commits on at least f disks. The two replacing nodes count as failed until they are `ready`, and each has every
committed entry before that. So while one of them is not ready, at most f - 1 other nodes may fail, and a copy remains. Once both are ready, the entry is on f + 2 disks. Fragments have their own rule, which counts nodes.

**Designs against the late eviction that were worked through, and not built.**

| Design | What remains |
|---|---|
| The evicting node marks the learner's URL first, and a later learner removes a marked voter instead of its own | A late mark cuts off a healthy voter, and two marks do not say which has a removal under way |
| The removal is a Raft proposal with a term, and each replacement begins with an election | An election for every replacement, and configuration changes that bypass etcd's API |
| A compare-and-swap in etcd decides between promotion and eviction | A learner that dies after it has won must still be evicted, since etcd promotes none that lags |
| The waiting node takes over the learner's id | A late promotion then promotes an incomplete log |

**Tests.** `test_two_paused_replacements_remove_one_voter` and `test_concurrent_replacements_keep_the_voter_count_and_finish` in the model, and
`test_eviction_of_a_learner_first_removes_the_voter_that_its_url_names` on etcd. The late eviction is [a limit](../cluster-limits.md).
