# The restore report missed a gap after an old retry

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** It said "none" although sequences 4 to 6 were lost.

**Cause.** It listed only the gap before the first upload after the restore.

**Fix.** It lists the later gaps too. See [the explanation](../late-changes-and-branches.md#backups-and-versions) for the alternatives and costs.

**Test.** `test_report_lists_every_gap`.
