# A suspended federation's deletion was not logged

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** A restore brought it back without `--undelete`.

**Cause.** Only the phases `active` and `paused` were logged, and only after the response.

**Fix.** Every federation that has served is logged. A repeated command logs the deletion of an interrupted one. See [the explanation](../late-changes-and-branches.md#branches) for the alternatives and costs.

**Test.** `test_every_deletion_needs_undelete`.
