# A backup to a symbolic link replaced the link

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** `backup` succeeded, but the file was on the local disk, and the link's target on another volume stayed old.

**Cause.** The checks of the old file followed the link, and the final rename did not. `rotate`, and every other user of `open_atomically`, had the same mistake.

**Fix.** `open_atomically` replaces the target. The backup's kept copy and the rotation's pending file are beside the target. A link into a missing directory is an error.

**Test.** `test_backup_and_rotation_replace_the_target_of_a_symbolic_link`.
