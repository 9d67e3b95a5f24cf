# A restart reset the lag, and `restore --replace` then deleted uploads

**Found by** an independent tester (a model), whose part was the fixes of the continuous backup.

**Symptom.** After a `resume`, the new backup had no manifest for 73 s. A restart set its lag to 6 s. `restore --from-archive --replace` then restored the previous claim's backup, and deleted all uploads since the `resume`.

**Cause.** Without a usable manifest, the lag counted from the start of the process. It was also the only check of `--replace` in that state.

**Fix.** A node's first estimate comes from the ledger: the age of the last change of the phase, or of a damaged backup's last manifest. Independently, `--replace` without `--previous` takes the backup of an earlier claim only if it has exactly the federation's uploads.

**Cost.** Between a `resume` and the first manifest, one new upload makes `--replace` need `--accept-missing`. After a restart, an idle federation's damaged backup shows the whole age of its manifest. [A later fix](restart-resets-lag-before-first-manifest.md) covers a federation's very first manifest.

**Test.** `test_restart_does_not_reset_the_lag_of_a_backup_without_a_manifest` and `test_earlier_claim_replaces_nothing_while_the_first_manifest_is_pending` in `tests/archive/test_damaged_restores.py`.
