# A frozen node delays a replacement

**Found by** an independent tester (a model) who tested the ledger, from a limit in the manual.

**Symptom.** Beside a frozen node of five, a wiped one was ready after 15 s instead of 4.

**Cause.** A joining etcd asks every member for its version, in turn, and waits 10 s for a TLS handshake. It takes the list from the cluster and rejects an
`--initial-cluster` that differs, so the node cannot leave a member out.

**Fix.** **None; it is open.** Pointing the frozen member's URL elsewhere meanwhile would be a membership change that a crash could leave behind, for a delay of seconds.
Answering clients before the member votes would report `ready` too early (../returning-nodes.md).

**Test.** `test_replacement_does_not_wait_for_a_frozen_node`, which is expected to fail.
