# A second backup to the same file made the first one fail

**Found by** an independent tester (a model) who tested the operator's tools.

**Symptom.** The first backup ran to its end and then failed with ENOENT. The file stayed intact, but backups that outlast their schedule's interval would never complete.

**Cause.** A backup deletes the temporary files of killed ones, and could not tell them from that of a running one.

**Fix.** A backup locks `.NAME.lock` beside the file, and a second one is refused with that cause. A lock on the directory would also block backups to other files.

**Cost.** A frozen backup blocks later ones to its file until it ends. A file system without locks keeps the old behavior, as do three backups that meet in the instant of the lock file's removal.

**Test.** `test_overlapping_backup_to_the_same_file_is_refused_and_the_first_completes`, `test_backup_needs_no_file_locks`.
