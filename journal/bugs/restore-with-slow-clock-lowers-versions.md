# A restore on a slow clock lowered versions

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** The version was 595,000 below one that the client had received.

**Cause.** The floor was the node's clock alone.

**Fix.** The workstation's clock, the backup and the logs count too. See [the explanation](../late-changes-and-branches.md#backups-and-versions) for the alternatives and costs.

**Test.** `test_change_before_the_resume_outranks_the_logged_ones_whatever_the_clock`.
