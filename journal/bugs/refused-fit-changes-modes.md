# The refusal of an exported layer changed other layers' modes

**Found by** an independent tester (a model) of the clients. It came with [an earlier fix](fit-refuses-frozen-exported-backbone.md).

**Symptom.** After `fit` had refused a module with a graph of `torch.export`, a frozen BatchNorm before that graph was in training mode.

**Cause.** The return to the earlier modes called `train(True)` on the root, which raised at the same graph as `eval()` had. The remaining layers were not restored.

**Fix.** `set_modes` goes on after that `NotImplementedError`.

**Test.** `test_refusal_of_an_exported_layer_keeps_the_modes`.
