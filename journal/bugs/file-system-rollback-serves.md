# After a rollback of all file systems, the cluster serves

**Found by** an independent tester (a model) who tested backups and moves, from a limit in the manual.

**Symptom.** Version 2 was issued again after version 4, and a revoked token uploaded.

**Cause.** A snapshot keeps every byte, inode and birth time.

**Fix.** **None; it is open.** Take two runs: in one the cluster stops at time T and starts a day later, and in the other it runs on after T and is rolled back to T.
Every disk and clock is the same at the start, so a node does the same in both. Only something outside the machines can tell them apart: the administrator's change log,
which `cluster status` compares, or a client.

Three partial measures were weighed. Suspending after every restart of all nodes would turn each power loss into an outage until `resume`. Raising all versions to the
Unix time at such a restart keeps them unique, but not the revocations, makes versions jump for every user, and misses a snapshot that includes memory. A client's
`min_version` could raise its own counter, but an upload states no version, and a client without state has none to state. The reproduction keeps only the marker's inode,
so reading the inodes of more files would pass it and detect no real snapshot.

**Test.** `test_rollback_of_every_file_system_reuses_no_version`, which is expected to fail.
