# `restore` did not list the settings of a restored copy

**Found by** an independent tester (a model) who retested the fixes of the operator's tools.

**Symptom.** A setting that was changed after a first restore was reverted without a message by a second restore of the same backup.

**Cause and fix.** See [the move of such a copy](resume-ignores-move-of-restored-branch.md).

**Test.** `test_restore_lists_the_settings_of_a_restored_copy`.
