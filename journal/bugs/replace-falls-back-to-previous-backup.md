# `restore --replace` fell back to a kept backup

**Found by** an independent tester (a model), whose part was the fixes of the continuous backup.

**Symptom.** The current backup had lost its manifests. `restore --from-archive --replace` replaced the serving federation by a kept backup, and exited with 0.

**Cause.** The search skips a backup without manifests, and the check compared the manifest with the ledger's only for the current claim.

**Fix and cost.** As for [the reset lag](restart-resets-lag-and-replace-deletes-uploads.md). Equal counts of uploads suffice only if the federation has written that backup or was restored from it, since a kept backup can belong to another history.

**Test.** `test_kept_backup_replaces_nothing_if_the_current_one_has_lost_its_manifests` in `tests/archive/test_damaged_restores.py`.
