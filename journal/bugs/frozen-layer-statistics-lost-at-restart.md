# Statistics from before the adapter were lost in frozen layers and quantizers

**Found by** an independent tester (a model) of the clients.

**Symptom.** A module was trained, given to `TorchAdapter(keep_module=True)` and synced. After a restart its squared error was 56.7 instead of 3.7.

**Cause.** A frozen layer's buffer that had not changed since the constructor was neither saved nor digested, and a quantizer's buffers counted as constants of the program. The earlier
fix had named three attributes of BatchNorm in trainable layers.

**Fix.** Running statistics and a quantizer's buffers are saved and restored. In a frozen layer that takes a change in training or `keep_module=True`: restoring them always, my second fix, silently replaced a
backbone's recalibrated statistics, as the next tester showed (`test_frozen_statistics_that_never_changed_are_the_program_s`). The other buffers of a frozen
layer get a digest, like its parameters. The first fix [took too much for trained](constant-buffer-becomes-trained.md).

**Test.** `tests/client/test_torch_unknown_values.py`: `test_statistics_of_a_kept_module_survive_a_restart`.
