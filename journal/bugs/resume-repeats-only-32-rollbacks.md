# `resume` silently omits a rollback before the last 32

**Found by** the review of release 0.5.0, as a known limit.

**Symptom.** After one rollback of a bad client and 32 of another, a restore served the bad model again.

**Cause.** Each record of the archive has the last 32 rollbacks, and `resume` read only the last record. The merge of the logs cut the result to 32 again, so a rollback during the suspension also displaced a missing one.

**Fix.** If a full log does not reach back to the restored state, `resume` reads earlier records until the logs overlap. Where they do not, as with the saved state of a cluster without an archive, it refuses until `--accept-missing`. A longer log would only have moved the limit, and release 0.5.0 cannot decode one.

**Cost.** In that case each attempt reads the chain back to the backup. Without an archive, exactly 32 rollbacks are refused too, since a full log does not show whether it has dropped one. The command lists only the last 32.

**Test.** `test_resume_repeats_a_rollback_before_the_last_32_or_refuses`.
