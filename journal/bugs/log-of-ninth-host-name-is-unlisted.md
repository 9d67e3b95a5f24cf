# Backups do not list the log of a ninth host name

**Found by** an independent tester (a model) of the last fixes.

**Symptom.** A log that was used under 8 host names was copied to the same path on a monitoring machine, which ran `cluster status` before and after a backup. The second status logged a revocation by an admin file that no backup listed. After the cluster's loss, `resume` did not ask for that machine's log, exited with 0 and readmitted the client. With 7 host names it refuses.

**Cause.** Since c039731, the status [registers no ninth host name](status-overflows-the-list-of-logs.md), which that fix recorded as a cost. The test passes with the admin client of 4fe9aad.

**Fix.** The limit is removed. The overflow that it prevented only makes `resume` refuse, which can be undone.

**Test.** `test_resume_requires_the_log_of_a_ninth_host_name`.
