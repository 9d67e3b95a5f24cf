# A single node did not start on a full disk

**Found by** independent testers (models) of the core and of resizes.

**Symptom.** Without a free block the node exited with "its disk is full", so no client could read its model.

**Cause.** A start writes the membership state, SQLite's shared memory and both write-ahead logs.

**Fix.** A single node allocates a file of 12 MiB, and deletes it at a start that finds less free space. The next start with enough space creates it again.

**Failed attempt.** Skipping the unchanged membership write only moved the failure to the embedded log.

**Limits.** Another program that keeps writing can take that space. Nodes with peers keep no such file, since the others serve.

**Test.** `tests/faults/test_full_disk.py`.

**No ballast after a shrink or a full start (found by an independent tester, a model, of this fix).** `monitor_disk_space` now creates it: `test_single_node_restores_its_ballast_without_a_restart`.
