# A paused replacement could remove a second voter

**Found** in the design of the replacement, and listed as a limit in [returning-nodes.md](../returning-nodes.md).

**Symptom.** A node that paused between reading the member list and sending its removal could leave N - 2 voters until the next promotion. It was never observed.

**Cause.** Each node removed the retired voter with the lowest id. A node that took over during the pause could retire one with a lower id, and so remove another.

**Fix.** A retired URL holds the Raft index of the retirement, and every node removes the earliest, so the late request names a member that is gone.

**Still open:** the index is read before the retirement is sent. If a second node pauses between those two steps as well, the order can still differ. etcd has no
conditional removal, and promoting before removing loses the quorum at a second wipe (../returning-nodes.md). The window is the milliseconds between a removal and a
promotion, and Raft stays safe in it.

**Why no acknowledged upload is lost within the promise.** With N - 2 voters, an entry commits on at least f disks. The two replacing nodes count as failed until they are `ready`, and each has every
committed entry before that. So while one of them is not ready, at most f - 1 other nodes may fail, and a copy remains. Once both are ready, the entry is on f + 2 disks. Fragments have their own rule, which counts nodes.

**Designs that were worked through, and not built.** Each closes this interleaving and leaves another, because a request can always be delayed after the list that justified it was read.

| Design | What remains |
|---|---|
| The learner's URL names the voter to remove, and whoever evicts a learner removes that voter first | A late eviction removes a learner that has meanwhile been promoted |
| Only the learner's node stamps a retirement, and the highest stamp is removed | A late stamp changes the choice between another node's list and its removal |
| One fixed URL marks the next voter to remove, since etcd refuses a URL twice | The late eviction. And etcd 3.6 skips updates in its replay, so it would see that URL twice |
| The removal is a Raft proposal in the learner's name, which etcd rejects once that learner is removed | The late eviction |

**Test.** `test_late_removal_of_a_paused_node_names_the_member_that_its_successor_removes`. The open case is `test_two_paused_replacements_remove_one_voter`, which is
expected to fail.
