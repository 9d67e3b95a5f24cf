# A revoked client was blended into a new model

**Found by** an independent tester (a model) who checked a record of requests against the promises.

**Symptom.** A sync that began after `revoke` had returned reached a node that had been paused for under a second. Its model listed the revoked client.

**Cause.** The coordinator chooses neighbors from its own replica, and the state machine checked only the uploader's credential. Changed settings were not checked either.

**Fix.** See [the erased input](erased-upload-in-new-model.md). Rounds run on threads, so the runtime publishes the settings' generation after the settings, and a round reads it before them.

**Test.** `test_sync_on_a_resumed_node_gets_no_neighbor_that_was_revoked_during_the_pause`, and `test_model_of_a_lagging_coordinator_commits_exactly_if_its_neighbors_and_settings_are_valid`.
