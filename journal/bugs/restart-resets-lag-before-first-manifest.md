# A restart resets the lag before a federation's first manifest

**Found by** the author of the fix for the other cases, by reading.

**Symptom.** A new federation's backup could not be written. Each restart of a node showed a lag near 0 again. So did a backup of 0.5.0 before its first rewrite.

**Cause.** The estimate from the ledger began at the last change of the phase, which a new federation has not had, and was 0 for an unverified manifest.

**Fix.** It begins at the creation, or at that manifest.

**Cost.** Until its first rewrite, an idle federation of 0.5.0 shows the age of its last manifest as its lag.

**Test.** `test_restart_does_not_reset_the_lag_of_a_backup_without_a_manifest[creation]` in `tests/archive/test_damaged_restores.py`. The case of 0.5.0 now shares the line of `[damage]`.
