# Excluded layers were uploaded under activation checkpointing

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** With `exclude=nn.BatchNorm2d`, the wrapped layers' tensors could be read back from the cluster.

**Cause.** Layers were derived from `state_dict` keys, from which the wrapper removes its own name.

**Fix.** `ModuleStructure` finds a tensor's layer by identity.

**Test.** `test_layers_under_activation_checkpointing_are_excluded_by_type_and_by_being_frozen`.
