# A restore of a damaged backup reported success

**Found by** an independent tester (a model), whose part was the default settings and the known bugs.

**Symptom.** With five flipped bits, all uploads of one store answered 410. `restore`, `resume`, `restore-report` and `cluster status` exited with 0, and named nothing.

**Cause.** Nothing reread the backup, and the restorer only logged what it left out.

**Fix.** The nodes reread the backup once a day, and write a new one if it is damaged. The ledger records each omission. `restore` prints them and exits with 4, `restore-report` lists them, and `resume` needs `--accept-missing` if a latest upload or a model's input is among them. Before level 2 no record is possible, so every restore checks first and refuses.

**Cost.** One read of the whole backup a day. One damaged object causes a whole new backup. `restore` waits up to 10 s for the backfill, and damage that the backfill finds later is only in `restore-report`.

**Test.** `test_scrub_rewrites_damage_while_the_cluster_has_the_rows` in `tests/archive/test_backup_faults.py`, and `test_damaged_backup_replaces_nothing_and_its_restore_names_the_loss` in `tests/archive/test_damaged_restores.py`.
