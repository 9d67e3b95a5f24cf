# An abandoned deletion deleted the restored federation

**Found by** an independent tester (a model) who followed up leads in the core.

**Symptom.** A paused node resumed, and deleted the federation that had been restored since, with new uploads.

**Cause.** The record's expected import was filled in when the handler ran.

**Fix.** The request names the history and the phase's generation. See [the explanation](../late-changes-and-branches.md#a-late-request) for the alternatives and costs.

**Test.** `test_repeated_attempt_succeeds_at_once_and_changes_nothing_later`, `test_repeated_deletion_does_not_delete_a_later_restore`.
