# `resume` overrides a setting that was set to the backup's value

**Found by** an independent tester (a model) who read the fixes of restores and tried to break them. Another found three more triggers in the first fixes.

**Symptom.** `configure` between `restore` and `resume` exited with 0, and `resume` applied the archive's later value.

**Cause.** A change was recognized by its value, and a request for the backup's value leaves no difference.

**Failed attempts.** The command, and then the node, refused such a request. That took three checks. Two ran after the commit, so a refused request could shorten a retention, and none worked while the archive was unreachable.

**Fix.** The ledger records the names that a request sets during a suspension, until the archive has them, and `resume` keeps those settings. The checks are deleted. No rule reads the names, so they need no new level.
A kept `weighting_rule` keeps its `rule_parameters`, and the reverse.

**The same cause in the saved states.** Without an archive, a history's changes were its differences from the file with which it began, so a change back to that file's value was dropped. A saved state now also has the time at which it first saw each changed value.

**Tests.** `test_resumption_keeps_every_acknowledged_setting` and `test_saved_change_to_the_value_of_an_earlier_restored_file_is_repeated` in `tests/transfer/test_outdated_copies.py`, and `test_setting_that_is_set_to_its_value_in_the_backup_outranks_the_later_one` in `tests/transfer/test_suspended_copies.py`.

**Cost.** A request with all settings outranks every later change in the archive. A node that applied the request under 0.5.0 knows only the differences.
The strict xfail for that is `test_resumption_keeps_a_setting_that_the_previous_release_has_set_to_the_value_of_the_backup`.

**A regression of this fix,** found by an independent tester (a model) who read it. A request that restated a value in a former owner undid the successor's later change at a failback, since the names have no time.
`configure` and `update_settings` now refuse such a request while the successor runs, and that check can take some seconds. Over plain HTTP, or while the successor is down, it is still applied.
The test is `test_unchanged_setting_in_a_former_owner_does_not_outrank_a_later_change`.
