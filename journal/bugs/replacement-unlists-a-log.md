# `restore --replace` unlists a change log that is in use

**Found by** an independent tester (a model) of the last fixes of the admin client.

**Symptom.** After a backup, a laptop's admin file revoked a client, and the office's status logged that. The office restored the backup with `--replace`, and resumed. The laptop revoked a second client, and the cluster was lost before the next status. `resume` exited with 0, and the second token got a model. Without the replacement, `resume` asks for the laptop's log. Release 0.3.0 does the same.

**Cause.** The restored federation lists only the backup's logs, and `list_required_logs` takes the list of the last entry.

**Fix.** `list_required_logs` also takes the last list of each earlier proven branch. It keeps the logs that the cluster would still list without the restore: those of the same cluster that have not expired. The replacement itself logs that list.

**Rejected.** `resume` could register the other logs again. That could overwrite a concurrent, later registration, an interruption would lose it, and a rehearsal from copied disks could append to the real logs.

**Cost.** A replacement no longer ends the 90 days in which a lost log needs `--trust-credentials`. The client repeats the ledger's constant for that duration. The cluster's own list still lacks the log until its next use. No independent tester has checked the fix.

**Tests.** `test_log_that_a_replaced_federation_has_listed_stays_required`, `test_log_that_a_replaced_federation_has_listed_expires`.
