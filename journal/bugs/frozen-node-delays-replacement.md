# A frozen node delays a replacement

**Found by** an independent tester (a model) who tested the ledger, from a limit in the manual.

**Symptom.** Beside a frozen node of five, a wiped one was ready after 15 s instead of 4.

**Cause.** A joining etcd asks every member for its version, in turn, and waits 10 s for a TLS handshake. It takes the list from the cluster and rejects an
`--initial-cluster` that differs, so the node cannot leave a member out.

**Fix.** The node writes the learner's empty write-ahead log itself, with the member id and cluster id from the addition ([wal-edits.md](wal-edits.md)). etcd then starts as
after a crash right behind its join, asks nobody, and learns the leader's address from the leader's first message. The version check that it skips is the node's own already.
The calls of a replacement also skip nodes without heartbeats, each of which had cost 2 s.

A frozen etcd is killed and restarted once its process has had no CPU time for 20 checks, a second apart, and its peer port does not answer. Its status would be the wrong sign,
since a defragmentation blocks that. The port is asked because `FEDKIN_ETCD` may name a wrapper that only waits. A deadlock in which etcd still uses CPU time is not detected.

**Considered before.** Pointing the frozen member's URL elsewhere would be a membership change that a crash could leave behind.
Answering clients before the member votes would report `ready` too early (../returning-nodes.md).

**Test.** `test_replacement_does_not_wait_for_a_frozen_node`, whose member hangs after the handshake, where etcd had no timeout at all, and
`test_frozen_etcd_is_restarted_but_not_an_idle_wrapper`.
