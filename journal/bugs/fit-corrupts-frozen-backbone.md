# `fit` corrupted a LoRA backbone

**Found by** an independent tester (a model) of the client library.

**Symptom.** With loralib's defaults the frozen weight changed by 3.4 in six calls, and the loss rose to 16.5 instead of falling to 0.09.

**Cause.** `eval()` merges the factors into the weight. `fit` undid it by assigning `training`, loaded other factors, and the next `train()` subtracted those.

**Fix.** Modes change through `train(mode)`, tensors are loaded in training mode, and frozen ones are restored from a copy. See [the explanation](../fit-protocol-and-isolation.md#modes) for the alternatives and costs.

**Test.** `test_layers_with_side_effects_give_the_uploads_of_sync`, `test_module_in_evaluation_mode_gets_consistent_tensors`, `test_frozen_tensor_that_a_failed_pass_has_changed_is_restored`.
