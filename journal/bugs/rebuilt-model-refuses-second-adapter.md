# A neighbor's erasure made a second adapter raise

**Found by** an independent tester (a model) of the client library's fixes.

**Symptom.** A program with a new adapter for each round got "may be trained" for a module that was unchanged since its sync.

**Cause.** The [check for unsynced training](second-adapter-discards-training.md) compared the module with the current model, which the cluster had rebuilt.

**Fix.** The values that the earlier adapter has loaded count as unchanged too, unless the federation has lost their upload.

**Test.** `test_second_adapter_of_an_unchanged_module_loads_a_rebuilt_model`.
