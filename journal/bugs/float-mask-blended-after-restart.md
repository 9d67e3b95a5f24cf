# A float mask was replaced by its blend at a restart

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** An entry of 1 became 0.048.

**Cause.** The constructor loaded every cloud tensor, while `sync` skipped masks.

**Fix.** A float mask is loaded only from the initial model.

**Test.** `test_float_mask_is_not_replaced_by_its_blend`.
