# A fix made ordinary restarts raise

**Found by** an independent tester (a model) of the adapters' fixes.

**Symptom.** Pretrained word vectors with random rows, the identity plus noise, and a frozen BatchNorm layer that one random input had passed, each raised at every restart.

**Cause.** The test for checkpoints took any correlation with the last sync for training. Frozen statistics had only a digest, so they could not be restored.

**Fix.** See [Restoring a module](../adapter-restarts.md). Frozen statistics that training never changed are the program's.

**Test.** `tests/client/test_torch_unknown_values.py`: `test_partly_fixed_initialization_is_replaced_without_an_error`.
