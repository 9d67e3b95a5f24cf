# `fit` validated a frozen backbone in training mode

**Found by** an independent tester (a model) of the clients. Release 0.5.0 does not have it.

**Symptom.** With a module whose `train` skips a backbone that overrides `train` too, dropout was on in every call of `compute_loss`. `fit` chose a model with a loss of 1.52 instead of 0.12.

**Cause.** The adapter puts such a backbone in training mode to read its tensors. Validation then called only `module.eval()`, which does not reach it.

**Fix.** Validation first returns to the program's modes, as a training pass does.

**Test.** `test_validation_keeps_the_mode_of_a_layer_that_eval_skips`.
