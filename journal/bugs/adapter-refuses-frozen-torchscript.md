# The adapter raised for a frozen TorchScript layer

**Found by** an independent tester (a model) of the client library's fixes.

**Symptom.** The constructor raised `AttributeError` for a backbone from `torch.jit.freeze`, which 0.5.0 accepted.

**Cause.** Every call now records the layers' modes, and freezing removes the attribute `training`.

**Fix.** Layers without it have no mode to restore.

**Test.** `test_module_with_a_frozen_torchscript_backbone_syncs_and_fits`.
