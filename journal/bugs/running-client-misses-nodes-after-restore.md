# A running client never learned a larger replacement cluster

**Found by** an independent tester (a model) who tested backups and moves.

**Symptom.** It was refused when the one node that it knew failed.

**Cause.** Only a new process's status request noticed a restore.

**Fix.** A jump of the version, which every restore causes, also lifts the limit on the node count. A client that only calls `upload()` sees no version, and notices the restore at its next read.

**Test.** `test_running_client_accepts_more_nodes_after_a_restore`.
