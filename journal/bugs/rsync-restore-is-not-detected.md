# A restore in place with rsync was not recognized as a copy

**Found by** an independent tester (a model) who tested the core.

**Symptom.** All directories were copied while the nodes ran, and put back with `rsync -a --delete` before any restart. The cluster served at once, with lower versions and a revoked token.

**Cause.** The disk marker was written only at a start. It was equal in the copy, so rsync left its inode alone.

**Fix.** The node writes a new marker every second and when it stops, each with a later second as its modification time. An earlier one names another inode, however it is put back.
A copy from the last second before a crash can still pass, as a rollback of the file system does. The cost is two small syncs each second.

**Test.** `test_copy_from_the_last_run_is_recognized_when_it_is_restored_in_place`.
