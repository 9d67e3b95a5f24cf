# The proximal loss was silently zero

**Found by** an independent tester (a model) of the client library, as a lead.

**Symptom.** It happened when a program replaced `state_dict` by a method that returns detached tensors.

**Cause.** Parameters were matched with their cloud values by identity.

**Fix.** They are matched by address, shape and strides. The pairs are cached, so a pass costs the same.

**Test.** `test_proximal_loss_covers_parameters_that_state_dict_returns_detached`.
