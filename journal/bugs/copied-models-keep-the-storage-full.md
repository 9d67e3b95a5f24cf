# Copied models keep a federation at its storage limit

**Found by** an independent tester (a model) of the recorded requests.

**Symptom.** Stores that were enrolled with `--like` have not uploaded yet. The federation reaches `max_storage_bytes`, and refuses all uploads for good, with a retention of 1 s.

**Cause.** Each copied model retained up to 33 superseded uploads. The release of old inputs rebuilt only the models of clients with an upload.

**Fix.** It now gives such a client a copy in which the owners' latest uploads replace the old ones, with the same weights. The first input stays, since it gives the shape, so the client retains one upload like any other. Leaving the old inputs out would have emptied the model. The release also runs on [the job runner](../job-runner.md).

**Test.** `test_copied_models_release_their_old_inputs_at_the_storage_limit`.
