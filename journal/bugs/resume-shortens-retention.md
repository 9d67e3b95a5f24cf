# `resume` serves with the backup's shorter retention

**Found by** an independent tester (a model) who tested an operator's first month with default settings.

**Symptom.** The retention was raised to 30 days after a backup. `resume` printed "Repeat that yourself", exited with 0, and uploads expired for good.

**Cause.** Later settings were known, but only reported.

**Fix.** The node repeats those of the chain, or of the saved states. Of two retentions it keeps the longer, since expiry cannot be undone. A setting that the
operator has changed during the suspension stays: after an import it differs from the backup's, and after a rollback of disks no record has its value.

**Test.** `test_resume_repeats_settings_and_keeps_the_longer_retention` in `tests/transfer/test_suspended_copies.py`.

**Limits.** Without an archive, a change during the suspension after a rollback of disks cannot be told from the old value, and the saved one wins. The backup's
retention applies while the copy is suspended, counted from the import.

**Cost.** A restore no longer undoes a change of settings, unless you configure the old value afterwards.
