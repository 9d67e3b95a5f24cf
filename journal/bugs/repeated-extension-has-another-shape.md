# A lost extension is repeated with another shape

**Found by** an independent tester (a model) who tested the clients and connectors.

**Symptom.** `restore` advised repeating `extend-catalog`. The catalog had grown since, so the command added room for 336 products instead of 330. `resume` was
satisfied, and every agent of the lost shape failed for good.

**Cause.** Only the number of extensions was recorded.

**Fix.** The chain (from level 2) and the saved states hold each extension's digest and its first changed tensors. `restore` lists them, `extend` refuses other
tensors during the suspension, since no extension can be undone, and `resume` counts one with other values as missing. `extend` also waits for the archive now.

**Test.** `test_lost_extension_is_repeated_only_with_its_tensors_and_values` in `tests/extension/test_restores.py`.

**Limit.** Other initial values are found only by `resume`, because the node computes the digest. The check of the tensors is the command's.
