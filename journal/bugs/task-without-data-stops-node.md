# An exception in a task that holds no data stopped the node

**Found by** a reviewer (a model), as the class of the failures of the CPU sampling.

**Symptom.** With an injected shortage of descriptors in the cache's warming or in a usage count, the node exited.

**Cause.** These tasks shared one task group with the ledger.

**Fix.** The job runner restarts the caches, the storage and request counts, and the removal of old segments. The status
stays fatal, since peers would act on an outdated one. `mark_erased_inputs`, the trimmer and the removal of retired
layouts are unchanged: whether a restart would hide damage of the ledger was not examined.

**Test.** `test_failed_task_is_started_again`. It does not cover the old segments.
