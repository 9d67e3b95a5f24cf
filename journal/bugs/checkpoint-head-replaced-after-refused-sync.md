# A refused sync made a later checkpoint unrecognizable

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** After a layer was unfrozen, the restart had the checkpoint's body with an old head.

**Cause.** The refused sync changed the set of tensors under the one digest.

**Fix.** Each tensor has its own digest. My first version put no hooks on frozen layers, so the tester's control, which unfreezes one without a sync, raised. Now they have hooks, which skip a tensor while it is frozen.

**Test.** `test_checkpoint_is_kept_after_a_layer_was_unfrozen`.
