# `resume` overrides a setting that was set to the backup's value

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them.

**Symptom.** `configure` between `restore` and `resume` exited with 0, and `resume` applied the archive's later value.

**Cause.** A change during the suspension is recognized by its value, since the ledger does not record the names that were set.

**Fix.** The node refuses such a change, and says to repeat it after `resume`. At first only the command did, so plain HTTP was still overridden.

**Test.** `test_setting_that_the_resumption_would_override_is_not_acknowledged` in `tests/transfer/test_suspended_copies.py`, and
`test_setting_that_the_resumption_would_override_is_refused_over_http` in `tests/transfer/test_outdated_copies.py`.

**Cost.** The later value is in effect from `resume` until the repetition. The node refuses before it commits, unless the request itself returns a changed setting to the backup's value. Then, and if only a saved state has the later value, the other settings are applied. Recording the names needs a change of the ledger's state.
