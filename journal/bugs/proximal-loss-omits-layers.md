# The proximal loss omitted layers under activation checkpointing

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** It was 0 instead of 212.

**Cause.** Names of `named_parameters()` were looked up among `state_dict` keys, and a miss was skipped.

**Fix.** Parameters are paired with cloud tensors by identity, and again when the module's parameters change.

**Test.** `test_proximal_loss_covers_layers_under_activation_checkpointing`.
