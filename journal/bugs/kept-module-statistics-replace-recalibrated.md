# After `keep_module=True`, pretrained statistics replaced recalibrated ones

**Found by** an independent tester (a model) of the clients and connectors. No release had it.

**Symptom.** A program kept its pretrained module at the first start, called `update_bn`, synced, and restarted with a checkpoint of the head. The mean variance was 5.9 instead of 0.43, without an error.

**Cause.** The [earlier fix](pretrained-statistics-replace-recalibrated.md) needs the first start's `num_batches_tracked`, which `keep_module=True` did not record.

**Fix.** It records those counters too.

**Test.** `test_recalibrated_statistics_replace_those_of_a_kept_module`.
