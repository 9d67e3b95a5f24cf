# A backup stayed with a node that could not write it

**Found by** independent testers (models), whose parts were the archive, backups and moves and a review of the causes.

**Symptom.** With a full disk, a read-only mount or a frozen disk on one node, its federations' backups stopped, although the other nodes served. The frozen node reported no error.

**Cause.** The assignment looked at health flags, and never at progress.

**Fix.** Backups, restores and deletions are jobs of the [job runner](../job-runner.md). The next node joins a backup 30 s after its last manifest, if it has changes.

**Cost.** A step that takes longer, such as a large first manifest, is repeated by further nodes, which share the link with it.

**Test.** `test_other_node_continues_the_backup_of_a_node_whose_steps_hang` in `tests/archive/test_backup_faults.py`.
