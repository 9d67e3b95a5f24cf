# A backup did not list a log that only `cluster status` wrote

**Found by** an independent tester (a model) who checked records of requests against the promises.

**Symptom.** A workstation ran `cluster status` before a backup, and again after a revocation with `is_logged=1`, as the manual asks. A restore on the backup's workstation resumed
without a question, and the revoked token worked. In a recorded restore from copies, the nodes had not appended to such a log either.

**Cause.** The status wrote the log, but only backups and changes registered it.

**Fix.** The status registers a writable log of an active federation, at most once a day.

**Cost.** One commit a day for each workstation and federation. `resume` needs the log of every machine that ran the status in the last 90 days, in a copy from its last registration or later, or `--trust-credentials`.

**Test.** `tests/transfer/test_status_registration.py`.
