# Subclasses of `nn.Parameter` restarted with random values

**Found by** an independent tester (a model) who tested the clients.

**Symptom.** Such a head was never saved, and a random module passed for a checkpoint.

**Cause.** `is_readable` compared the exact type, and the digest of no tensors is a constant.

**Fix.** A tensor is readable unless it overrides `__torch_dispatch__` or has no plain values. An unreadable one never counts as recorded.

**Test.** `test_parameter_subclasses_are_restored`.
