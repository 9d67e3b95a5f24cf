# `compare_methods` missed the best pass of its baselines

**Found by** an independent tester (a model) who tested the weights and their evaluation.

**Symptom.** With 100 rounds, `local` had the error 2.65 instead of 1.54, which reversed the verdict.

**Cause.** It was tested only ten times. Fine-tuning ended after 4 passes at the latest, and the encoding in `settings` was ignored.

**Fix.** Both baselines are tested after every round, and fine-tuning goes on until 4 passes bring no gain. `settings.encoding` is used. No published figure came from this function.
The gains table of `fedkin evaluate --sales` still trains `local` for 16 passes.

**Cost.** More calls of `compute_error`, and up to `round_count` more passes.

**Tests.** `test_local_training_and_fine_tuning_stop_at_their_best_pass` and `test_encoding_of_the_settings_is_evaluated`.
