# `fit` validated a frozen backbone in training mode

**Found by** an independent tester (a model) of the clients. Release 0.5.0 does not have it.

**Symptom.** With a module whose `train` skips a backbone that overrides `train` too, dropout was on in every call of `compute_loss`. `fit` chose a model with a loss of 1.52 instead of 0.12.

**Cause.** The adapter puts such a backbone in training mode to read its tensors. Validation then called only `module.eval()`, which does not reach it.

**Fix.** Validation first returns to the program's modes, as a training pass does.

**A bug in this fix.** A module that was in evaluation mode entered it twice, so one that folds a factor into its weights got wrong losses. An independent tester (a model) who read the fix found it. It is open, and 0.5.0 was worse there: `test_validation_enters_evaluation_mode_once` is a strict xfail.

**Failed attempt.** Calling `eval()` only if a layer is in training mode skipped an override of `eval` alone, which another tester (a model) found. It is undone (`test_validation_calls_an_override_of_eval_also_in_evaluation_mode`).

**Test.** `test_validation_keeps_the_mode_of_a_layer_that_eval_skips`.
