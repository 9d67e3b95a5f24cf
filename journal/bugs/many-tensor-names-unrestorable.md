# A federation with long tensor names could not be restored

**Found by** an independent tester (a model) who followed up leads in the operator's tools.

**Symptom.** Its backup verified, and the restore's record exceeded the limit. Longer names could not be created at all.

**Cause.** All names were in one record.

**Fix.** They travel in the chunks of the initial parameters. See [the explanation](../late-changes-and-branches.md#backups-and-versions) for the alternatives and costs.

**Test.** `test_federation_with_the_longest_tensor_names_is_restored`.
