# A backup replaced a file with a later state

**Found by** an independent tester (a model) who tested backups, restores and moves.

**Symptom.** After a start from older copies, a file with 22 uploads was replaced by one with 2.

**Cause.** Only the name and the origin were compared.

**Fix.** The uploads are compared, and the old file is kept if needed. A suspended federation's backup has the time of its restore point. See [the explanation](../late-changes-and-branches.md#backups-and-versions) for the alternatives and costs.

**Test.** `test_backup_of_an_older_state_keeps_the_newer_file`.
