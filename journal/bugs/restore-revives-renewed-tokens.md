# The restore of a file revives the tokens of an hour's renewals

**Found by** a reviewer (a model) who listed the known bugs of 0.5.0.

**Symptom.** After more than 16 renewals in a row, the chain gets the next ones only once an hour. A restore of a file, or a resumption after a rollback of disks, made the tokens
valid again that those renewals had replaced.

**Cause.** `resume` read only the chain, although the continuous backup has each client's row within 60 s.

**Fix.** It also takes the renewals from the latest backup's rows: those with the chain's generation and a later time, of clients that the chain has not revoked. Writing more records
instead would make each `resume` read half a million a year.

**Test.** `test_restore_revives_no_token_whose_renewal_only_the_continuous_backup_has` in `tests/access/test_renewal.py`.

**Cost.** With `token_lifetime_s`, each plan of such a copy reads all client rows of the backup. Not measured.

**Open.** The renewals of the last 60 s, and all without an archive. See [the undecidable cases](undecidable-restores.md).

**Another trigger.** The first version skipped restores from the archive, as if each had the latest rows. An independent tester (a model) who read this fix restored a standby early, and a previous backup. The exception is deleted.
