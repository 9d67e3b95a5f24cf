# A checkpoint taken during a failing sync was replaced

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** One that a SIGTERM handler saved during an outage was discarded at the restart.

**Cause.** Recording was off for the whole call.

**Fix.** It is off only inside the adapter's own `state_dict()` calls. A checkpoint during a sync is recorded under the sequence before it, so the blend replaces it exactly if the upload was applied.

**Test.** `test_checkpoint_during_a_refused_sync_is_kept`.
