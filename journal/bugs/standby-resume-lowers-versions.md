# A standby served lower versions

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** Clients that had synced with a later restore failed for good.

**Cause.** Versions were raised at the suspension, however long it lasted.

**Fix.** They are raised again at the resume. See [the explanation](../late-changes-and-branches.md#backups-and-versions) for the alternatives and costs.

**Test.** `test_standby_gets_its_versions_at_the_resume`.
