# A restore undoes a revocation that no log has seen

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** A token that was revoked by HTTP after the last logged entry is valid after `resume`.

**Cause.** Nothing that survives the cluster knows of the change.

**Fix.** The node now logs for a caller that does not (`server/transfer/unlogged_changes.py`). Before it answers, it appends the changed credentials to
each registered log on its own machine. It creates no file, and follows no link to another kind of file. That is a full fix where the admin file shares a machine and
a user with the node, as under `cluster up`, and the log outlives the data directories.

Where the node reaches no log, as under the systemd unit, it registers a log that does not exist. Every later backup and entry lists it, so `resume` refuses.
`AdminClient` passes `is_logged=1`, so the commands cause neither.

**Still open.** With no reachable log, the changes between the first such one and the next backup, status or command are undone. Take two runs, with and without
that revocation: every byte outside the lost cluster is equal. So `resume` must refuse after every loss of a cluster, or the cluster must refuse the revocation.
The first makes `--trust-credentials` a habit. The second leaves a leaked token valid now, in order to keep it invalid after a disaster, and a caller that then declines a
log is in the same two runs again.

**Cost.** One synced append or one more commit for each such change. A site that revokes by HTTP must pass `is_logged=1` or `--trust-credentials`.

**Tests.** `test_restore_keeps_the_changes_that_no_command_has_logged`, `test_resume_asks_about_a_caller_without_a_log`,
`test_node_appends_to_no_other_file_than_a_change_log`. `test_restore_keeps_a_revocation_that_no_change_log_has_seen` now keeps the log on another host, and is expected to fail.

**Release 0.5.0.** The archive has replaced this mechanism and closed the open case. See [the control archive](../control-archive.md).
