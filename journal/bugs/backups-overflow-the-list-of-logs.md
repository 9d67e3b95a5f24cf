# Backups under changing host names overflow the list of logs

**Found by** an independent tester (a model) of the last fixes. **Open,** without an attempt.

**Symptom.** `federation backup` ran 65 times with one log, each time under a new host name, as in a nightly container. `resume` of the last backup refused that complete log: "more change logs were in use than the cluster can list". With one host name it resumes.

**Cause.** A backup registers its log by host name and path. A [limit of 8 host names](status-overflows-the-list-of-logs.md) was tried for the status, and undone.

**Test.** `test_backups_under_changing_host_names_do_not_block_a_resume` is expected to fail.
