# Running statistics from before the adapter were lost at a restart

**Found by** an independent tester (a model) who reviewed the [fix for constant buffers](constant-buffer-overwritten.md).

**Symptom.** BatchNorm statistics that were trained before `TorchAdapter(keep_module=True)` were silently reset at the next start, or the constructor raised.

**Cause.** They had not changed since the constructor, so they counted as constants that the program computes.

**Fix.** Running statistics are always restored. A buffer of the program's own that is trained only before the constructor still counts as a constant, as in 0.3.0.

**Still open.** That case has no fix: the adapter sees the same calls and values if the program changes a constant between two starts, where the new value must be kept without an error. [Taking such buffers for trained](constant-buffer-becomes-trained.md)
was built, and overwrote those constants (`test_buffer_that_was_fitted_before_the_adapter_survives_a_restart`).

**Test.** `test_statistics_from_before_the_adapter_survive_a_restart`.
