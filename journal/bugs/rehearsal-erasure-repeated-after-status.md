# `resume` repeats a rehearsal's erasure although the status saw the original

**Found by** an independent tester (a model) who reviewed the fixes of restores.

**Symptom.** A test erasure in a standby with `--replaces` was repeated on the real client.

**Cause.** A later sighting of the original withdraws the proof that the standby replaced it. But `cluster status` logs an unchanged federation
only once an hour.

The deeper cause is that the rule took the absence of a sighting as a proof. A rehearsal with `--replaces` and a real replacement write the same
records, so no rule can repeat the one and skip the other. The same mistake made a rehearsal on the old cluster of a move count, since it is the
backup's own cluster. And it missed a true successor: a restore in the move's destination.

**Fix.** `--replaces` proves nothing any more. A branch is a successor only if it began in the cluster that served the federation until then, since a
cluster has one federation of a name. Any other branch is named with its id, and `resume` refuses. `--accept-branch` lets the operator say that it was
real; without it, the rotations of a real replacement could not be repeated at all.

**Rejected.** Logging every `cluster status` adds hundreds of megabytes a year, and leaves the case without any sighting. Withholding only the erasures
would still lock out real stores by a test's rotations.

**Cost.** Restoring a backup from before a real replacement needs `--accept-branch`, if credentials changed in the replacement.

**Tests.** `test_erasure_in_an_undeleted_rehearsal_with_replaces_is_not_repeated`, `test_rehearsal_on_the_source_of_a_move_is_not_repeated`,
`test_restore_in_the_destination_of_a_move_replaces_the_federation`, `test_changes_in_a_replacement_are_repeated_once_its_branch_is_accepted`.
