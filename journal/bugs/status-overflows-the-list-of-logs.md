# Statuses under changing host names overflow the list of logs

**Found by** an independent tester (a model) who read the last fixes of the operator's tools.

**Symptom.** `cluster status` ran 65 times with one admin file and one log, each time under a new host name, as in a container. `resume` of the next backup refused that complete log: "more change logs were in use than the cluster can list". With one host name it resumes.

**Cause.** Since 2773d05 the status registers its log, by host name and path. The test passes at 434db60.

**Fix.** Once the cluster lists the log's path under 8 host names whose registrations this log holds, the status renews those and adds none.

Two simpler rules were rejected. Registering only after a logged change is too late for the backup before that change. Ignoring the host name would leave a copy of the cluster directory on a second machine unlisted.

**Cost.** Each of the first 8 host names outdates the copies of the log. A copy of a log with 8 such names, under the same path on another machine, is not listed by a status. Backups and changes still register each host name, as in 0.3.0.

**Test.** `test_status_under_changing_host_names_does_not_block_a_resume` in `tests/transfer/test_log_completeness.py`.

**Undone, and open again.** The limit [let `resume` undo a revocation](log-of-ninth-host-name-is-unlisted.md), which is worse than this refusal. The test is expected to fail again.
