# A fix made constants count as trained

**Found by** an independent tester (a model) of the adapters' fixes.

**Symptom.** After a first start with `keep_module=True`, an old mask replaced the program's new one, and an old backbone's statistics a new one's.

**Cause.** Every buffer of a kept or checkpointed module counted as trained if no earlier sync had saved it as a constant. That was a guess.

**Fix.** Only a difference from the first start's value makes a checkpoint's buffer trained, and `keep_module` marks nothing.

**Test.** `tests/client/test_torch_unknown_values.py`: `test_constant_of_a_kept_or_checkpointed_module_is_not_replaced`, `test_other_backbone_keeps_its_own_statistics`.

The [adapter's contract](../adapter-contract.md) has replaced this fix.
