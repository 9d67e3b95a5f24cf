# `restore --replace` unlists a change log that is in use (open)

**Found by** an independent tester (a model) of the last fixes of the admin client.

**Symptom.** After a backup, a laptop's admin file revoked a client, and the office's status logged that. The office restored the backup with `--replace`, and resumed. The laptop revoked a second client, and the cluster was lost before the next status. `resume` exited with 0, and the second token got a model. Without the replacement, `resume` asks for the laptop's log. Release 0.3.0 does the same.

**Cause.** The restored federation lists only the backup's logs, and `list_required_logs` takes the list of the last entry.

**No fix was attempted.** It was found too late for an independent check of one. `resume` could register the logs that it has required.

**Test.** `test_log_that_a_replaced_federation_has_listed_stays_required` is expected to fail.
