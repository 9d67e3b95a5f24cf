# A replaced restore completed the later import

**Found by** an independent tester (a model) who followed up leads in the operator's tools.

**Symptom.** The old backup's content was served under the new file's id, and repeating the restore imported nothing.

**Cause.** Neither the pages nor the end of an import named it.

**Fix.** All of them name the import's history. A backup likewise fails if the history changes while it is read. See [the explanation](../late-changes-and-branches.md#a-late-request) for the alternatives and costs.

**Test.** `test_replaced_restore_does_not_write_into_the_later_import`, `test_backup_does_not_mix_two_histories`.
