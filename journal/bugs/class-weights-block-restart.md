# The class weights of a loss made a restart raise

**Found by** an independent tester (a model) of the clients, as a lead. Release 0.3.0 did not have this bug.

**Symptom.** A module with `CrossEntropyLoss(weight=...)`, computed from the data at each start, raised "was constant with other values".

**Cause.** A [changed constant](constant-buffer-overwritten.md) is refused in any layer without shared parameters, since saved parameters may depend on it.

**Fix.** PyTorch's losses are exempt, because no prediction depends on them. A program's own layer may be a random projection, so it still raises.

**Test.** `test_class_weights_of_a_loss_are_the_program_s`.
