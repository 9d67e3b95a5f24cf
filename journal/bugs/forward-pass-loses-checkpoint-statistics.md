# A forward pass before the constructor lost a checkpoint's running statistics

**Found by** an independent tester (a model) of the clients, as a lead.

**Symptom.** After a check of the shapes in training mode, the checkpoint's parameters came with the older statistics of the last sync.

**Cause.** The pass changed the statistics, so no recorded digest matched them.

**Fix.** Beside a parameter from a newer checkpoint, statistics whose `num_batches_tracked` exceeds the saved one are newer too. Without that parameter the counter proves nothing, since a new module counts its own passes. That rule was [too wide](pretrained-statistics-replace-recalibrated.md).

**Test.** `test_statistics_of_a_checkpoint_are_not_replaced_after_a_forward_pass`.

The [adapter's contract](../adapter-contract.md) has replaced this fix.
