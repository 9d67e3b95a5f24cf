# A command before `resume` made an outdated change log count as current

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A lost cluster directory was replaced, under the same path and host name, with a log from before the backup. `resume` refused. After one `client enroll` it succeeded, and undid a revocation and an erasure. Release 0.3.0 did the same.

**Cause.** The command logged its own time as the log's latest use, although it had read only the restored state.

**Fix.** A `restore` entry no longer stands for an earlier use of its log. The check is in the reader, so it also covers the entries of 0.3.0, and a command that a suspension overtakes still proves its own registration.

**Cost.** If a command is killed between its registration and its entry, and the federation is then suspended, a command during the suspension no longer saves `--trust-credentials`.

**Test.** `test_change_during_a_suspension_does_not_update_an_outdated_log`.
