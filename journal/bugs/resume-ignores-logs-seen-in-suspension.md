# `resume` ignored a log that was seen only during a suspension

**Found by** an independent tester (a model) who read the operator's tools. A developer showed it, and found the second case.

**Symptom.** A laptop's log was registered after the office log's last entry. The office then saw the federation only while it was suspended: in a status, or in the `resume` after a start from copies. `resume` did not ask for the laptop's log, and undid its revocation.

**Cause.** `list_required_logs` took the list from the last entry of a serving federation, and a suspended one was logged only for new credentials.

**Fix.** A check of a suspended federation also adds an entry for a registration that the log lacks. `resume` requires the logs in such entries that were used after the backup.

The same holds for settings, which `restore` lists.

**Cost.** None known.

**Open.** A log that is first used during a suspension is listed only at its next use. A registration drops the logs of the previous cluster, which the restore still needs, so the node skips it. Keeping them changes a rule of the state machine, which needs a new log version. That was not attempted.

**Failed attempt.** The status was changed to register its log during a suspension too, and the test still failed: the node acknowledges that request and stores nothing. The backup and the other logs are then the same as without that status, so no rule in the client can require the log.

**Tests.** `test_resume_requires_a_log_that_a_status_has_seen_only_during_a_suspension`, `test_resume_requires_a_log_that_only_the_copied_disks_list`, `test_restore_lists_a_setting_that_was_seen_only_during_a_suspension`. `test_log_that_is_first_used_during_a_suspension_is_required` is expected to fail.
