# After a rollback of all file systems, the cluster serves

**Found by** an independent tester (a model) who tested backups and moves, from a limit in the manual.

**Symptom.** Version 2 was issued again after version 4, and a revoked token uploaded.

**Cause.** A snapshot keeps every byte, inode and birth time.

**Fix, for clients that have their state.** An upload states the highest version that its sender has received, in `Fedkin-Min-Version`. If the node's replica has a lower one,
it reads linearizably, and then refuses that upload with `conflict` and logs `rollback_suspected`. Before, the cluster gave the number to another model, and only the library
refused the answer. The library omits the header in a call that has just read its status, which shows a rollback too. Only that client is refused, so a false claim stops nobody else. Raising the client's version instead would have hidden the lost uploads and
revocations from everybody. A sequence is no evidence, because gaps are legal. The cost is one read barrier if a node has not yet applied the client's previous sync (not measured).

**No fix is possible for the rest:** revoked tokens, and clients that state no version. Take two runs: in one the cluster stops at time T and starts a day later, and in the other it runs on after T and is rolled back to T.
Every disk and clock is the same at the start, so a node does the same in both. Only something outside the machines can tell them apart: the administrator's change log,
which `cluster status` compares, or a client.

Two partial measures were weighed. Suspending after every restart of all nodes would turn each power loss into an outage until `resume`. Raising all versions to the
Unix time at such a restart keeps them unique, but not the revocations, makes versions jump for every user, and misses a snapshot that includes memory. The reproduction keeps only the marker's inode,
so reading the inodes of more files would pass it and detect no real snapshot.

**Test.** `test_client_that_has_received_a_lost_version_gets_it_for_no_other_model`. The open case is `test_rollback_of_every_file_system_reuses_no_version`, which is expected to fail.

**Release 0.5.0.** The archive now detects this rollback, and that test passes. See [the control archive](../control-archive.md).
