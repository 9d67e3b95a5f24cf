# `keep_module=False` refused values that were not newer

**Found by** an independent tester (a model) of the clients. Release 0.5.0 only warns.

**Symptom.** Every start raised `ConfigurationError` for "a checkpoint that is newer than the last sync", in two cases:

1. The checkpoint was that of the last sync, and the federation had been rolled back or restored.
2. The module was new and seeded, the first `fit` had been interrupted, and the program had saved a checkpoint on its exit.

**Cause.** The refusal takes values for newer if a `state_dict()` has read them since the last upload, and they differ from the cloud model. In the first case the cloud model is no longer the last sync. In the second, `fit` has returned the module to its values from before the upload.

**Fix.** The log also records whether a tensor had the values of its adapter's model, and such values are never newer. After a rollback only values that were read after an adapter had loaded it count. A module that has all values of the first start does not count.

**Failed attempt.** The first fix skipped the refusal after the loss of the last upload. That let real training be replaced, and an independent tester (a model) who read it found the same refusal after a neighbor's erasure, which rebuilds the model under the same sequence.

It also compared only 256 sampled values with the first start's, so that a checkpoint with a few trained embedding rows was replaced silently. The same tester found that, and the comparison now uses digests (`test_checkpoint_with_one_trained_value_is_not_replaced`).

**A third case.** The same tester found that a parameter which `after_load` changes, such as a target network, counted as training at every restart. With `after_load`, the end of each call now records all parameters as synced (`test_values_that_after_load_has_derived_are_no_training`).

**Open.** A log of 0.5.0 has no such records. A checkpoint of its last sync is refused if a restore or an erasure precedes the first sync of 0.5.1. `test_checkpoint_of_release_0_5_0_is_replaced_after_a_restore` is a strict xfail.

**Rejected.** Recording unchanged values under the earlier sequence works for each layer separately, so without `keep_module` it would mix two models.

**Cost.** `state_dict()` computes two or three more digests of each shared tensor, and a call with `after_load` one more of each parameter. The time is not measured.

**Tests.** `test_keep_module_false_refuses_only_training_after_the_erasure_of_a_neighbor`, `test_keep_module_false_refuses_only_training_that_follows_the_rollback`, `test_keep_module_false_replaces_the_checkpoint_of_a_lost_sync` and `test_seeded_module_is_accepted_after_an_interrupted_first_fit`.
