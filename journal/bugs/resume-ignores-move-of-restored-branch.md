# `resume` ignored the move, settings and deletion of a restored copy

**Found by** an independent tester (a model) who retested the fixes of the operator's tools.

**Symptom.** A backup was restored in a second cluster, which moved the federation to a third. A restore of the same backup in a fourth resumed without a
question: a token that the third had revoked worked, and two clusters served. Likewise `restore` did not list a setting that the second had changed.

**Cause.** A regression of [the fix for rehearsals](rehearsal-erasure-repeated-after-status.md). It made the second cluster's branch unproven, and only the
credentials of an unproven branch were compared. Deletions were read from the last event of all such branches together, so a later rehearsal hid one.

**Fix.** The last event of each related branch counts if it is later than all that is known of the federation. A move needs the destination's log, a deletion
needs `--undelete`, and changed settings are listed with their cluster.

**Cost.** A rehearsal of a move, or a deleted rehearsal that another one followed, makes `resume` ask.

**Tests.** `test_move_of_a_restored_copy_needs_the_log_of_its_destination`, `test_restore_lists_the_settings_of_a_restored_copy`,
`test_later_rehearsal_does_not_hide_the_deletion_of_a_restored_copy`.
