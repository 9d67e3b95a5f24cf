# The refusal after a failed `sync` named a checkpoint that did not exist

**Found by** an independent tester (a model) of the clients. Release 0.5.0 warns, and discards the training.

**Symptom.** A program created an adapter with `keep_module=False` for the same module in each cycle. After one refused `sync()`, each constructor raised for "a checkpoint", and the changelog had no step for it.

**Cause.** A failed `sync()` records the module's values, so that no new adapter replaces training that was never uploaded. The message and the changelog knew only checkpoints.

**Fix.** The refusal stays, since it keeps that training. Its message, the guide and the changelog name this case.

**Cost.** Such a program must pass `True` after its first cycle.

**Test.** `test_second_adapter_after_a_failed_sync_has_the_training_without_an_argument`.
