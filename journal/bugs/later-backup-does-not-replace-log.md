# The manual offered a later backup in place of a log

**Found by** an independent tester (a model) who followed up leads in the operator's tools.

**Symptom.** `resume --change-log LATER_BACKUP` still refused.

**Cause.** The manual was wrong. The missing log can have changes after that backup too, and restoring that backup itself refuses for the same reason.

**Fix.** The manual says so. The refusal stays. See [the explanation](../late-changes-and-branches.md#branches) for the alternatives and costs.

**Test.** `test_later_backup_supplies_the_changes_of_a_lost_log`.
