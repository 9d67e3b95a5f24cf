# A checkpoint lost the layers that were replaced since the last sync

**Found by** an independent tester (a model) of the clients.

**Symptom.** After `module.head = ...` or `convert_sync_batchnorm`, a restart from a newer checkpoint silently gave those layers the last sync's values.

**Cause.** The hooks that record a checkpoint stayed on the old layer objects.

**Fix.** Each layer with children has a hook that also records its new children. Installing new hooks from within a hook would change a dictionary that PyTorch is iterating.
`compute_proximal_loss()` installs them when it notices new parameters.

**Test.** `tests/client/test_torch_unknown_values.py`: `test_checkpoint_of_a_layer_that_was_replaced_since_the_sync_is_kept`.
