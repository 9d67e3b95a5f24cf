# `fit` crashed the optimizers of other threads

**Found by** an independent tester (a model) of the client library.

**Symptom.** `OrderedDict mutated during iteration` from `optimizer.step()`.

**Cause.** Each call added and removed a global step hook, over which every step iterates.

**Fix.** The hooks are registered once, at the import. See [the explanation](../fit-protocol-and-isolation.md#optimizers) for the alternatives and costs.

**Test.** `test_fit_does_not_change_the_hooks_that_other_threads_iterate_over`, `test_threads_give_the_uploads_of_sync`.
