# A move, a restore or an old command's backup drops the sketch's seed

**Found by** an independent tester (a model) who ran an operator's procedures. The backup was an earlier tester's lead.

**Symptom.** After an import into an unfinalized cluster, or of a file that the command of 0.5.0 had written, each client had no neighbors for one sync, and the federation had the public seed for good.

**Cause.** The ledger keeps a seed only from level 2. The command of 0.5.0 decodes an export's definition and encodes it again, without the fields that it does not know.

**Fix.** A node at level 1 refuses an import with a seed before it deletes anything, and so does the command, for nodes of 0.5.0. The export has the seed as an entry of `branches`, which that release keeps, instead of a new field.

**Rejected.** Refusing the export to an old command would stop scheduled backups.

**Cost.** The destination must be finalized first.

**Tests.** `test_cluster_that_would_drop_the_seed_refuses_the_import` and `test_backup_by_the_command_of_the_previous_release_keeps_the_seed` in `tests/access/test_sketch_seed.py`.

**Open,** found by an independent tester (a model) who read this fix. `restore --from-archive` through a node of 0.5.0 still drops the seed, since the command does not read the archive. After the upgrade, a restore of that cluster's own backup is refused until `cluster finalize`.
The strict xfail is `test_previous_release_does_not_restore_a_continuous_backup_without_its_seed`.
