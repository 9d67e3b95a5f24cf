# A checkpoint of only the head was replaced

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** `module.head.state_dict()` was not recognized at the restart.

**Cause.** The only hook was on the layer of the first shared tensor.

**Fix.** Each layer has a hook for its own tensors. See [Restoring a module](../adapter-restarts.md).

**Test.** `test_checkpoint_of_only_the_head_is_kept`.
