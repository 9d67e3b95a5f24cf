# A paused replacement could remove a second voter

**Found** in the design of the replacement, and listed as a limit in [returning-nodes.md](../returning-nodes.md).

**Symptom.** A node that paused between reading the member list and sending its removal could leave N - 2 voters until the next promotion. It was never observed.

**Cause.** Each node removed the retired voter with the lowest id. A node that took over during the pause could retire one with a lower id, and so remove another.

**Fix.** A retired URL holds the Raft index of the retirement, and every node removes the earliest, so the late request names a member that is gone.

**Still open:** the index is read before the retirement is sent. If a second node pauses between those two steps as well, the order can still differ. etcd has no
conditional removal, and promoting before removing loses the quorum at a second wipe (../returning-nodes.md). The window is the milliseconds between a removal and a
promotion, and Raft stays safe in it.

**Test.** `test_late_removal_of_a_paused_node_names_the_member_that_its_successor_removes`. The open case is `test_two_paused_replacements_remove_one_voter`, which is
expected to fail.
