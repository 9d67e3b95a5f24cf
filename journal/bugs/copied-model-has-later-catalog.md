# A copied model with a later catalog stopped the agent

**Found by** two independent testers (models), of the store agent and of rollbacks.

**Symptom.** A store with the previous catalog could not sync after `enroll --like`. After a rollback with `--allow-expired`, each of its cycles ended in a traceback without a forecast.

**Cause.** The agent demanded that its catalog match the fingerprint in the model, which was another store's. After a rollback it had cleared its candidates before that check failed.

**Fix.** If the fingerprint does not match, a registered one that covers the whole catalog file takes its place. A cycle without any candidate trains from the initial parameters.

**Incomplete attempt.** The first fix searched only the setting `catalog_fingerprints`, and the tester's script still failed: the catalog with which the federation was created is only in version 0.

**Test.** `test_store_with_the_previous_catalog_syncs_from_a_copied_model_with_the_next`.
