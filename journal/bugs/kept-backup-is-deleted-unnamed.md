# The backup with the only copy of later uploads is deleted after 7 days, unnamed

**Found by** the audit of the known issues of 0.5.0.

**Symptom.** After the restore of an older file, the previous continuous backup has the only copy of the later uploads. The nodes deleted it after 7 days. Only one log line had named it.

**Cause.** A limit of 7 days saved space, and only the node that ran the deletions knew of the backup.

**Fix.** The limit is gone: the backup stays until the longer of the two retentions has passed, by default 90 days. Each node lists the backups, and `cluster status` names the kept ones with their remaining time. A heartbeat with the deleting node's verdicts was rejected, since it would have needed a limit on their number.

**Cost.** The archive holds that copy for longer, and each node makes one more listing every 20 s. The status also names a previous backup while its comparison still runs.

**Left.** The time counts from the start of the current backup, so each `resume` extends it. No clock spans two clusters, and the error keeps data.

**Test.** `test_status_names_a_kept_backup_until_the_longer_retention_has_passed` in `tests/archive/test_kept_backups.py`.

**A bug in this fix.** An independent tester (a model) who read this fix kept two backups, and both lines printed the command for the newer one. Each now has as many `--previous` as its rank.
`test_status_gives_each_kept_backup_its_own_command` shows it.

**Kept without a reason.** After a restore with a required omission, each later `resume` kept the cluster's own previous backup too, as an independent tester (a model) read. Only a backup from before the import can have the omitted upload,
so later ones are compared as usual. The case `latest payload` of `test_damaged_backup_replaces_nothing_and_its_restore_names_the_loss` shows it.
