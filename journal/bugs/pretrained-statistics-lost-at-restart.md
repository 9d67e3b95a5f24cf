# Running statistics from before the adapter were lost at a restart

**Found by** an independent tester (a model) who reviewed the [fix for constant buffers](constant-buffer-overwritten.md).

**Symptom.** BatchNorm statistics that were trained before `TorchAdapter(keep_module=True)` were silently reset at the next start, or the constructor raised.

**Cause.** They had not changed since the constructor, so they counted as constants that the program computes.

**Fix.** Running statistics are always restored. A buffer of the program's own that is trained only before the constructor still counts as a constant, as in 0.3.0.

**Test.** `test_statistics_from_before_the_adapter_survive_a_restart`.
